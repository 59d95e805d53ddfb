package io.causeline.agent.trace;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The ends of the latest actors to stop, by their paths, for whoever finds such a path free. */
final class Graves {
  private record Generations(Map<Long, Gone.End> newer, Map<Long, Gone.End> older) {}

  private static final Graves OF_ACTORS = new Graves(1 << 13);

  /** Apart, or passivation would soon push all others out. */
  private static final Graves OF_ENTITIES = new Graves(1 << 11);

  /** It keeps at most twice as many, at about 70 bytes each. */
  private final int least;

  private volatile Generations kept = new Generations(new ConcurrentHashMap<>(), Map.of());

  private Graves(int least) {
    this.least = least;
  }

  static void add(Address address, Carrier end, boolean ofEntity) {
    (ofEntity ? OF_ENTITIES : OF_ACTORS)
        .put(
            address.key(), new Gone.End(end.causelineRecord(), end.causelineTick(), address.uid()));
  }

  /** Null if no actor has ended there. */
  static @Nullable Gone find(Address address) {
    long key = address.key();
    Gone.End last = OF_ACTORS.get(key);
    last = last == null ? OF_ENTITIES.get(key) : last;
    return last != null && (address.uid() == 0 || address.uid() == last.uid()) ? last : null;
  }

  private void put(long key, Gone.End end) {
    Generations now = kept;
    now.newer.put(key, end);
    if (now.newer.size() >= least) {
      age();
    }
  }

  private synchronized void age() {
    if (kept.newer.size() >= least) {
      kept = new Generations(new ConcurrentHashMap<>(), kept.newer);
    }
  }

  private Gone.@Nullable End get(long key) {
    Generations now = kept;
    Gone.End end = now.newer.get(key);
    return end == null ? now.older.get(key) : end;
  }
}
