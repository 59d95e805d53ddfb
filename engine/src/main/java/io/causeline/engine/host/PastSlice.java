package io.causeline.engine.host;

import io.causeline.wire.LossCause;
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

  /** In place of a lacking node: the copy has no piece without a record, whatever that declared. */
  public static final int IDLE_NODES = 0;

  public boolean hasAllOf(int node) {
    return lacking != null && !lacking.contains(node) && !lacking.contains(IDLE_NODES);
  }

  /** Why it has not all of a node. */
  public LossCause causeOfLack(int node) {
    return lacking != null && !lacking.contains(node)
        ? LossCause.of(
            LossCause.Kind.DID_NOT_ARRIVE,
            "an archive from before 0.8.0 does not say whether it was idle or had lost them")
        : LossCause.DID_NOT_ARRIVE;
  }
}
