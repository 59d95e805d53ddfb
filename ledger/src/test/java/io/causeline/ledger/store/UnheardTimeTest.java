package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Lineage;
import io.causeline.ledger.Samples;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.group.Proposal;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.layout.Command;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Outage;
import io.causeline.report.Times;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnheardTimeTest {
  private static final long SECOND = 1_000_000;
  private static final long START = Times.micros(Samples.START);

  @TempDir Path dir;
  private DataFolder folder;
  private Store store;
  private long batches;
  private long listeningSince;

  @BeforeEach
  void open() throws Exception {
    folder = new DataFolder(dir);
    store = new Store(folder.store(), true);
    found(1, false);
    var rules =
        List.of(new StoredRules.Definition("on", ""), new StoredRules.Definition("also", ""));
    listeningSince = Long.MAX_VALUE;
    apply(START, new Command.ApplyRules("", rules));
    listeningSince = 0;
  }

  @AfterEach
  void close() throws Exception {
    store.close();
    folder.close();
  }

  @Test
  void anOutageIsAGapThoughNoNodeIsKnown() {
    apply(START + 9 * SECOND, progress(START));
    assertThat(gaps()).as("after an election, in which the monitors took agents").isEmpty();

    apply(START + 20 * SECOND, progress(START + 19 * SECOND));
    assertOneGapOver(START + 9 * SECOND, START + 23 * SECOND, true);
    assertThat(view().lineageId()).isEqualTo(view().clusterId());
  }

  @Test
  void positionsGoOnFromTheTimeAfterAnOutageThatMayHideARollback() {
    apply(START, progress(START));
    apply(START + 20 * SECOND, progress(START));

    assertThat(store.query(archive -> archive.gapsAfter(0, 1)).get(0).sequence())
        .isGreaterThan(START + 20 * SECOND);
  }

  @Test
  void aShortOneIsAGapUntilAMonitorTakesAgentsAgain() {
    apply(START, progress(START));
    listeningSince = Long.MAX_VALUE;
    apply(START + 2 * SECOND, progress(START));
    assertOneGapOver(START, START + 5 * SECOND, true);

    apply(START + 3 * SECOND, progress(START));
    listeningSince = START + 4 * SECOND;
    for (int second = 4; second < 9; second++) {
      apply(START + second * SECOND, progress(START));
    }
    assertOneGapOver(START, START + 7 * SECOND, true);
    assertThat(view().storage().outages()).hasSize(1);
  }

  @Test
  void noOutageIsForgottenHoweverManyFollow() {
    for (int outage = 0; outage <= 100; outage++) {
      apply(START + outage * 60L * SECOND, progress(START));
    }

    List<Outage> kept = view().unheardTimes();
    assertThat(kept).hasSizeLessThanOrEqualTo(2 * Outage.KEPT);
    for (int outage = 0; outage < 100; outage++) {
      long at = START + (outage * 60L + 30) * SECOND;
      assertThat(kept).anyMatch(it -> it.overlaps(at, at));
    }
  }

  @Test
  void anAgentThatManyMonitorsRefuseIsOneGapAndOneUnheardTime() {
    for (int second = 0; second <= 8; second += 2) {
      apply(START + second * SECOND, new Command.NoteRefusedAgent("it is old"));
    }

    assertThat(view().unheardTimes())
        .singleElement()
        .matches(it -> it.from() < START - 4 * SECOND && it.to() == START + 13 * SECOND);
    assertThat(gaps()).hasSize(1);
  }

  @Test
  void aSlowFirstStartIsNoOutage() {
    listeningSince = START + 3 * SECOND;
    apply(START + 3 * SECOND, progress(START));
    assertThat(gaps()).isEmpty();
  }

  @Test
  void aLeaderThatAloneIsOutOfTouchIsNoOutage() {
    apply(START, progress(START));
    listeningSince = Long.MAX_VALUE;
    for (int second = 1; second < 9; second++) {
      apply(START + second * SECOND, progress(START));
    }
    assertThat(gaps()).isEmpty();
  }

  @Test
  void aRecoveryThatMayLoseEntriesBeginsALineageAndFlagsTheLostTime() {
    long before = view().lineageId();
    found(2, true);
    assertThat(view().lineageId()).isNotIn(0L, before);

    // A leader that does not know the time yet stamps the ledger's own.
    apply(START, new Command.Assign(List.of()));
    apply(START + 4 * SECOND, new Command.Assign(List.of()));
    apply(START + 5 * SECOND, new Command.Assign(List.of()));
    assertOneGapOver(START, START + 4 * SECOND, false);
    assertThat(view().lineage())
        .extracting(Lineage::generation, Lineage::lostThrough)
        .containsExactly(2L, START + 4 * SECOND);
  }

  @Test
  void afterEachSuchRecoveryAJvmMayRunUnlistedUntilTheOperatorSaysThatAllAreBack() {
    apply(START, new Command.AllBack());
    assertThat(view().unheardTimes()).isEmpty();
    for (int generation = 2; generation <= 3; generation++) {
      long at = START + generation * 60L * SECOND;
      found(generation, true);
      apply(at, new Command.Assign(List.of()));
      assertThat(view().unheardTimes()).anyMatch(it -> it.overlaps(2 * at, 2 * at));

      apply(at + 5 * SECOND, new Command.AllBack());
      apply(at + 9 * SECOND, new Command.AllBack());
      assertThat(view().unheardTimes())
          .anyMatch(it -> it.overlaps(at + 4 * SECOND, at + 4 * SECOND))
          .noneMatch(it -> it.overlaps(at + 6 * SECOND, 2 * at));
    }
  }

  @Test
  void progressFromTheLostHistoryIsNotStored() {
    found(2, true);
    apply(START + 4 * SECOND, progress(START + 3 * SECOND));
    assertThat(view().checkedThrough().get(0)).isEqualTo(START);

    apply(START + 6 * SECOND, progress(START + 5 * SECOND));
    assertThat(view().checkedThrough().get(0)).isEqualTo(START + 5 * SECOND);
  }

  private void assertOneGapOver(long from, long to, boolean beforeJoining) {
    assertThat(gaps()).hasSize(1);
    Gap gap = gaps().get(0);
    assertThat(gap.rules()).containsExactly("on", "also");
    assertThat(gap.nodes()).isNull();
    assertThat(gap.beforeJoining()).isEqualTo(beforeJoining);
    assertThat(gap.from()).isBetween(Times.instant(from - SECOND), Times.instant(from));
    assertThat(gap.to()).isBetween(Times.instant(to), Times.instant(to + SECOND));
  }

  private void found(long generation, boolean lossy) {
    Voter self = new Voter("m", "life", "");
    store.beginGeneration(
        new Proposal(1, generation, self, List.of(self), 0, Set.of(), List.of(), lossy, lossy),
        List.of(),
        START);
  }

  private static Command progress(long through) {
    return new Command.Submit(
        new Findings(List.of(), List.of(), List.of(), Map.of(0, through), Map.of()));
  }

  private View view() {
    return store.summary().view();
  }

  private List<Gap> gaps() {
    return store.query(archive -> archive.gapsAfter(0, 100)).stream()
        .map(StoredFindings.Change::value)
        .toList();
  }

  private void apply(long time, Command command) {
    byte[] batch = Entries.batch(7, ++batches, List.of(Codec.write(command)));
    var data =
        StateMachineLogEntryProto.newBuilder()
            .setLogData(ByteString.copyFrom(Entries.entry(time, listeningSince, List.of(batch))));
    long index = store.summary().applied().index() + 1;
    store.apply(LogEntryProto.newBuilder().setIndex(index).setStateMachineLogEntry(data).build());
  }
}
