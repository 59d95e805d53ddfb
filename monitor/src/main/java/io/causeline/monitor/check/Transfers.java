package io.causeline.monitor.check;

import io.causeline.monitor.peer.PeerLinks;
import io.causeline.monitor.peer.PeerMessage.SnapshotPart;
import io.causeline.monitor.peer.PeerMessage.SnapshotWanted;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Moves snapshots between monitors. The receiver asks for each part, so that a large snapshot never
 * crowds out the batches and heartbeats on the same link.
 */
final class Transfers {
  private static final int PART_BYTES = 1 << 20;
  private static final int INCOMING_MAX = 8;
  private static final long PATIENCE_MICROS = 3_000_000;

  private final PeerLinks links;
  private final Map<Integer, Incoming> incoming = new TreeMap<>();
  private final Map<Asker, Outgoing> outgoing = new HashMap<>();

  private record Asker(String peer, int partition, long request) {}

  private record Outgoing(byte[] snapshot, long usedAt) {}

  private static final class Incoming {
    final String peer;
    final long request;
    long heardAt;
    byte @Nullable [] snapshot;
    int received;

    Incoming(String peer, long now) {
      this.peer = peer;
      request = now;
      heardAt = now;
    }
  }

  Transfers(PeerLinks links) {
    this.links = links;
  }

  /** Asks a peer for a partition, unless it is on its way or too many others are. */
  void fetch(String peer, int partition, long now) {
    if (incoming.size() < INCOMING_MAX && !incoming.containsKey(partition)) {
      incoming.put(partition, new Incoming(peer, now));
      links.send(peer, new SnapshotWanted(partition, now, 0));
    }
  }

  /** Returns the snapshot if this was its last part. */
  byte @Nullable [] received(String peer, SnapshotPart part, long now) {
    Incoming transfer = incoming.get(part.partition());
    if (transfer == null
        || !transfer.peer.equals(peer)
        || transfer.request != part.request()
        || transfer.received != part.offset()) {
      return null;
    }
    if (transfer.snapshot == null) {
      transfer.snapshot = new byte[part.length()];
    }
    System.arraycopy(part.bytes(), 0, transfer.snapshot, part.offset(), part.bytes().length);
    transfer.received += part.bytes().length;
    transfer.heardAt = now;
    if (transfer.received < transfer.snapshot.length) {
      links.send(peer, new SnapshotWanted(part.partition(), part.request(), transfer.received));
      return null;
    }
    incoming.remove(part.partition());
    return transfer.snapshot;
  }

  /** Answers a first request. */
  void offer(String peer, SnapshotWanted wanted, byte[] snapshot, long now) {
    outgoing.put(
        new Asker(peer, wanted.partition(), wanted.request()), new Outgoing(snapshot, now));
    sendPart(peer, wanted, now);
  }

  void sendPart(String peer, SnapshotWanted wanted, long now) {
    Asker asker = new Asker(peer, wanted.partition(), wanted.request());
    Outgoing transfer = outgoing.remove(asker);
    if (transfer == null || wanted.offset() > transfer.snapshot().length) {
      return;
    }
    byte[] all = transfer.snapshot();
    int end = (int) Math.min(all.length, (long) wanted.offset() + PART_BYTES);
    byte[] bytes = Arrays.copyOfRange(all, wanted.offset(), end);
    links.send(
        peer,
        new SnapshotPart(wanted.partition(), wanted.request(), wanted.offset(), all.length, bytes));
    if (end < all.length) {
      outgoing.put(asker, new Outgoing(all, now));
    }
  }

  void expire(long now) {
    incoming.values().removeIf(transfer -> now - transfer.heardAt > PATIENCE_MICROS);
    outgoing.values().removeIf(transfer -> now - transfer.usedAt() > PATIENCE_MICROS);
  }
}
