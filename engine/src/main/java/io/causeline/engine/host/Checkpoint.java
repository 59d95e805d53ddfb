package io.causeline.engine.host;

import io.causeline.wire.Pages;

/**
 * A partition's state, or what has changed in it since its last checkpoint. A whole one and those
 * after it restore the partition. It lacks the matches that have been judged, so it may be kept
 * only once all findings from before it are stored.
 *
 * @param nextSlice the slice at which the partition carries on; a later checkpoint is a better one
 * @param checkedThrough the ledger has reached this time once those findings are stored
 */
public record Checkpoint(
    int partition, boolean whole, long nextSlice, long checkedThrough, Pages pages) {
  /** Its pages in one array. */
  public byte[] bytes() {
    return pages.toArray();
  }
}
