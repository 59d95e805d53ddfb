package io.causeline.engine.pieces;

/** Where a slice's owner finds pieces. */
public interface PieceSource {
  PieceIndex index();

  /**
   * Asks the other monitors for the pieces of a slice that are not here, and returns whether all
   * that could have some have answered. It is called again and again while the slice waits, and
   * never waits itself.
   */
  boolean fetchMissing(long slice);

  /** How long a piece that comes now will be kept, at the present rate. */
  long retentionMicros();
}
