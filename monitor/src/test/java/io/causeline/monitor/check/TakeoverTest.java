package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.check.Holdings.Kind;
import io.causeline.monitor.peer.Standing;
import io.causeline.wire.Keys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** When partition 0 changes hands. Each change is dear, and under overload they feed each other. */
class TakeoverTest {
  private static final long SECOND = 1_000_000;
  private static final long TICK = 100_000;
  private static final long START = 1_000 * SECOND;
  private static final Placement PLACEMENT = new Placement(List.of("a", "b", "c"));
  private static final String FIRST = PLACEMENT.order(0).get(0);
  private static final String SECOND_IN_LINE = PLACEMENT.order(0).get(1);

  private final Takeover takeover = new Takeover(SECOND_IN_LINE);
  private final Holdings holdings = new Holdings(SECOND_IN_LINE);
  private long now = START;

  @Test
  void aCurrentMonitorRelievesOneThatLags() {
    assertThat(takesOverWithin(1, 0, 4)).isTrue();
  }

  @Test
  void aMonitorThatLagsLeavesAloneOneThatLagsMore() {
    assertThat(takesOverWithin(20, 2, 6)).isFalse();
  }

  @Test
  void aMonitorThatLagsRelievesOneThatIsStuck() {
    assertThat(takesOverWithin(1, 2, 12)).isTrue();
  }

  @Test
  void afterItsOwnPauseAMonitorWaitsForItsPeersToAnswer() {
    Standing own = standing(0, 1, 0);
    Map<String, Standing> alone = Map.of(SECOND_IN_LINE, own);

    assertThat(takeover.acts(0, PLACEMENT.order(0), own, alone, true, now, now)).isFalse();
    assertThat(takeover.acts(0, PLACEMENT.order(0), own, alone, false, now, now)).isTrue();
  }

  @Test
  void anOverloadedMonitorWaitsLongerBeforeItRescuesAPartition() {
    Standing own = standing(0, 2, 2);
    assertThat(move(own, Map.of(), 1)).isEqualTo(Kind.NONE);
    now += 5 * SECOND;

    assertThat(move(own, Map.of(), 1)).isEqualTo(Kind.NONE);
    assertThat(move(own, Map.of(), 2)).isEqualTo(Kind.START_FROM_LOG);
    now += 15 * SECOND;
    assertThat(move(own, Map.of(), 1)).isEqualTo(Kind.START_FROM_LOG);
  }

  @Test
  void anOldCheckpointIsNotRestoredEarlyWhileAPeerIsUnheard() {
    Standing replaying = standing(90, 0, 0);
    replaying.checkpoints()[0] = START - 400 * SECOND;
    move(replaying, Map.of(), 60);
    now += 3 * SECOND;
    assertThat(move(replaying, Map.of(), 60)).isEqualTo(Kind.NONE);

    Standing replayed = standing(0, 0, 0);
    replayed.checkpoints()[0] = START - 400 * SECOND;

    assertThat(move(replayed, Map.of(), 60)).isEqualTo(Kind.RESTORE_CHECKPOINT);
  }

  @Test
  void aCheckpointThatIsAheadOfTheLedgerIsNotRestored() {
    Standing own = standing(0, 0, 0);
    own.checkpoints()[0] = START + SECOND;
    move(own, Map.of(), 60);
    now += 3 * SECOND;

    assertThat(move(own, Map.of(), 60)).isEqualTo(Kind.START_FROM_LOG);
  }

  @Test
  void noSnapshotIsFetchedThatLeansOnRecordsWhichHaveExpiredHere() {
    Standing own = standing(0, 0, 0);

    assertThat(move(own, Map.of(FIRST, standing(40, 1, 1)), 60)).isEqualTo(Kind.NONE);
    assertThat(move(own, Map.of(FIRST, standing(10, 1, 1)), 60)).isEqualTo(Kind.FETCH);
  }

  @Test
  void aHolderThatStillReplaysIsNotAskedForACopy() {
    assertThat(move(standing(30, 0, 0), Map.of(FIRST, standing(30, 1, 1)), 60))
        .isEqualTo(Kind.NONE);
    assertThat(move(standing(2, 0, 0), Map.of(FIRST, standing(2, 1, 1)), 60)).isEqualTo(Kind.FETCH);
  }

  @Test
  void aReplayLeavesACheckpointToABetterPlacedHolderUnlessThatIsFarBehind() {
    assertThat(moveOnReachingTheCheckpoint(20)).isEqualTo(Kind.NONE);
    assertThat(moveOnReachingTheCheckpoint(50)).isEqualTo(Kind.RESTORE_CHECKPOINT);
  }

  private Kind moveOnReachingTheCheckpoint(int othersLagSeconds) {
    Standing own = standing(0, 0, 0);
    Standing other = standing(othersLagSeconds, 0, 0);
    own.checkpoints()[0] = START;
    other.checkpoints()[0] = START - SECOND;
    var situation = new Holdings.Situation(60, false, false, false, false, 1);
    Map<String, Standing> live = Map.of(SECOND_IN_LINE, own, FIRST, other);
    return holdings.decide(0, PLACEMENT, own, live, situation, true, START, now).kind();
  }

  private boolean takesOverWithin(int seconds, int ownLag, int actorsLag) {
    for (long end = now + seconds * SECOND; now < end; now += TICK) {
      Standing own = standing(ownLag, 1, 0);
      Standing actor = standing(actorsLag, 1, 1);
      Map<String, Standing> live = Map.of(SECOND_IN_LINE, own, FIRST, actor);
      if (takeover.acts(0, PLACEMENT.order(0), own, live, false, actor.progress(), now)) {
        return true;
      }
    }
    return false;
  }

  private Kind move(Standing own, Map<String, Standing> others, int capacity) {
    Map<String, Standing> live = new HashMap<>(others);
    live.put(SECOND_IN_LINE, own);
    var situation = new Holdings.Situation(capacity, false, false, false, false, 0);
    return holdings.decide(0, PLACEMENT, own, live, situation, true, START, now).kind();
  }

  private Standing standing(int lagSeconds, long held, long acting) {
    long position = now - lagSeconds * SECOND;
    return new Standing(
        position,
        position,
        true,
        held,
        held,
        acting,
        0,
        0,
        new long[Keys.PARTITIONS],
        60 * SECOND,
        0);
  }
}
