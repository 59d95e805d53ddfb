package io.causeline.engine.pieces;

import io.causeline.engine.host.PastSlice;
import io.causeline.report.NodeState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a slice's owner finds pieces. */
public interface PieceSource {
  PieceIndex index();

  /**
   * Asks the other monitors for these nodes' pieces of a slice, and returns whether all that could
   * have some have answered. It is called again and again while the slice waits, and never waits
   * itself.
   */
  boolean fetchMissing(long slice, List<NodeState> missing);

  /** Null unless the slice is read again from its kept copies. */
  default @Nullable PastSlice past(long slice) {
    return null;
  }

  /** All slices before this one have been dropped, and are not taken again. */
  default long firstKept() {
    return 0;
  }

  /** How long a piece that comes now will be kept, at the present rate. */
  long retentionMicros();

  /** The same for whichever of its holders keeps it longest. */
  default long searchableMicros() {
    return retentionMicros();
  }

  /** The {@link Piece#bytes} of many pieces of the index, which a disk can read together. */
  default List<byte @Nullable []> bytesOf(List<Piece> pieces) {
    return pieces.stream().<byte @Nullable []>map(Piece::bytes).toList();
  }
}
