package io.causeline.engine.loss;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import io.causeline.wire.Values;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * When events whose key could not be read in full may have matched one slot, and under which keys.
 */
final class UnreadableKeys {
  /** Past this, the oldest count for every key. */
  private static final int KEYS_MAX = 2_000;

  private final Intervals times = new Intervals();
  private final Intervals ofEveryKey = new Intervals();
  private final Map<KeyPart, Intervals> byKey = new LinkedHashMap<>();
  private final LongSet readableSets = new LongOpenHashSet();

  /** What could be read of a key: a bit for each readable place in it, and their values' hash. */
  private record KeyPart(long readable, long hash) {
    static KeyPart of(List<@Nullable Object> key, long wanted) {
      long readable = 0;
      long hash = 0;
      for (int place = 0; place < Math.min(key.size(), Long.SIZE); place++) {
        if ((wanted >>> place & 1) != 0 && key.get(place) != Values.UNREADABLE) {
          readable |= 1L << place;
          hash = Keys.combine(hash, Keys.code(key.get(place)));
        }
      }
      return new KeyPart(readable, hash);
    }
  }

  void add(List<@Nullable Object> key, long from, long to) {
    times.add(from, to);
    KeyPart part = KeyPart.of(key, -1);
    (part.readable == 0 ? ofEveryKey : of(part)).add(from, to);
    if (byKey.size() > KEYS_MAX) {
      var oldest = byKey.values().iterator();
      ofEveryKey.addAll(oldest.next());
      oldest.remove();
    }
  }

  private Intervals of(KeyPart part) {
    readableSets.add(part.readable);
    return byKey.computeIfAbsent(part, unused -> new Intervals());
  }

  /** The key's values are read only if they matter. They are null if they cannot be. */
  boolean mayMatch(long from, long to, Supplier<@Nullable List<@Nullable Object>> keyValues) {
    if (!times.overlaps(from, to)) {
      return false;
    }
    List<@Nullable Object> key = ofEveryKey.overlaps(from, to) ? null : keyValues.get();
    return key == null
        || readableSets
            .longStream()
            .mapToObj(readable -> byKey.get(KeyPart.of(key, readable)))
            .anyMatch(own -> own != null && own.overlaps(from, to));
  }

  void write(ByteWriter out) {
    times.write(out);
    ofEveryKey.write(out);
    out.varint(byKey.size());
    byKey.forEach((part, own) -> own.write(out.int64(part.readable).int64(part.hash)));
  }

  void read(ByteReader in) {
    times.read(in);
    ofEveryKey.read(in);
    for (int left = in.count(); left > 0; left--) {
      of(new KeyPart(in.int64(), in.int64())).read(in);
    }
  }
}
