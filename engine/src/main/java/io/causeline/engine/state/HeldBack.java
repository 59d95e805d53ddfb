package io.causeline.engine.state;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;

/**
 * The keys with a trigger that waits for an outcome and has no gap, each with the time since which
 * it waits. Their partition vouches for no later time.
 */
public final class HeldBack {
  private final Long2LongMap sinceByKey = new Long2LongLinkedOpenHashMap(0);

  /** {@link Rows#NEVER} says that none of the key's triggers waits. */
  public void set(long key, long since) {
    if (since != Rows.NEVER) {
      sinceByKey.put(key, since);
    } else if (!sinceByKey.isEmpty()) {
      sinceByKey.remove(key);
    }
  }

  public long earliest() {
    return sinceByKey.isEmpty() ? Rows.NEVER : sinceByKey.values().longStream().min().orElseThrow();
  }

  public void write(ByteWriter out) {
    out.varint(sinceByKey.size());
    sinceByKey.forEach((key, since) -> out.int64(key).varint(since));
  }

  /** It replaces what it has. */
  public void read(ByteReader in) {
    sinceByKey.clear();
    for (int left = in.count(); left > 0; left--) {
      sinceByKey.put(in.int64(), in.varint());
    }
  }
}
