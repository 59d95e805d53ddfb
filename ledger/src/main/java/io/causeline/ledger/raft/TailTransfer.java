package io.causeline.ledger.raft;

import io.causeline.ledger.Codec;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.Proposal;
import io.causeline.ledger.raft.PeerCalls.Call;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Hands over the entries between a monitor's store and the start of a new generation. A store holds
 * only committed entries, so with these it becomes the proposer's, and no database is copied.
 */
public final class TailTransfer {
  /** For more, a copy of the database is as quick. */
  static final int BYTES_MAX = 32 << 20;

  /** A store is seldom behind by more than the entries since its last sync. */
  private static final int ENTRIES_MAX = 1_024;

  public record Request(Proposal proposal, Position from) {}

  private TailTransfer() {}

  /** Fails if the proposer's logs do not lead from that position to its own. */
  public static List<LogEntryProto> fetch(PeerCalls peers, Request request) throws IOException {
    String address = request.proposal().proposer().address();
    try {
      InputStream reply =
          new ByteArrayInputStream(peers.call(address, Call.TAIL, Codec.write(request)).get());
      List<LogEntryProto> entries = new ArrayList<>();
      while (reply.available() > 0) {
        entries.add(LogEntryProto.parseDelimitedFrom(reply));
      }
      return entries;
    } catch (ExecutionException | InterruptedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** The proposer's answer. {@code end} is the position that it proposed to start from. */
  public static byte[] answer(Request request, Position end, DataFolder folder) throws IOException {
    Position from = request.from();
    if (from.equals(end)) {
      return PeerCalls.NOTHING;
    }
    if (end.index() - from.index() > ENTRIES_MAX) {
      throw new IOException(from + " is too far behind " + end);
    }
    for (Path log : folder.logsOf(new UUID(request.proposal().clusterId(), from.generation()))) {
      List<LogEntryProto> entries = new ArrayList<>();
      if (LogTail.read(log, from, entries::add).equals(end)
          && entries.stream().mapToLong(LogEntryProto::getSerializedSize).sum() < BYTES_MAX) {
        ByteArrayOutputStream reply = new ByteArrayOutputStream();
        for (LogEntryProto entry : entries) {
          entry.writeDelimitedTo(reply);
        }
        return reply.toByteArray();
      }
    }
    throw new IOException("no log leads from " + from + " to " + end);
  }
}
