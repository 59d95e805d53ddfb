package io.causeline.wire;

/** What a node says in a batch beside its records. Times are microseconds of cluster time. */
public sealed interface Notice {

  /**
   * Something went unrecorded from {@code from} to {@code to}, inclusive. A loss that lasts is said
   * again in every batch, for that batch's time. It must be in a batch no later than the one whose
   * watermark passes {@code from}, unless it predates the node's first batch.
   */
  record Loss(long from, long to, Scope scope, String reason) implements Notice {}

  /** Another node had left its cluster for good by this time. */
  record Gone(int node, long clock) implements Notice {}

  /**
   * All that could carry an order between this node and others. A node says it in its first batch,
   * in any batch whose watermark passes a change, and in any whose watermark passes a multiple of
   * {@link #REPEAT_MICROS}. A node that never says it counts as tied to every other.
   *
   * @param peers the nodes that it has ever been associated with, in rising order
   * @param hostsEntities it has run an entity or a persistent actor, which could be handed off
   */
  record Ties(int[] peers, boolean hostsEntities) implements Notice {
    public static final long REPEAT_MICROS = 5_000_000;

    private void write(ByteWriter out) {
      out.int8(hostsEntities ? 1 : 0).varint(peers.length);
      for (int at = 0; at < peers.length; at++) {
        out.varint(peers[at] - (at == 0 ? 0 : peers[at - 1]));
      }
    }

    private static Ties read(ByteReader in) {
      boolean hostsEntities = in.int8() != 0;
      int count = in.count();
      if (count > in.remaining()) {
        throw new WireException("a node names more peers than its batch can hold");
      }
      int[] peers = new int[count];
      for (int at = 0; at < count; at++) {
        peers[at] = in.count() + (at == 0 ? 0 : peers[at - 1]);
        if (peers[at] < 1 || peers[at] > Stamp.NODE_MAX) {
          throw new WireException("a peer's id is out of range");
        }
      }
      return new Ties(peers, hostsEntities);
    }
  }

  /**
   * The shards of one entity type that live on this node. A batch that says its {@link Ties} says
   * all of these, and one whose watermark passes a change says both. Only types that find an
   * entity's shard by {@link #of} are said.
   *
   * @param count how many shards the type has
   * @param since for each shard, a time from which it has lived here without a break
   */
  record Shards(String kind, int count, int[] shards, long[] since) implements Notice {
    /** An entity's shard. It is negative for the one hash on which the frameworks differ. */
    public static int of(String entityId, int count) {
      int hash = entityId.hashCode();
      return hash == Integer.MIN_VALUE ? -1 : Math.abs(hash % count);
    }

    private void write(ByteWriter out) {
      out.text(kind).varint(count).varint(shards.length);
      for (int at = 0; at < shards.length; at++) {
        out.varint(shards[at]).varint(since[at]);
      }
    }

    private static Shards read(ByteReader in) {
      String kind = in.text();
      int count = in.count();
      int said = in.count();
      if (count < 1 || said > in.remaining()) {
        throw new WireException("a node's shards are out of range");
      }
      Shards read = new Shards(kind, count, new int[said], new long[said]);
      for (int at = 0; at < said; at++) {
        read.shards[at] = in.count();
        read.since[at] = in.varint();
      }
      return read;
    }
  }

  /** What a loss may have hidden. The order is part of the wire format. */
  enum Scope {
    /** Only records that no rule names, on this node. */
    STEPS,
    /** Any record of this node. */
    ALL,
    /** Anything at all on a peer that has no agent, since long before {@code from}. */
    PEER
  }

  static void write(Notice notice, ByteWriter out) {
    if (notice instanceof Loss loss) {
      out.int8(0).varint(loss.from()).varint(loss.to());
      out.varint(loss.scope().ordinal()).text(loss.reason());
    } else if (notice instanceof Gone gone) {
      out.int8(1).varint(gone.node()).varint(gone.clock());
    } else if (notice instanceof Ties ties) {
      ties.write(out.int8(2));
    } else if (notice instanceof Shards shards) {
      shards.write(out.int8(3));
    }
  }

  static Notice read(ByteReader in) {
    return switch (in.int8()) {
      case 0 -> new Loss(in.varint(), in.varint(), in.oneOf(Scope.values()), in.text());
      case 1 -> new Gone(in.count(), in.varint());
      case 2 -> Ties.read(in);
      case 3 -> Shards.read(in);
      default -> throw new WireException("unknown notice");
    };
  }
}
