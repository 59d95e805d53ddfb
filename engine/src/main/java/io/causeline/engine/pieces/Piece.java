package io.causeline.engine.pieces;

import io.causeline.wire.BatchHeader;
import org.jspecify.annotations.Nullable;

/** A batch that this monitor holds. */
public interface Piece {
  BatchHeader header();

  /** Null if the disk has lost it. It may wait for the disk. */
  byte @Nullable [] bytes();
}
