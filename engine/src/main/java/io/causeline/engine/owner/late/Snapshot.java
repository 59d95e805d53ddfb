package io.causeline.engine.owner.late;

import io.causeline.engine.state.KeptBytes;

/** A partition's state before a slice. A late pass can start from it. */
public final class Snapshot {
  public final KeptBytes bytes;
  public final long slice;

  /** The gaps that have been stated since, of which a late pass from here may be able to speak. */
  public final LackGaps gaps = new LackGaps();

  /** Whether the chain of checkpoints has its bytes. */
  boolean saved;

  public Snapshot(KeptBytes bytes, long slice) {
    this.bytes = bytes;
    this.slice = slice;
  }
}
