package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.StoredRules;
import io.causeline.ledger.layout.Command;
import io.causeline.report.Findings;
import io.causeline.report.OpenSince;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpenSinceTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a match closes,               8, 30, 15, 15",
    "a late pass opens one again,  8, 20,  5,  5",
    "a former owner closes none,   8, 19, 15, 10",
    "format 7 never moved it back, 7, 30,  5, 10"
  })
  void theOldestOpenMatchIsWhatThePresentOwnerSays(
      String what, int format, long through, long stated, long kept, @TempDir Path dir)
      throws Exception {
    try (var store = new OneStore(dir)) {
      store.apply(new Command.ApplyRules("r", List.of(new StoredRules.Definition("r", ""))));
      state(store, 20, 10);
      store.format = format;
      state(store, through, stated);

      assertThat(store.view().openSince().get("r", 0)).isEqualTo(kept);
    }
  }

  private static void state(OneStore store, long through, long openSince) {
    var open = OpenSince.of("r", 0, openSince);
    var findings =
        new Findings(List.of(), List.of(), List.of(), Map.of(0, through), Map.of(), open);
    assertThat(store.apply(new Command.Submit(findings))).isNull();
  }
}
