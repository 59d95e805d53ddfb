package io.causeline.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.store.Store;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaTest {
  @TempDir Path dir;

  @Test
  void aHoleInTheEntriesIsAnError() throws Exception {
    try (DataFolder folder = new DataFolder(dir);
        Replica replica = opened(folder)) {
      replica.apply(entry(0));

      assertThatThrownBy(() -> replica.apply(entry(2))).hasMessageContaining("does not follow");
      assertThat(replica.applied().index()).isZero();
    }
  }

  @Test
  void aCopyDoesNotPutTheStoreBackIfEntriesPassItAtTheLastMoment() throws Exception {
    try (DataFolder leaders = new DataFolder(dir.resolve("leader"));
        Replica leader = opened(leaders);
        DataFolder folder = new DataFolder(dir.resolve("follower"));
        Replica replica = opened(folder)) {
      leader.apply(entry(0));

      replica.adopt(
          Files.move(leader.copy(), folder.scratch()),
          () -> {
            replica.apply(entry(0));
            replica.apply(entry(1));
          });

      assertThat(replica.applied().index()).isEqualTo(1);
    }
  }

  private static Replica opened(DataFolder folder) throws Exception {
    new Store(folder.store(), true).close();
    Replica replica = new Replica(folder, stored -> {});
    replica.reopen();
    return replica;
  }

  private static LogEntryProto entry(long index) {
    return LogEntryProto.newBuilder().setTerm(1).setIndex(index).build();
  }
}
