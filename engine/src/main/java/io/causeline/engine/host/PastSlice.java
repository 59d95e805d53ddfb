package io.causeline.engine.host;

import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/**
 * What the kept copies of a slice say of it. No further piece will come, and a piece with no record
 * may not have been kept.
 *
 * @param lastSlice the slices up to this one hold no piece, and lack the same
 * @param latestEarlier the latest clock of any record in an earlier slice
 * @param lacking the nodes of which a piece is missing; null if no copy is kept
 */
public record PastSlice(long lastSlice, long latestEarlier, @Nullable IntSet lacking) {
  public static final PastSlice NOT_KEPT = new PastSlice(0, 0, null);

  public boolean hasAllOf(int node) {
    return lacking != null && !lacking.contains(node);
  }
}
