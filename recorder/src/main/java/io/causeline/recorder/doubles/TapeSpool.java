package io.causeline.recorder.doubles;

import io.causeline.recorder.shipper.spool.Batches;
import io.causeline.recorder.shipper.spool.Spool;
import io.causeline.wire.batch.FinishedBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Stands in for the {@link Spool} of a {@link PlayedNode}. It forgets batches at the same size, but
 * leaves their bytes on the tape, so that one process can play hundreds of nodes.
 */
final class TapeSpool implements Batches {
  private record Entry(ByteBuffer bytes, long shift, int clockError) {}

  private final int capacity;
  private final List<Entry> entries = new ArrayList<>();
  private int oldest;
  private long size;
  private long watermark;

  TapeSpool(int capacity) {
    this.capacity = capacity;
  }

  /** The batch gets the next number, and its times are moved by {@code shift} microseconds. */
  void add(ByteBuffer batch, long shift, long movedWatermark, int clockError) {
    watermark = movedWatermark;
    entries.add(new Entry(batch, shift, clockError));
    size += batch.limit();
    while (size > capacity) {
      size -= entries.get(oldest++).bytes().limit();
    }
  }

  @Override
  public long oldest() {
    return oldest;
  }

  @Override
  public long next() {
    return entries.size();
  }

  @Override
  public long watermark() {
    return watermark;
  }

  @Override
  public byte[] get(long number) {
    Entry entry = entries.get((int) number);
    byte[] batch = new byte[entry.bytes().limit()];
    entry.bytes().get(0, batch);
    return FinishedBatch.moved(batch, number, entry.shift(), entry.clockError());
  }

  @Override
  public void widenClockError(long from, int micros) {
    entries
        .subList((int) from, entries.size())
        .replaceAll(old -> new Entry(old.bytes(), old.shift(), Math.max(old.clockError(), micros)));
  }
}
