package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.StoredRules.Definition;
import io.causeline.report.Gap;
import io.causeline.report.PeerGaps;
import io.causeline.report.PeerNews;
import io.causeline.report.Times;
import io.causeline.wire.LossCause;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredPeersTest {
  private static final long NOW = 100_000_000;

  @Test
  void aPeerOfAnEarlierFormatStaysAGapUntilANodeSpeaksOfIt() {
    try (SimStore store = new SimStore(List.of())) {
      store.format = 8;
      store.found(false, NOW);
      store.applyRules("text", List.of(new Definition("r", "1")), NOW);
      String reason = LossCause.peerWithoutAgent("old#1").text();
      var gap =
          new Gap(
              Gap.DECLARED_LOSS + "a-1",
              List.of("r"),
              Times.instant(NOW),
              null,
              reason,
              null,
              null,
              null,
              List.of());
      store.flag(List.of(gap), 0, NOW);

      store.format = 9;
      store.registerNode("run", "dock", 0, NOW, NOW);
      assertThat(store.view().openLosses()).anyMatch(id -> id.startsWith(PeerGaps.PREFIX));

      store.notePeers(new PeerNews(1, NOW, "old#1", List.of()), NOW);
      assertThat(store.view().openLosses()).containsExactly(gap.id());
    }
  }
}
