package io.causeline.monitor.peer;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;

/**
 * What a monitor tells the others of its log.
 *
 * @param begins its earliest slice
 * @param backlogPercent how much of all the room that it could get is taken by unchecked time
 * @param firstRescued the first of the slices that it holds for fuller logs, or 0
 */
public record LogState(long begins, int backlogPercent, long firstRescued, long lastRescued) {
  public static final LogState NONE = new LogState(0, 0, 0, 0);

  void write(ByteWriter out) {
    out.int64(begins).varint(backlogPercent).varint(firstRescued).varint(lastRescued);
  }

  static LogState read(ByteReader in) {
    return new LogState(in.int64(), in.count(), in.varint(), in.varint());
  }
}
