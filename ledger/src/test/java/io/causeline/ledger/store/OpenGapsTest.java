package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Format;
import io.causeline.ledger.Samples;
import io.causeline.ledger.layout.Command;
import io.causeline.report.Gap;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenGapsTest {
  private static final Gap HEAD = Samples.gap("head", null);
  private static final Gap PART = Samples.gap("part", null).partOf("head");
  private static final Gap OLD = Samples.gap("old", null).partOf("head");

  @Test
  void anIncidentIsOneOpenGapUntilItsLastPartCloses(@TempDir Path dir) throws Exception {
    try (OneStore store = new OneStore(dir)) {
      store.format = 7;
      assertThat(openAfter(store, OLD)).isEqualTo(1);
      store.format = Format.CURRENT;

      assertThat(openAfter(store, HEAD, PART, PART, OLD.endingAt(Samples.START))).isEqualTo(1);
      assertThat(openAfter(store, Samples.gap("other", null))).isEqualTo(2);
      store.reopen();
      assertThat(openAfter(store, HEAD.endingAt(Samples.START))).isEqualTo(2);
      assertThat(openAfter(store, PART.endingAt(Samples.START))).isEqualTo(1);
    }
  }

  private static long openAfter(OneStore store, Gap... gaps) {
    store.apply(new Command.Submit(Samples.findings(List.of(), List.of(gaps))));
    return store.view().openGaps();
  }
}
