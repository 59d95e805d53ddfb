package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.AgentNotes;
import io.causeline.ledger.Member;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WithdrawnGapTest {
  private static final String ID = AgentNotes.GAP + "1";
  private static final long TIME = 2_000_000;

  @Test
  void aGapForAClassThatHasComeGoesWhateverAWebhookHasReadAndLeavesItsEndForThat() {
    try (var store = new SimStore(List.of(new Member("a", "", "a", "", "")))) {
      store.found(false, TIME);
      Gap open = new Gap(ID, List.of("r"), Instant.EPOCH, null, "", null, null, null, List.of());
      store.submit(findings(List.of(open), List.of(ID)), TIME);
      assertThat(store.view().gaps()).as("an open one stays").isOne();

      long read = store.view().sequence();
      store.advanceCursor("hook", read, TIME);
      Gap closed = open.endingAt(Instant.ofEpochSecond(1)).checkedLateIn(0, 0);
      store.submit(findings(List.of(closed), List.of(ID)), TIME);

      assertThat(store.archive().gapsAfter(read, 9))
          .singleElement()
          .matches(it -> it.value().id().equals(ID) && it.value().to() != null);
      assertThat(store.view().gaps()).isZero();
      assertThat(store.view().storage().agentNotes().gaps()).isEmpty();
      assertThat(store.view().storage().deletedThrough()).isZero();
    }
  }

  private static Findings findings(List<Gap> gaps, List<String> cleared) {
    return new Findings(List.of(), gaps, cleared, Map.of(), Map.of());
  }
}
