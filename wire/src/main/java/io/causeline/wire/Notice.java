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
    }
  }

  static Notice read(ByteReader in) {
    return switch (in.int8()) {
      case 0 -> new Loss(in.varint(), in.varint(), in.oneOf(Scope.values()), in.text());
      case 1 -> new Gone(in.count(), in.varint());
      default -> throw new WireException("unknown notice");
    };
  }
}
