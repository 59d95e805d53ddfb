package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Address;
import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.wire.Stamp;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The ends of actors by their paths, for whoever finds a path free. Each end is recorded with its
 * name, so the monitors can look any of them up. The latest are also kept here, which spares them
 * that, and shows of most names that nobody has had them.
 */
final class StoppedActors {
  /** Parents share these places, which can cost a needless record. */
  private static final int PARENT_PLACES = 512;

  /** In place of the clock of an end that came before the node had met a monitor. */
  private static final long UNDATED = 1;

  private static final StoppedActors OF_ACTORS = new StoppedActors(1 << 13);

  /** Apart, or passivation would soon push all others out. */
  private static final StoppedActors OF_ENTITIES = new StoppedActors(1 << 11);

  /** Some ends, and for each parent's place the clock of the latest. */
  private record Generation(Map<Long, Gone.End> ends, AtomicLongArray latest) {
    Generation() {
      this(new ConcurrentHashMap<>(), new AtomicLongArray(PARENT_PLACES));
    }
  }

  /** Of the ends before both generations, only those clocks are left. */
  private record Kept(Generation newer, Generation older, AtomicLongArray forgotten) {
    Kept aged() {
      long[] clocks = new long[PARENT_PLACES];
      Arrays.setAll(clocks, at -> Math.max(forgotten.get(at), older.latest.get(at)));
      return new Kept(new Generation(), newer, new AtomicLongArray(clocks));
    }

    Gone.@Nullable End get(long key) {
      Gone.End end = newer.ends.get(key);
      return end == null ? older.ends.get(key) : end;
    }

    long latest(int place) {
      return Math.max(
          forgotten.get(place), Math.max(newer.latest.get(place), older.latest.get(place)));
    }
  }

  /** It keeps at most twice as many, at about 70 bytes each. */
  private final int least;

  private final AtomicReference<Kept> kept =
      new AtomicReference<>(
          new Kept(new Generation(), new Generation(), new AtomicLongArray(PARENT_PLACES)));

  private StoppedActors(int least) {
    this.least = least;
  }

  /** Call it before anybody can find the address free. The end's record may have been lost. */
  static void add(Object path, Carrier end, boolean ofEntity) {
    Address address = Address.of(path);
    long stamp = end.causelineRecord();
    // A wildcard selects only actors.
    long parent = end instanceof TracedActor ? address.parent() : 0;
    long clock =
        Stamp.isRecord(stamp)
            ? recordNames(address, WholePath.of(path), parent, stamp, end.causelineTick())
            : Math.max(UNDATED, Node.recorder().now());
    long tick = Stamp.tick(clock, Stamp.index(end.causelineTick()));
    (ofEntity ? OF_ENTITIES : OF_ACTORS)
        .put(address, new Gone.End(stamp, tick, address.uid()), clock);
  }

  /** The same for a child on another node, by the stamp of the notice that its parent has had. */
  static void addRemote(Object parentsPath, String name, long stamp, long tick) {
    Address address = Address.ofChild(parentsPath, name);
    WholePath path = WholePath.of(parentsPath).below(List.of(name));
    long clock = recordNames(address, path, address.parent(), stamp, tick);
    OF_ACTORS.put(address, new Gone.End(stamp, tick, address.uid()), clock);
  }

  private static long recordNames(
      Address address, WholePath path, long parent, long stamp, long tick) {
    return Math.max(
        recordName(address, parent, stamp, tick), path.recordEnd(stamp, tick, parent != 0));
  }

  private static long recordName(Address address, long parent, long stamp, long tick) {
    return Node.recorder()
        .gone()
        .nameFreed(
            Frames.current().context,
            stamp,
            tick,
            address.key(),
            parent,
            address.name(),
            address.uid());
  }

  /** Null if no actor has ended there. */
  static @Nullable Gone find(Address address) {
    Kept actors = OF_ACTORS.now();
    Kept entities = OF_ENTITIES.now();
    long key = address.key();
    Gone.End last = actors.get(key);
    last = last == null ? entities.get(key) : last;
    if (last != null
        && Stamp.isRecord(last.stamp())
        && (address.uid() == 0 || address.uid() == last.uid())) {
      return last;
    }
    int place = placeOf(address.parent());
    long forgotten = Math.max(actors.forgotten.get(place), entities.forgotten.get(place));
    long until = last == null ? forgotten : Math.max(actors.latest(place), entities.latest(place));
    return until == 0 ? null : new Gone.Forgotten(address, dated(until));
  }

  /** Null if no child of this parent has ended. */
  static @Nullable Gone findAll(long parent, String pattern) {
    long until = latestEnd(parent);
    return until == 0 ? null : new Gone.Fitting(parent, pattern, until);
  }

  /** No child of this parent has ended later. 0 if none has. */
  static long latestEnd(long parent) {
    int place = placeOf(parent);
    return dated(Math.max(OF_ACTORS.now().latest(place), OF_ENTITIES.now().latest(place)));
  }

  private static long dated(long clock) {
    return clock == UNDATED ? Math.max(UNDATED, Node.recorder().now()) : clock;
  }

  private static int placeOf(long parent) {
    return (int) parent & (PARENT_PLACES - 1);
  }

  private Kept now() {
    return Objects.requireNonNull(kept.get());
  }

  private void put(Address address, Gone.End end, long clock) {
    Kept now = now();
    now.newer.latest.accumulateAndGet(placeOf(address.parent()), clock, Math::max);
    now.newer.ends.put(address.key(), end);
    if (now.newer.ends.size() >= least) {
      kept.compareAndSet(now, now.aged());
    }
  }
}
