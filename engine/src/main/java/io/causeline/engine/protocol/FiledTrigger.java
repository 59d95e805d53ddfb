package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;

/** Where a key's owner keeps a trigger while it is open: its key's hash, and its slot's name. */
public record FiledTrigger(long key, String slot, long record, long clock) {
  public void write(ByteWriter out) {
    out.int64(key).text(slot).int64(record).varint(clock);
  }

  public static FiledTrigger read(ByteReader in) {
    return new FiledTrigger(in.int64(), in.text(), in.int64(), in.varint());
  }
}
