package io.causeline.wire;

import java.util.List;
import java.util.stream.Stream;

/** What a node says in a batch beside its records. Times are microseconds of cluster time. */
public sealed interface Notice {

  /**
   * Something went unrecorded from {@code from} to {@code to}, inclusive. A loss that lasts is said
   * again in every batch, for that batch's time. It must be in a batch no later than the one whose
   * watermark passes {@code from}, unless it predates the node's first batch.
   */
  record Loss(long from, long to, Scope scope, LossCause cause) implements Notice {}

  /** Another node's cluster had removed it by this time. It may run on, and join again. */
  record Gone(int node, long clock) implements Notice {}

  /**
   * A summary of all that could carry an order between this node and others. A node says it in its
   * first batch, and in any whose watermark passes a multiple of {@link #REPEAT_MICROS}. A batch
   * whose watermark passes a change has this, or an {@link Associated} or a {@link Parted}. A node
   * that never says it counts as tied to every other.
   *
   * @param inTouch the peers that may still be, unless the batch has a {@link Parted} of them
   * @param parted the former peers, but for those that their cluster has {@code removed}
   * @param hostsEntities it has run an entity or a persistent actor, which could be handed off
   */
  record Ties(NodeRanges inTouch, NodeRanges parted, NodeRanges removed, boolean hostsEntities)
      implements Notice {
    public static final long REPEAT_MICROS = 5_000_000;

    /** The nodes that it has ever been associated with, in rising order. */
    public int[] peers() {
      return Stream.of(inTouch, parted, removed).flatMapToInt(NodeRanges::ids).sorted().toArray();
    }

    private void write(ByteWriter out) {
      List.of(inTouch, parted, removed).forEach(peers -> peers.write(out));
      out.int8(hostsEntities ? 1 : 0);
    }

    private static Ties read(ByteReader in) {
      return new Ties(
          NodeRanges.read(in), NodeRanges.read(in), NodeRanges.read(in), in.int8() != 0);
    }
  }

  /** The node has these new peers, or is in touch with them again. */
  record Associated(NodeRanges peers) implements Notice {}

  /** Archived batches of format 2 say which shards a node hosted. */
  record Unused() implements Notice {
    private static Unused skip(ByteReader in) {
      in.text();
      in.count();
      for (long left = 2L * in.count(); left > 0; left--) {
        in.varint();
      }
      return new Unused();
    }
  }

  /**
   * Some members of the cluster that one of this node's actor systems is in. Two systems that name
   * the same member are in one cluster. A batch that says its {@link Ties} says all of these.
   *
   * @param home as {@link Homes} has it
   * @param members codes of the members that it has last seen come up
   */
  record Cluster(int home, List<Long> members) implements Notice {}

  /**
   * No message passes between this node and one of its peers since the time {@code by}. Every batch
   * says so, up to one that begins after that time.
   *
   * @param removed the peer's cluster has removed it
   */
  record Parted(int peer, long by, boolean removed) implements Notice {}

  /** The node could use a journal, even if it has not yet. It is said with its {@link Ties}. */
  record CanPersist() implements Notice {}

  /**
   * The {@link Keys#code} of each simple name that a rule writes with fields, and that one of the
   * application's own classes has on this node. It is said with its {@link Ties}.
   */
  record OwnNames(List<Long> codes) implements Notice {}

  /**
   * The {@link Keys#code} of each of {@link CapturePlan#allNamesNeeded} that this node has. It is
   * said no later than a record that such a name fits, and repeated as {@link Ties} are.
   */
  record FoundNames(List<Long> codes) implements Notice {}

  /** News of one peer with no agent. It went by that time, or was met or left behind no earlier. */
  record Peer(String name, Change change, long at) implements Notice {
    /** The order is part of the wire format. */
    public enum Change {
      MET,
      WENT,
      LEFT_BEHIND
    }
  }

  /**
   * Cluster time stood still for up to {@code micros} between these two times, while this node's
   * clock ran on. Events on either side were that much further apart than their clocks say.
   */
  record Standstill(long from, long to, long micros) implements Notice {}

  /**
   * The batch's causes on another node, up to this record, had been made by the time {@code clock}.
   * It is said only of causes that were {@link #AGE_MICROS} old, such as a timer's set-up or the
   * reply in a future that is kept.
   */
  record OldCauses(long record, long clock) implements Notice {
    public static final long AGE_MICROS = 5_000_000;

    public OldCauses and(OldCauses other) {
      return new OldCauses(Math.max(record, other.record), Math.max(clock, other.clock));
    }
  }

  /** What a loss may have hidden. The order is part of the wire format. */
  enum Scope {
    /** Only records that no rule names, on this node. */
    STEPS,
    /** Any record of this node. */
    ALL,
    /** Anything at all on a peer that has no agent, since long before {@code from}. */
    PEER,
    /**
     * What this node could still owe while all that it had written was shipped: records that no
     * rule names, and events that {@link EventKind#mayBeOwed}.
     */
    OWED,
    /** The same, of a node that wrote each step before its handler ran. */
    OWED_EVENTS,
    /** Beside one of those two: the receives of replies that its callbacks had in hand. */
    OWED_RECEIVES
  }

  static void write(Notice notice, ByteWriter out) {
    if (notice instanceof Loss loss) {
      out.int8(7).varint(loss.from()).varint(loss.to());
      loss.cause().write(out.varint(loss.scope().ordinal()));
    } else if (notice instanceof Gone gone) {
      out.int8(1).varint(gone.node()).varint(gone.clock());
    } else if (notice instanceof Ties ties) {
      ties.write(out.int8(8));
    } else if (notice instanceof Associated news) {
      news.peers().write(out.int8(9));
    } else if (notice instanceof Parted parted) {
      out.int8(5).varint(parted.peer()).varint(parted.by()).int8(parted.removed() ? 1 : 0);
    } else if (notice instanceof Cluster cluster) {
      out.int8(4).varint(cluster.home()).varint(cluster.members().size());
      cluster.members().forEach(out::varint);
    } else if (notice instanceof CanPersist) {
      out.int8(6);
    } else if (notice instanceof Peer peer) {
      out.int8(24).text(peer.name()).varint(peer.change().ordinal()).varint(peer.at());
    } else if (notice instanceof Standstill still) {
      out.int8(25).varint(still.from()).varint(still.to()).varint(still.micros());
    } else if (notice instanceof OldCauses old) {
      out.int8(40).varint(old.record()).varint(old.clock());
    } else if (notice instanceof OwnNames names) {
      out.int8(16).varint(names.codes().size());
      names.codes().forEach(out::int64);
    } else if (notice instanceof FoundNames names) {
      out.int8(17).varint(names.codes().size());
      names.codes().forEach(out::int64);
    }
  }

  static Notice read(ByteReader in) {
    return switch (in.int8()) {
      case 0 -> OldFormats.readLoss(in);
      case 1 -> new Gone(in.count(), in.varint());
      case 2 -> OldFormats.readTies(in);
      case 3 -> Unused.skip(in);
      case 4 -> new Cluster(in.count(), in.list(ByteReader::varint));
      case 5 -> new Parted(in.count(), in.varint(), in.int8() != 0);
      case 6 -> new CanPersist();
      case 7 -> new Loss(in.varint(), in.varint(), in.oneOf(Scope.values()), LossCause.read(in));
      case 8 -> Ties.read(in);
      case 9 -> new Associated(NodeRanges.read(in));
      case 16 -> new OwnNames(in.list(ByteReader::int64));
      case 17 -> new FoundNames(in.list(ByteReader::int64));
      case 24 -> new Peer(in.text(), in.oneOf(Peer.Change.values()), in.varint());
      case 25 -> new Standstill(in.varint(), in.varint(), in.varint());
      case 40 -> new OldCauses(in.varint(), in.varint());
      default -> throw new WireException("unknown notice");
    };
  }
}
