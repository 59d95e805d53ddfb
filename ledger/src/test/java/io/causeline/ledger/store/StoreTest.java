package io.causeline.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Samples;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.group.Proposal;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.raft.Replica;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Report;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Committed entries that no sound monitor would write. */
class StoreTest {
  private static final long INSTALLED = Times.micros(Samples.START);
  private static final long NOW = INSTALLED + UnheardTime.OUTAGE_MICROS;

  @TempDir Path dir;
  private DataFolder folder;
  private Store store;
  private long index;

  @BeforeEach
  void open() throws Exception {
    folder = new DataFolder(dir);
    store = new Store(folder.store(), true);
    Voter self = new Voter("m", "life", "");
    store.beginGeneration(
        new Proposal(1, 1, self, List.of(self), 0, Set.of(), List.of(), false, false),
        List.of(),
        1);
    var rules =
        List.of(new StoredRules.Definition("even", ""), new StoredRules.Definition("odd", ""));
    apply(INSTALLED, Codec.write(new Command.ApplyRules("", rules)));
  }

  @AfterEach
  void close() throws Exception {
    store.close();
    folder.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"do\":\"Submit\",\"findings\":{\"reports\":[{\"settledAt\":\"soon\"}]}}",
        "{\"do\":\"Submit\",\"findings\":{\"reports\":[{}]}}",
        "{\"do\":\"Submit\",\"findings\":{}}",
        "{\"do\":\"Submit\"}",
        "null",
        "{\"cut short"
      })
  void unreadableFindingsLeaveAGapOverEveryRule(String command) {
    apply(NOW, command.getBytes(UTF_8));
    apply(NOW, Codec.write(new Command.Submit(Samples.reports(0, 1))));
    assertThat(store.summary().view().reports()).isEqualTo(1);
    assertThat(gaps()).flatMap(Gap::rules).containsExactly("even", "odd");
    assertThat(gaps()).allMatch(gap -> gap.from().isBefore(Samples.START));
    assertThat(gaps()).allMatch(gap -> gap.to() != null && Times.micros(gap.to()) >= NOW);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"do\":\"Unheard\"}", "{\"do\":\"RegisterNode\"}", "{\"do\":\"Admit\"}"})
  void anotherBadCommandIsRefusedAlone(String command) {
    apply(NOW, command.getBytes(UTF_8), Codec.write(new Command.Submit(Samples.reports(0, 1))));
    Store.Summary summary = store.summary();
    assertThat(summary.sessions().values())
        .singleElement()
        .satisfies(receipt -> assertThat(receipt.outcomes()).containsOnlyKeys(0));
    assertThat(summary.view().reports()).isEqualTo(1);
    assertThat(gaps()).isEmpty();
  }

  @Test
  void aReportThatFailsHalfWayLeavesOnlyItsGap() {
    String sound = new String(Codec.write(Samples.report(1)), UTF_8);
    // Its group and its count are written before its bindings are looked at.
    Report broken =
        Codec.read(sound.replace("\"bindings\"", "\"other\"").getBytes(UTF_8), Report.class);
    List<Report> reports = List.of(Samples.report(0), broken, Samples.report(2));
    Findings findings = new Findings(reports, List.of(), List.of(), Map.of(3, NOW), Map.of());
    apply(NOW, Codec.write(new Command.Submit(findings)));
    assertThat(store.summary().view().reports()).isEqualTo(2);
    assertThat(store.summary().view().checkedThrough().get(3)).isEqualTo(NOW);
    assertThat(store.query(StoredFindings::groups))
        .map(StoredFindings.Group::rule)
        .containsOnly("even");
    assertThat(gaps()).singleElement().matches(gap -> Samples.covers(gap, broken));
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "\"of another shape\""})
  void anEntryOfALaterFormatIsRefusedByName(String batches) {
    String entry = "{\"format\":99,\"release\":\"9.9\",\"batches\":" + batches + "}";
    assertThatThrownBy(() -> applyEntry(entry.getBytes(UTF_8)))
        .hasMessageContaining("has stored format 99, from release 9.9");
    assertThat(store.summary().applied().index()).isEqualTo(index - 1);
  }

  @Test
  void aCopiedDatabaseOfALaterFormatIsRefusedByName() throws Exception {
    Path copy = folder.scratch();
    try (Database later = new Database(copy, true)) {
      Database.Writing writing = later.write();
      writing.put(Layout.HEAD, Map.of("format", 99, "release", "9.9", "applied", "another shape"));
      writing.commit();
    }
    try (Replica replica = new Replica(folder, summary -> {})) {
      assertThatThrownBy(() -> replica.adopt(copy, () -> {}))
          .hasMessageContaining("has stored format 99, from release 9.9");
    }
  }

  private List<Gap> gaps() {
    return store.query(archive -> archive.gapsAfter(0, 100)).stream()
        .map(StoredFindings.Change::value)
        .toList();
  }

  private void apply(long time, byte[]... commands) {
    applyEntry(Entries.entry(time, 0, List.of(Entries.batch(7, index + 1, List.of(commands)))));
  }

  private void applyEntry(byte[] json) {
    store.apply(
        LogEntryProto.newBuilder()
            .setIndex(++index)
            .setStateMachineLogEntry(
                StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(json)))
            .build());
  }
}
