package io.causeline.monitor.intake;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Lineage;
import io.causeline.report.NodeState;
import io.causeline.report.Outage;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.NodeRanges;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import io.causeline.wire.batch.Actor;
import io.causeline.wire.batch.BatchWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoredSpoolTest {
  private static final long RECOVERY = 10 * Outage.SALVAGED_MICROS;

  private static final Lineage LINEAGE = new Lineage(1, RECOVERY, 1, 1);

  private final BatchWriter writer = new BatchWriter(1);
  private RestoredSpool spool = spool(true, joined(1, 0), joined(2, 0));

  @Test
  void itNamesASenderThatTheRosterLacksAndTakesNoMore() {
    receiveFrom(2, 10);
    assertThat(takesUpTo(19)).isTrue();
    receiveFrom(3, 20);
    assertThat(takesUpTo(29)).isFalse();
    assertThat(takesUpTo(39)).isFalse();
    assertThat(spool.strangers()).containsExactly(3);
    assertThat(spool.isOver()).isFalse();
  }

  @Test
  void itEndsThereIfNoStandInCanBeListed() {
    receiveFrom(2 + Lineage.LOST_IDS, 20);
    assertThat(takesUpTo(29)).isFalse();
    assertThat(spool.isOver()).isTrue();
  }

  @Test
  void aStandInMustReachBackToTheBatch() {
    spool = spool(true, joined(1, 0), joined(3, RECOVERY - 1));
    receiveFrom(3, 20);
    assertThat(takesUpTo(29)).isFalse();
    assertThat(spool.strangers()).containsExactly(3);
  }

  @Test
  void itStopsAtAnUnknownPastOnlyIfSuchANodeHasDatedIt() {
    receive(Stamp.unknownAsOf(2, 5), 10);
    assertThat(takesUpTo(19)).isTrue();
    receive(Stamp.unknownAsOf(3, 5), 20);
    assertThat(takesUpTo(29)).isFalse();
  }

  @Test
  void itStopsAtANoticeOfSuchANode() {
    writer.notice(new Notice.Gone(3, 10));
    assertThat(takesUpTo(19)).isFalse();
  }

  @Test
  void itBeginsOnlyOnceItKnowsThatNoSuchNodeIsAPeer() {
    spool = spool(false, joined(1, 0));
    assertThat(takesUpTo(9)).isFalse();
    writer.notice(new Notice.Ties(NodeRanges.NONE, NodeRanges.NONE, NodeRanges.NONE, false));
    assertThat(takesUpTo(19)).isTrue();
  }

  @Test
  void itEndsAtTheRecovery() {
    assertThat(takesUpTo(RECOVERY - 1)).isTrue();
    assertThat(takesUpTo(RECOVERY)).isFalse();
  }

  @Test
  void mostOfWhatIsTooOldIsSkippedAndNothingElse() {
    long tooOld = Slices.of(RECOVERY - Outage.SALVAGED_MICROS);
    assertThat(skippedFrom(9)).isBetween(tooOld / 2, tooOld);
    assertThat(skippedFrom(RECOVERY - Outage.SALVAGED_MICROS)).isZero();
  }

  private long skippedFrom(long watermark) {
    return spool.batchesToSkip(BatchHeader.read(writer.finish(watermark, 0, 1, false)));
  }

  private void receiveFrom(int node, long clock) {
    receive(Stamp.record(node, 5), clock);
  }

  private void receive(long cause, long clock) {
    writer.begin(RecordKind.STEP, clock, new Actor(), Role.THREAD, "main", 1, false, Stamp.NONE);
    writer.cause(cause, 0).message(null);
  }

  private boolean takesUpTo(long watermark) {
    byte[] batch = writer.finish(watermark, 0, 1, false);
    return spool.judge(BatchHeader.read(batch), batch, RECOVERY) == RestoredSpool.Verdict.TAKEN;
  }

  private static RestoredSpool spool(boolean resumes, NodeState... roster) {
    return new RestoredSpool(LINEAGE, List.of(roster), resumes, false);
  }

  private static NodeState joined(int id, long at) {
    return new NodeState(id, "app", at, NodeState.Status.LIVE, at);
  }
}
