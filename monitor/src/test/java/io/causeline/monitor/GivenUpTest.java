package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.api.ApiClient;
import io.causeline.ledger.Codec;
import io.causeline.ledger.GivenUpChange;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.migration.OldUnmerged;
import io.causeline.report.Gap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class GivenUpTest extends WithMonitors {
  private static final String LATER = "rule later { never any sends Other }";

  @Test
  void aFileOfTheEarlierReleaseIsHandedInByAMonitorThatStaysReady() throws IOException {
    ApiClient client = start(1);
    client.applyRules("test.rules", RULES);
    Instant then = Instant.now().minusSeconds(60);
    var gap = new Gap("merged-1-g", List.of("paid"), then, then, "x", null, null, null, List.of());
    var edit = new SetVersion(2, then, List.of("later"), LATER);
    Path draft = folder.resolve("draft");
    Files.write(
        draft,
        List.of(
            Codec.text(new OldUnmerged("default", List.of(edit), null, null)),
            Codec.text(new OldUnmerged(null, null, null, gap))));

    Path file = Files.move(draft, config(0).dir().resolve("ledger/unmerged-1"));

    eventually().until(() -> !Files.exists(file));
    assertThat(client.gaps()).map(Gap::id).contains(gap.id());
    assertThat(client.rules().text()).isEqualTo(RULES);
    eventually()
        .untilAsserted(
            () -> assertThat(client.status().warning()).contains("(rules apply default)"));
    List<GivenUpChange> waiting = client.givenUp();
    assertThat(waiting).map(GivenUpChange::text).containsExactly(LATER);

    client.applyGivenUp(List.of(waiting.get(0).id()), /* restartOthers= */ false);

    assertThat(client.rules().text()).isEqualTo(LATER);
    assertThat(client.givenUp()).isEmpty();
    eventually().until(() -> !String.valueOf(client.status().warning()).contains("gave up"));
  }
}
