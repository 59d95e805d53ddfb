package io.causeline.engine.owner.late;

import io.causeline.engine.state.KeptBytes;

/** A partition's state before a slice. A late pass can start from it. */
public final class Snapshot {
  public final KeptBytes bytes;
  public final long slice;

  /** Whether the chain of checkpoints has its bytes. */
  boolean saved;

  public Snapshot(KeptBytes bytes, long slice) {
    this.bytes = bytes;
    this.slice = slice;
  }
}
