package io.causeline.wire.batch;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Notice;
import io.causeline.wire.WireException;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/** Takes a finished batch apart or changes its times, without decoding its records. */
public final class FinishedBatch {
  private FinishedBatch() {}

  /**
   * Where a batch has its {@link BatchLegend}. One of an old format, or with no record, has none.
   */
  public record Parts(BatchHeader header, int legendAt, int legendBytes) {}

  public static Parts parts(byte[] batch) {
    ByteReader in = new ByteReader(batch);
    BatchHeader header = BatchHeader.read(in);
    int end = in.position();
    if (header.records() == 0 || BatchHeader.isInRows(batch)) {
      return new Parts(header, end, 0);
    }
    try {
      int length = in.count();
      in.skip(length);
      return new Parts(header, in.position() - length, length);
    } catch (WireException malformed) {
      // It is kept like any other, and whoever decodes it declares the loss.
      return new Parts(header, end, 0);
    }
  }

  /** Puts a legend back where it was cut out. */
  public static byte[] withLegend(byte[] rest, int at, byte[] legend) {
    return new ByteWriter(rest.length + legend.length)
        .raw(rest, 0, at)
        .raw(legend, 0, legend.length)
        .raw(rest, at, rest.length - at)
        .bytes();
  }

  /** Returns the same batch, with a clock error of at least this much. */
  public static byte[] withClockError(byte[] batch, int micros) {
    return withHeader(batch, old -> old.withClockError(Math.max(old.clockErrorMicros(), micros)));
  }

  /** Returns the batch with the clock error that follows from its header, be that smaller. */
  public static byte[] withExactClockError(byte[] batch, ToIntFunction<BatchHeader> error) {
    return withHeader(batch, old -> old.withClockError(error.applyAsInt(old)));
  }

  public static byte[] withWatermark(byte[] batch, long time) {
    return withHeader(batch, old -> old.withWatermark(time));
  }

  public static byte[] withNotice(byte[] batch, Notice more) {
    return withHeader(batch, old -> old.withNotice(more));
  }

  private static byte[] withHeader(byte[] batch, UnaryOperator<BatchHeader> change) {
    ByteReader in = new ByteReader(batch);
    BatchHeader old = BatchHeader.read(in);
    ByteWriter out = new ByteWriter(batch.length + Integer.BYTES);
    change.apply(old).write(out);
    return out.raw(batch, in.position(), in.remaining()).toArray();
  }

  /**
   * Returns the batch as if it had been made later by {@code micros}, a whole number of slices,
   * under another number, and with a clock error of at least this much. It must be of the present
   * format.
   */
  public static byte[] moved(byte[] batch, long number, long micros, int clockError) {
    ByteReader in = new ByteReader(batch);
    BatchHeader old = BatchHeader.read(in);
    ByteWriter out = new ByteWriter(batch.length + 8 * Long.BYTES);
    new BatchHeader(
            old.node(),
            number,
            old.opensSlice(),
            old.last(),
            old.abandonsEntities(),
            old.firstSeq(),
            old.records(),
            old.since() + micros,
            old.watermark() + micros,
            old.latestEarlier() == 0 ? 0 : old.latestEarlier() + micros,
            old.latest() == 0 ? 0 : old.latest() + micros,
            Math.max(old.clockErrorMicros(), clockError),
            old.planVersion(),
            old.notices().stream().map(notice -> moved(notice, micros)).toList())
        .write(out);
    return out.raw(batch, in.position(), in.remaining()).toArray();
  }

  private static Notice moved(Notice notice, long micros) {
    if (notice instanceof Notice.Loss loss) {
      return new Notice.Loss(loss.from() + micros, loss.to() + micros, loss.scope(), loss.cause());
    } else if (notice instanceof Notice.Peer peer) {
      return new Notice.Peer(peer.name(), peer.change(), peer.at() + micros);
    } else if (notice instanceof Notice.Gone gone) {
      return new Notice.Gone(gone.node(), gone.clock() + micros);
    } else if (notice instanceof Notice.Parted parted) {
      return new Notice.Parted(parted.peer(), parted.by() + micros, parted.removed());
    } else if (notice instanceof Notice.OldCauses old) {
      return new Notice.OldCauses(old.record(), old.clock() + micros);
    }
    return notice;
  }
}
