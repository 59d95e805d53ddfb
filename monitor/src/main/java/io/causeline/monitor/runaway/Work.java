package io.causeline.monitor.runaway;

import io.causeline.engine.host.WorkGuard.Kind;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;

/** One piece of work, as {@link io.causeline.engine.host.WorkGuard.Hand#begin} names it. */
record Work(Kind kind, long subject, long slice) {
  /** Whether a second monitor gets it only once the first has failed at it. */
  boolean isHandedOn() {
    return kind == Kind.SLICE || kind == Kind.KEY;
  }

  boolean isForStory() {
    return kind == Kind.TELLING || kind == Kind.READING;
  }

  @SuppressWarnings("EnumOrdinal") // The order is the protocol.
  void write(ByteWriter out) {
    out.int8(kind.ordinal()).int64(subject).int64(slice);
  }

  static Work read(ByteReader in) {
    return new Work(in.oneOf(Kind.values()), in.int64(), in.int64());
  }
}
