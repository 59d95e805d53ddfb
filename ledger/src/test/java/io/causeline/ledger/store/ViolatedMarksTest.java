package io.causeline.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Format;
import io.causeline.ledger.Samples;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.group.Proposal;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.raft.FindingsSplitter;
import io.causeline.report.Findings;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.causeline.report.Totals;
import io.causeline.report.ViolatedTrigger;
import io.causeline.wire.Keys;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A violated trigger stays counted, once, whatever later passes state as their totals. */
class ViolatedMarksTest {
  private static final long SECOND = 1_000_000;

  @TempDir Path dir;
  private DataFolder folder;
  private Store store;
  private long index;
  private long now = Times.micros(Samples.START);
  private long installedAt;

  /** The format of the next entries. */
  private int format = 4;

  @BeforeEach
  void open() throws Exception {
    folder = new DataFolder(dir);
    store = new Store(folder.store(), true);
    Voter self = new Voter("m", "life", "");
    store.beginGeneration(
        new Proposal(1, 1, self, List.of(self), 0, Set.of(), List.of(), false, false),
        List.of(),
        now);
    install("1");
    now += SECOND;
    format = Format.CURRENT;
  }

  @AfterEach
  void close() throws Exception {
    store.close();
    folder.close();
  }

  @Test
  void aTriggerThatALaterPassDoubtsOrSkipsStaysViolated() throws Exception {
    report(now, 1, 2);
    state(5, 2, 3);
    assertThat(counts()).containsExactly(5L, 2L, 3L);

    state(5, 1, 4);
    assertThat(counts()).containsExactly(5L, 2L, 3L);

    state(0, 0, 0);
    store.close();
    store = new Store(folder.store(), false);
    assertThat(counts()).containsExactly(2L, 2L, 0L);
  }

  @Test
  void aTriggerThatIsFoundAgainCountsOnce() {
    long settledAt = now;
    report(settledAt, 1, 1);
    state(1, 1, 0);
    apply(List.of(Codec.write(new Command.DeleteReports(List.of(Samples.id(0))))));
    report(settledAt + SECOND, 1);
    state(1, 1, 0);

    assertThat(counts()).containsExactly(1L, 1L, 0L);
  }

  @Test
  void totalsThatAreOnTheirWayAreNotCorrected() {
    state(3, 0, 3);
    report(now + 1, 1);

    assertThat(counts()).containsExactly(3L, 0L, 3L);
  }

  @Test
  void aLatePassThatNeverStatesItsTotalsIsCounted() {
    long settledAt = now;
    state(2_500, 0, 2_500);
    report(settledAt, LongStream.range(0, 2_400).toArray());

    assertThat(counts()).containsExactly(2_500L, 2_400L, 100L);
    assertThat(store.summary().view().counts().values())
        .map(RuleCounts::assumed)
        .containsExactly(1_200L);
  }

  @Test
  void countsThatBeginAnewHaveNoneOfTheOldTriggers() {
    report(now, 1);
    state(1, 1, 0);
    long old = installedAt;
    install("2");
    submit(Map.of(), Map.of(), List.of(new ViolatedTrigger("even", old, 2, now, false)));
    state(1, 0, 1);

    assertThat(counts()).containsExactly(1L, 0L, 1L);
  }

  @Test
  void whatAnEarlierFormatCountedNeitherFallsNorCountsAgain() {
    format = 4;
    long settledAt = now;
    state(3, 3, 0);

    format = Format.CURRENT;
    report(settledAt, 1);
    report(now + 1, 4);
    state(4, 2, 2);

    assertThat(counts()).containsExactly(4L, 4L, 0L);
  }

  @Test
  void oldMarksGoAndTheirTriggersDoNotCountAgain() throws Exception {
    long settledAt = now;
    report(settledAt, 1, 2);
    now += ViolatedMarks.KEPT_MICROS;
    state(2, 2, 0);
    report(now, 3);
    report(settledAt, 1, 2);
    state(3, 3, 0);

    assertThat(counts()).containsExactly(3L, 3L, 0L);
    store.copyTo(dir.resolve("copy"));
    try (Database copy = new Database(dir.resolve("copy"), false)) {
      assertThat(copy.write().keysUnder("violated")).as("one mark and its list").hasSize(2);
    }
  }

  /** The triggers, the violated and the unchecked. */
  private List<Long> counts() {
    RuleCounts counts = store.summary().view().counts().getOrDefault("even", RuleCounts.NONE);
    return List.of(counts.triggers(), counts.violated(), counts.unchecked());
  }

  private void install(String text) {
    var rule = new StoredRules.Definition("even", text, List.of(text));
    apply(List.of(Codec.write(new Command.ApplyRules(text, List.of(rule)))));
    installedAt = store.summary().view().rules().rules().get(0).installedAt();
  }

  /** Those with odd codes assume something. */
  private void report(long settledAt, long... codes) {
    submit(
        Map.of(),
        Map.of(),
        LongStream.of(codes)
            .mapToObj(it -> new ViolatedTrigger("even", installedAt, it, settledAt, it % 2 == 1))
            .toList());
  }

  /** Time passes, all of it is checked, and one partition states these totals. */
  private void state(long triggers, long violated, long unchecked) {
    now += 3 * SECOND;
    var share = new Totals.Share("even", installedAt, 0, triggers, 0, violated, unchecked, 0, 0);
    submit(
        IntStream.range(0, Keys.PARTITIONS).boxed().collect(Collectors.toMap(it -> it, it -> now)),
        Map.of(0, new Totals(now, List.of(share))),
        List.of());
  }

  private void submit(
      Map<Integer, Long> through, Map<Integer, Totals> totals, List<ViolatedTrigger> violated) {
    List<Report> reports = violated.isEmpty() ? List.of() : List.of(Samples.report(0));
    FindingsSplitter.Commands split =
        FindingsSplitter.split(
            new Findings(
                reports,
                List.of(),
                List.of(),
                through,
                Map.of(),
                OpenSince.UNKNOWN,
                totals,
                violated));
    List<byte[]> commands = new ArrayList<>(split.reports());
    commands.addAll(split.rest());
    apply(commands);
  }

  private void apply(List<byte[]> commands) {
    byte[] entry = Entries.entry(now, 0, List.of(Entries.batch(7, index + 1, commands)));
    String json = new String(entry, UTF_8).replaceFirst("\\d+", Integer.toString(format));
    store.apply(
        LogEntryProto.newBuilder()
            .setIndex(++index)
            .setStateMachineLogEntry(
                StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8(json)))
            .build());
  }
}
