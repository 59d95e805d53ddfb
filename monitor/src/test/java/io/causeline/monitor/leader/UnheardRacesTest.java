package io.causeline.monitor.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.StoredRules;
import io.causeline.ledger.store.SimStore;
import io.causeline.monitor.check.Rulebook;
import io.causeline.monitor.peer.Counters;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.PeerGaps;
import io.causeline.report.Times;
import io.causeline.wire.Digest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UnheardRacesTest {
  private static final long SECOND = 1_000_000;
  private static final String RULES =
      """
      rule race {
        when any sends Grant(seat: s)
        must not be concurrent with any sends Cancel(seat: s) within 20s
      }
      rule order {
        when any sends Grant(seat: s)
        must be followed by any sends Confirm(seat: s) within 1h
      }
      """;

  private static final String UNTIL =
      """
      rule race {
        history from any sends Book(seat: s) until any sends Close(seat: s)
        when any sends Grant(seat: s)
        must not be concurrent with any sends Cancel(seat: s) within 20s
      }
      rule order {
        history from any sends Book(seat: s) until any sends Close(seat: s)
        when any sends Grant(seat: s)
        must be followed by any sends Confirm(seat: s)
      }
      """;

  private final SimStore store = new SimStore(List.of());
  private final Rulebook rulebook = new Rulebook(Runnable::run, new Counters());

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void anOutageLeavesRacesUncheckedForAWindowOnEachSide() {
    run(RULES);
    store.submit(Pulse.NOTHING, 230 * SECOND);

    assertThat(gaps()).flatMap(Gap::rules).containsExactly("race");
    assertSpans(gaps().get(0), 179, 253);
    assertThat(store.archive().gap(gaps().get(0).incidentOrId()).orElseThrow())
        .matches(Gap::beforeJoining);
  }

  @Test
  void aRuleThatIsRemovedStraightAfterTheOutageIsFlaggedToo() {
    run(RULES);
    store.applyRules("", List.of(), 230 * SECOND);
    rulebook.follow(store.view());

    assertThat(gaps()).flatMap(Gap::rules).containsExactly("race");
    assertSpans(gaps().get(0), 179, 230);
  }

  @Test
  void itMayHaveHeldTheEndOfAnyMatchThatWasOpen() {
    run(UNTIL);
    store.submit(Pulse.NOTHING, 230 * SECOND);

    assertThat(gaps()).flatMap(Gap::rules).containsExactly("race", "order");
    assertSpans(gaps().get(1), 100, 233);
  }

  @Test
  void aPeerThatIsGoneLeavesRacesUncheckedForAWindowAfterThat() {
    run(UNTIL);
    String id = PeerGaps.idPrefix(Digest.of("old")) + "0-1";
    Instant since = Times.instant(150 * SECOND);
    Gap open = new Gap(id, List.of("race"), since, null, "left", null, null, null, List.of());
    store.submit(findings(List.of(open)), 201 * SECOND);
    assertThat(gaps()).isEmpty();

    store.peerGone(PeerGaps.closed(Digest.of("old"), Set.of(id), 202 * SECOND), 202 * SECOND);

    assertThat(gaps()).flatMap(Gap::rules).containsExactly("race");
    assertSpans(gaps().get(0), 202, 222);
  }

  private void run(String rules) {
    store.found(false, 100 * SECOND);
    store.applyRules(
        rules,
        List.of(new StoredRules.Definition("race", ""), new StoredRules.Definition("order", "")),
        100 * SECOND);
    rulebook.follow(store.view());
    for (long time = 105; time <= 200; time += 5) {
      store.submit(Pulse.NOTHING, time * SECOND);
    }
    assertThat(gaps()).isEmpty();
  }

  private List<Gap> gaps() {
    return UnheardRaces.gaps(store.view(), rulebook.current().rules());
  }

  private static Findings findings(List<Gap> gaps) {
    return new Findings(List.of(), gaps, List.of(), Map.of(), Map.of());
  }

  private static void assertSpans(Gap gap, long from, long to) {
    assertThat(gap.from())
        .isBetween(Times.instant(from * SECOND), Times.instant((from + 1) * SECOND));
    assertThat(gap.to()).isBetween(Times.instant(to * SECOND), Times.instant((to + 1) * SECOND));
  }
}
