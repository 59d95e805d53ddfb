package io.causeline.agent.trace;

import io.causeline.wire.Keys;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The ends of the latest actors to stop, by their paths, for whoever finds such a path free. */
final class Graves {
  /** The send of an actor's death notice, and the number that tells it from its namesakes. */
  record Grave(long record, long tick, int uid) {}

  private record Generations(Map<Long, Grave> newer, Map<Long, Grave> older) {}

  static final Graves OF_ACTORS = new Graves(1 << 13);

  /** Apart, or passivation would soon push all others out. */
  static final Graves OF_ENTITIES = new Graves(1 << 11);

  /** It keeps at most twice as many, at about 70 bytes each. */
  private final int least;

  private volatile Generations kept = new Generations(new ConcurrentHashMap<>(), Map.of());

  private Graves(int least) {
    this.least = least;
  }

  void add(Object path, long record, long tick) {
    Generations now = kept;
    now.newer.put(keyOf(path, ""), new Grave(record, tick, uidOf(path)));
    if (now.newer.size() >= least) {
      age();
    }
  }

  private synchronized void age() {
    if (kept.newer.size() >= least) {
      kept = new Generations(new ConcurrentHashMap<>(), kept.newer);
    }
  }

  /** The last actor at this path, or at its child's, where {@code rest} is a slash and a name. */
  @Nullable Grave at(Object path, String rest) {
    Generations now = kept;
    if (now.newer.isEmpty() && now.older.isEmpty()) {
      return null;
    }
    long key = keyOf(path, rest);
    Grave grave = now.newer.get(key);
    return grave == null ? now.older.get(key) : grave;
  }

  /** It is 0 for a path that means any actor of that name. */
  static int uidOf(Object path) {
    return (Integer) Reflect.call(path, "uid");
  }

  /** Each actor system has its own root, though several may have one name. */
  private static long keyOf(Object path, String rest) {
    long key = System.identityHashCode(Reflect.call(path, "root"));
    String text = Reflect.call(path, "toStringWithoutAddress") + rest;
    for (int at = 0; at < text.length(); at++) {
      key = Keys.combine(key, text.charAt(at));
    }
    return key;
  }
}
