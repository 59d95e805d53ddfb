package io.causeline.wire;

import java.util.ArrayList;

/** It is in this package, since only that can write a header. */
public final class SimBatches {
  private SimBatches() {}

  /** The same batch of a node that says how long it ran before it joined. */
  public static byte[] afterRunningUnheard(byte[] batch, long micros) {
    ByteReader in = new ByteReader(batch);
    BatchHeader was = BatchHeader.read(in);
    var notices = new ArrayList<>(was.notices());
    notices.add(
        new Notice.Loss(
            was.since() - micros, was.since(), Notice.Scope.ALL, LossCause.RAN_UNHEARD));
    ByteWriter out = new ByteWriter();
    new BatchHeader(
            was.node(),
            was.number(),
            was.opensSlice(),
            was.last(),
            was.abandonsEntities(),
            was.firstSeq(),
            was.records(),
            was.since(),
            was.watermark(),
            was.latestEarlier(),
            was.latest(),
            was.clockErrorMicros(),
            was.planVersion(),
            notices)
        .write(out);
    return out.raw(batch, in.position(), in.remaining()).toArray();
  }
}
