package io.causeline.monitor.runaway;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * All that one process of a monitor warns of. Only that process changes them.
 *
 * @param process drawn at random when it starts
 * @param changedAt cluster time, which rises with each change
 * @param running the work that fills its heap, and has not ended
 * @param failed the work that has thrown, once for each time, or has stalled for good, twice
 */
record Warnings(
    long process, String monitor, long changedAt, List<Work> running, List<Work> failed) {
  Stream<Work> all() {
    return Stream.concat(running.stream(), failed.stream());
  }

  void write(ByteWriter out) {
    out.int64(process).text(monitor).int64(changedAt).varint(running.size());
    running.forEach(work -> work.write(out));
    out.varint(failed.size());
    failed.forEach(work -> work.write(out));
  }

  static Warnings read(ByteReader in) {
    return new Warnings(
        in.int64(), in.text(), in.int64(), in.list(Work::read), in.list(Work::read));
  }
}
