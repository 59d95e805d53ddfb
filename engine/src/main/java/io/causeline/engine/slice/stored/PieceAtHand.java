package io.causeline.engine.slice.stored;

import io.causeline.engine.pieces.Piece;
import io.causeline.wire.BatchHeader;

/** A piece whose bytes have been read, so that the disk cannot lose them meanwhile. */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record PieceAtHand(BatchHeader header, byte[] bytes) implements Piece {}
