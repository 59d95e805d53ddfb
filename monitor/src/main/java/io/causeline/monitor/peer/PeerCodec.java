package io.causeline.monitor.peer;

import io.causeline.monitor.peer.PeerMessage.Batch;
import io.causeline.monitor.peer.PeerMessage.Fetch;
import io.causeline.monitor.peer.PeerMessage.Heartbeat;
import io.causeline.monitor.peer.PeerMessage.Served;
import io.causeline.monitor.peer.PeerMessage.SnapshotPart;
import io.causeline.monitor.peer.PeerMessage.SnapshotWanted;
import io.causeline.monitor.peer.PeerMessage.Timing;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import io.causeline.wire.WireException;
import java.util.HashMap;
import java.util.Map;

/**
 * Encodes {@link PeerMessage}s as a type and a body, which travel behind a four-byte length. A
 * batch's body is the batch itself, so relaying copies nothing.
 */
public final class PeerCodec {

  public static final int VERSION = 2;

  private static final int HEARTBEAT = 1;
  private static final int BATCH = 2;
  private static final int FETCH = 3;
  private static final int SERVED = 4;
  private static final int SNAPSHOT_WANTED = 5;
  private static final int SNAPSHOT_PART = 6;

  /** A message without its length. */
  public record Encoded(int type, byte[] body) {}

  private PeerCodec() {}

  public static Encoded encode(PeerMessage message) {
    if (message instanceof Batch batch) {
      return new Encoded(BATCH, batch.bytes());
    }
    ByteWriter out = new ByteWriter();
    if (message instanceof Heartbeat heartbeat) {
      write(heartbeat, out);
      return new Encoded(HEARTBEAT, out.toArray());
    }
    if (message instanceof Fetch fetch) {
      out.varint(fetch.node()).varint(fetch.from()).varint(fetch.to()).signed(fetch.notBefore());
      return new Encoded(FETCH, out.toArray());
    }
    if (message instanceof Served served) {
      out.varint(served.node()).varint(served.from()).varint(served.firstSent());
      return new Encoded(SERVED, out.toArray());
    }
    if (message instanceof SnapshotWanted wanted) {
      out.varint(wanted.partition()).int64(wanted.request()).varint(wanted.offset());
      return new Encoded(SNAPSHOT_WANTED, out.toArray());
    }
    SnapshotPart part = (SnapshotPart) message;
    out.varint(part.partition()).int64(part.request()).varint(part.offset());
    return new Encoded(SNAPSHOT_PART, out.varint(part.length()).blob(part.bytes()).toArray());
  }

  /** Throws {@link WireException} on anything that {@link #encode} cannot have written. */
  public static PeerMessage decode(Encoded message) {
    ByteReader in = new ByteReader(message.body());
    return switch (message.type()) {
      case BATCH -> new Batch(message.body());
      case HEARTBEAT -> readHeartbeat(in);
      case FETCH -> new Fetch(in.count(), in.varint(), in.varint(), in.signed());
      case SERVED -> new Served(in.count(), in.varint(), in.varint());
      case SNAPSHOT_WANTED -> new SnapshotWanted(partition(in), in.int64(), in.count());
      case SNAPSHOT_PART ->
          new SnapshotPart(partition(in), in.int64(), in.count(), in.count(), in.blob());
      default -> throw new WireException("unknown message type " + message.type());
    };
  }

  private static void write(Heartbeat heartbeat, ByteWriter out) {
    Timing timing = heartbeat.timing();
    out.int64(timing.sentAt()).int64(timing.echo()).int64(timing.heldFor());
    out.int64(timing.time()).int64(timing.error()).int64(timing.wallClock());
    out.varint(heartbeat.nextBatches().size());
    heartbeat.nextBatches().forEach((node, next) -> out.varint(node).varint(next));
    Standing standing = heartbeat.standing();
    out.int64(standing.position()).int64(standing.progress()).int8(standing.able() ? 1 : 0);
    out.int64(standing.held())
        .int64(standing.ready())
        .int64(standing.acting())
        .int64(standing.shed());
    out.int64(standing.skippedTo());
    for (long checkpoint : standing.checkpoints()) {
      out.varint(checkpoint);
    }
    out.varint(standing.stepLogMicros())
        .varint(standing.messages())
        .varint(heartbeat.agents().size());
    heartbeat.agents().forEach(out::varint);
    out.varint(heartbeat.counters().size());
    heartbeat.counters().forEach((name, count) -> out.text(name).signed(count));
  }

  private static Heartbeat readHeartbeat(ByteReader in) {
    Timing timing =
        new Timing(in.int64(), in.int64(), in.int64(), in.int64(), in.int64(), in.int64());
    Map<Integer, Long> nextBatches = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      nextBatches.put(in.count(), in.varint());
    }
    Standing standing =
        new Standing(
            in.int64(),
            in.int64(),
            in.int8() != 0,
            in.int64(),
            in.int64(),
            in.int64(),
            in.int64(),
            in.int64(),
            readCheckpoints(in),
            in.varint(),
            in.varint());
    return new Heartbeat(
        timing, nextBatches, standing, in.list(ByteReader::count), readCounters(in));
  }

  private static long[] readCheckpoints(ByteReader in) {
    long[] checkpoints = new long[Keys.PARTITIONS];
    for (int partition = 0; partition < checkpoints.length; partition++) {
      checkpoints[partition] = in.varint();
    }
    return checkpoints;
  }

  private static Map<String, Long> readCounters(ByteReader in) {
    Map<String, Long> counters = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      counters.put(in.text(), in.signed());
    }
    return counters;
  }

  private static int partition(ByteReader in) {
    int partition = in.count();
    if (partition >= Keys.PARTITIONS) {
      throw new WireException("there is no partition " + partition);
    }
    return partition;
  }
}
