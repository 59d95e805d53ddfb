package io.causeline.wire;

/** Corrects a finished batch whose times turn out to be less exact than it says. */
public final class FinishedBatch {
  private FinishedBatch() {}

  /** Returns the same batch, with a clock error of at least this much. */
  public static byte[] withClockError(byte[] batch, int micros) {
    ByteReader in = new ByteReader(batch);
    BatchHeader old = BatchHeader.read(in);
    ByteWriter out = new ByteWriter(batch.length + Integer.BYTES);
    new BatchHeader(
            old.node(),
            old.number(),
            old.startsEpoch(),
            old.last(),
            old.firstSeq(),
            old.records(),
            old.latestEarlier(),
            old.watermark(),
            Math.max(old.clockErrorMicros(), micros),
            old.planVersion(),
            old.notices())
        .write(out);
    return out.raw(batch, in.position(), in.remaining()).toArray();
  }
}
