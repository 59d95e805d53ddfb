package io.causeline.wire;

/** Corrects a finished batch whose times turn out to be less exact than it says. */
public final class FinishedBatch {
  private FinishedBatch() {}

  /** Returns the same batch, with a clock error of at least this much. */
  public static byte[] withClockError(byte[] batch, int micros) {
    ByteReader in = new ByteReader(batch);
    BatchHeader old = BatchHeader.read(in);
    ByteWriter out = new ByteWriter(batch.length + Integer.BYTES);
    old.withClockError(Math.max(old.clockErrorMicros(), micros)).write(out);
    return out.raw(batch, in.position(), in.remaining()).toArray();
  }
}
