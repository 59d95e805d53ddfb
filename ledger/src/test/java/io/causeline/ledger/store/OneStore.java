package io.causeline.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Format;
import io.causeline.ledger.Samples;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.View;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.group.Proposal;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.layout.Command;
import io.causeline.report.Times;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** One store with no Raft, whose time a test sets. */
public final class OneStore implements AutoCloseable {
  private final DataFolder folder;
  private Store store;
  private long index;

  long now = Times.micros(Samples.START);

  /** The format of the next entries. */
  int format = Format.CURRENT;

  public OneStore(Path dir) throws Exception {
    folder = new DataFolder(dir);
    store = new Store(folder.store(), true);
    Voter self = new Voter("m", "life", "");
    store.beginGeneration(
        new Proposal(1, 1, self, List.of(self), 0, Set.of(), List.of(), false, false),
        List.of(),
        1);
  }

  /** Gives the refusal, if there is one. */
  public @Nullable String apply(Command command) {
    byte[] batch = Entries.batch(1, ++index, List.of(Codec.write(command)));
    String json = new String(Entries.entry(++now, 0, List.of(batch)), UTF_8);
    ByteString entry = ByteString.copyFromUtf8(json.replaceFirst("\\d+", Integer.toString(format)));
    store.apply(
        LogEntryProto.newBuilder()
            .setIndex(index)
            .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(entry))
            .build());
    Head.Outcome outcome =
        Objects.requireNonNull(store.summary().sessions().get(1L)).outcomes().get(0);
    return outcome == null ? null : outcome.refusal();
  }

  public View view() {
    return store.summary().view();
  }

  public <T> T query(Function<StoredFindings, T> query) {
    return store.query(query);
  }

  public void reopen() throws Exception {
    store.close();
    store = new Store(folder.store(), false);
  }

  @Override
  public void close() throws IOException {
    store.close();
    folder.close();
  }
}
