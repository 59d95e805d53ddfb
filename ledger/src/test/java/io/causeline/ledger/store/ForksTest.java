package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Samples;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.group.Forks;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.Proposal;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.PackedReport;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where a returning copy and a recovered cluster have parted. */
class ForksTest {
  private static final Forks NONE = new Forks(Map.of(), Map.of());

  @Test
  void aDeposedLeadersTailIsNotTakenToBeShared(@TempDir Path dir) throws Exception {
    try (DataFolder folder = new DataFolder(dir)) {
      long committed;
      try (Store store = new Store(folder.store(), true)) {
        store.beginGeneration(proposal(1, false), List.of(), 1);
        store.apply(entryWithReport(0));
        committed = store.summary().view().sequence();
      }
      try (Store store = new Store(folder.store(), false)) {
        store.apply(entryWithReport(1));
        store.beginGeneration(proposal(2, true), List.of(), 1);

        Forks forks = store.summary().forks();
        assertThat(forks.partingFrom(NONE, new Position(1, 2, 1))).hasValue(committed);
        assertThat(forks.partingFrom(NONE, new Position(1, 1, 1))).isEmpty();
      }
    }
  }

  @Test
  void ofTwoRecoveriesFromOneHistoryTheEarlierForkCounts() {
    var restored = new Forks(Map.of(9L, new Position(1, 1, 80)), Map.of(9L, 800L));
    var other = new Forks(Map.of(5L, new Position(1, 1, 20)), Map.of(5L, 200L));

    assertThat(restored.partingFrom(other, new Position(5, 1, 3))).hasValue(200);
  }

  private static Proposal proposal(long generation, boolean forced) {
    Voter self = new Voter("m", "life", "");
    return new Proposal(1, generation, self, List.of(self), 0, Set.of(), List.of(), forced, forced);
  }

  private static LogEntryProto entryWithReport(int index) {
    var reports = new Command.Reports(List.of(PackedReport.of(Samples.report(index))));
    byte[] batch = Entries.batch(1, index + 1, List.of(Codec.write(reports)));
    ByteString json = ByteString.copyFrom(Entries.entry(2 + index, 0, List.of(batch)));
    return LogEntryProto.newBuilder()
        .setTerm(1)
        .setIndex(index)
        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(json))
        .build();
  }
}
