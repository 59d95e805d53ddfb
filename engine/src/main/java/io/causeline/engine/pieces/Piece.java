package io.causeline.engine.pieces;

import io.causeline.wire.BatchHeader;
import org.jspecify.annotations.Nullable;

/** A batch that this monitor holds. */
public interface Piece {
  /** It may lack all notices but the losses. */
  BatchHeader header();

  /** With all its notices. It may take the {@link #bytes}, and is null if those are. */
  default @Nullable BatchHeader wholeHeader() {
    return header();
  }

  /** Null if the disk has lost it. It may wait for the disk. */
  byte @Nullable [] bytes();
}
