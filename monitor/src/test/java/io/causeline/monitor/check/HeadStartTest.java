package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Engine;
import io.causeline.engine.EngineConfig;
import io.causeline.ledger.RuleSet;
import io.causeline.ledger.View;
import io.causeline.monitor.log.BatchLog;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.sim.SimDisk;
import io.causeline.report.NodeState;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.BatchWriter;
import io.causeline.wire.Keys;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One node has sent a batch a second for 100 s, and the step log lasts 60 s. */
class HeadStartTest {
  private static final long SECOND = 1_000_000;
  private static final long CHECKPOINT = 90 * SECOND;
  private static final long START = CHECKPOINT - 60 * SECOND;
  private static final List<NodeState> ROSTER =
      List.of(new NodeState(1, "node", 1, NodeState.Status.LIVE, 1));
  private static final View REMEMBERED = view(7, ROSTER, RuleSet.NONE, List.of());

  @Test
  void readsUpToTheCheckpoint() throws IOException {
    assertThat(readWithout(0).feed.position()).isEqualTo(CHECKPOINT);
  }

  @Test
  void stopsShortOfABatchThatIsMissing() throws IOException {
    assertThat(readWithout(50).feed.position()).isEqualTo(49 * SECOND);
  }

  @Test
  void isKeptOnlyIfTheLedgerWentOnFromWhatItRemembers() throws IOException {
    HeadStart early = readWithout(0);
    var later = new RuleSet(1, 95 * SECOND, "", List.of(), 0);

    assertThat(early.fits(REMEMBERED, START)).isTrue();
    assertThat(early.fits(view(7, ROSTER, later, List.of(RuleSet.NONE)), START)).isTrue();
    assertThat(early.fits(view(7, ROSTER, later, List.of()), START)).isFalse();
    assertThat(early.fits(view(7, List.of(), RuleSet.NONE, List.of()), START)).isFalse();
    assertThat(early.fits(view(8, ROSTER, RuleSet.NONE, List.of()), START)).isFalse();
  }

  @Test
  void isOfNoUseToAReplayThatBeginsBeforeItOrBeyondIt() throws IOException {
    HeadStart early = readWithout(0);

    assertThat(early.fits(REMEMBERED, START - SECOND)).isFalse();
    assertThat(early.fits(REMEMBERED, CHECKPOINT + SECOND)).isFalse();
  }

  private static HeadStart readWithout(int missingSecond) throws IOException {
    BatchLog log = new BatchLog(new SimDisk(), new BatchLog.Limits(1 << 16, 1 << 20, 1 << 20));
    BatchWriter writer = new BatchWriter(1);
    for (int second = 1; second <= 100; second++) {
      byte[] batch = writer.finish(second * SECOND, 0, 0, false);
      if (second != missingSecond) {
        log.append(BatchHeader.read(batch), batch);
      }
    }
    Engine engine = new Engine(new EngineConfig(16 << 20));
    HeadStart early = new HeadStart(log, new Counters(), engine, REMEMBERED, CHECKPOINT);
    for (boolean more = true; more; ) {
      more = early.read();
    }
    return early;
  }

  private static View view(
      long cluster, List<NodeState> roster, RuleSet rules, List<RuleSet> earlier) {
    return Samples.view(
        cluster,
        100 * SECOND,
        rules,
        earlier,
        roster,
        Collections.nCopies(Keys.PARTITIONS, 99 * SECOND));
  }
}
