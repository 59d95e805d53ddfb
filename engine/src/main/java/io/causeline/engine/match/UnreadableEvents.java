package io.causeline.engine.match;

import io.causeline.engine.loss.Intervals;
import io.causeline.wire.Keys;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** When events that could not be read may have matched one slot, and under which keys. */
final class UnreadableEvents {
  /** Past this, the oldest count for every key. */
  private static final int KEYS_MAX = 20_000;

  /** The times of all of them. */
  final Intervals times = new Intervals();

  private final Intervals ofEveryKey = new Intervals();
  private final Map<KeyPart, Intervals> byKey = new LinkedHashMap<>();
  private final Set<Long> readableSets = new HashSet<>();

  /** What could be read of a key: a bit for each readable place in it, and their values' hash. */
  record KeyPart(long readable, long hash) {
    static KeyPart of(List<@Nullable Object> key, long wanted) {
      long readable = 0;
      long hash = 0;
      for (int place = 0; place < Math.min(key.size(), Long.SIZE); place++) {
        if ((wanted >>> place & 1) != 0 && key.get(place) != Route.UNBOUND) {
          readable |= 1L << place;
          hash = Keys.combine(hash, Keys.code(key.get(place)));
        }
      }
      return new KeyPart(readable, hash);
    }
  }

  /** {@code key} is null where nothing is known of it. */
  void add(@Nullable KeyPart key, long from, long to) {
    times.add(from, to);
    if (key == null || key.readable() == 0) {
      ofEveryKey.add(from, to);
      return;
    }
    readableSets.add(key.readable());
    byKey.computeIfAbsent(key, unused -> new Intervals()).add(from, to);
    if (byKey.size() > KEYS_MAX) {
      var oldest = byKey.values().iterator();
      ofEveryKey.addAll(oldest.next());
      oldest.remove();
    }
  }

  /** The key's values are read only if they matter. They are null if they cannot be. */
  boolean mayMatch(long from, long to, Supplier<@Nullable List<@Nullable Object>> keyValues) {
    if (!times.overlaps(from, to)) {
      return false;
    }
    List<@Nullable Object> key = ofEveryKey.overlaps(from, to) ? null : keyValues.get();
    if (key == null) {
      return true;
    }
    for (long readable : readableSets) {
      Intervals own = byKey.get(KeyPart.of(key, readable));
      if (own != null && own.overlaps(from, to)) {
        return true;
      }
    }
    return false;
  }
}
