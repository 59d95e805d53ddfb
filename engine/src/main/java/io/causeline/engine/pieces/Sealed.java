package io.causeline.engine.pieces;

import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Extent;
import io.causeline.wire.NodeRanges;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import java.util.List;

/**
 * All that a slice will be linked from.
 *
 * @param pieces by node and number
 * @param holes the times of the nodes whose pieces are not all here, but for the {@code silent}
 * @param foretold the losses that bear on its time, and that a piece of another slice declares
 * @param changes what {@link PieceIndex#changes} said before the pieces were gathered
 * @param rosterTime that of the roster by which it lacks some nodes; 0 if it lacks none
 * @param silent the nodes that were silent all through it
 * @param endedUnheard the nodes that were ended before it by somebody's word, in a silence, and
 *     when
 */
public record Sealed(
    Extent extent,
    List<Piece> pieces,
    List<Announcement> holes,
    List<Announcement> foretold,
    long changes,
    long rosterTime,
    NodeRanges silent,
    Int2LongMap endedUnheard) {
  public Sealed(
      Extent extent,
      List<Piece> pieces,
      List<Announcement> holes,
      List<Announcement> foretold,
      long changes) {
    this(extent, pieces, holes, foretold, changes, 0, NodeRanges.NONE, Int2LongMaps.EMPTY_MAP);
  }
}
