package io.causeline.verifier;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.PriorityQueue;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Decides happened-before and causes exactly. For one thread.
 *
 * <p>Happened-before grows the first event's future and the second's past in turn. Each is a set of
 * lanes with one event each, since a lane is in order. They are related if the two meet in a lane,
 * and unrelated if either runs out between the events' times.
 *
 * <p>Most searches end within a few turns, along messages. The others go on in order of time, the
 * future forwards and the past backwards, and are over when the two have passed each other. Both
 * grow exponentially, so each then covers a small part of what it would between the events' times.
 *
 * <p>A search through a backlog can still reach millions of lanes, and such searches come in
 * clusters. So those that outgrow their thread's part of the heap go on one at a time.
 */
final class Order {
  static final IntPredicate ANY_LANE = lane -> true;

  /** Of the heap, for all threads' searches together, beside the one that is large. */
  private static final double HEAP_SHARE = 0.08;

  /** For a lane or a stretch, in a table that has just grown. */
  private static final int BYTES_PER_ENTRY = 32;

  private static final int TURNS_ALONG_MESSAGES = 256;

  private static final long ENTRIES_PER_THREAD =
      (long) (HEAP_SHARE * Runtime.getRuntime().maxMemory())
          / BYTES_PER_ENTRY
          / Runtime.getRuntime().availableProcessors();
  private static final Object ONE_LARGE_SEARCH = new Object();

  private final Run run;
  private final Horizons horizons;
  private final long entriesOfItsOwn;
  private final int turnsAlongMessages;
  private final Future future = new Future();
  private final Past past = new Past();
  private IntPredicate passable = ANY_LANE;
  private long earliest;
  private long latest;
  private boolean met;
  private long stepsLeft = Long.MAX_VALUE;

  /** A search used up the steps that {@link #allow} gave. */
  static final class OutOfSteps extends RuntimeException {
    private static final long serialVersionUID = 1;

    OutOfSteps() {
      super(null, null, false, false);
    }
  }

  Order(Run run, Horizons horizons) {
    this(run, horizons, ENTRIES_PER_THREAD, TURNS_ALONG_MESSAGES);
  }

  Order(Run run, Horizons horizons, long entriesOfItsOwn, int turnsAlongMessages) {
    this.turnsAlongMessages = turnsAlongMessages;
    this.entriesOfItsOwn = entriesOfItsOwn;
    this.run = run;
    this.horizons = horizons;
  }

  /**
   * Limits the searches from now on to so many steps in all. Returns what was left of the last
   * limit.
   */
  long allow(long steps) {
    long left = stepsLeft;
    stepsLeft = steps;
    return left;
  }

  boolean before(int first, int second) {
    return before(first, second, ANY_LANE);
  }

  /** Whether a path through {@code lanes}, which must admit both events' own, joins them. */
  boolean before(int first, int second, IntPredicate lanes) {
    earliest = run.time(first);
    latest = run.time(second);
    if (earliest > latest) {
      return false;
    }
    if (run.lane(first) == run.lane(second)) {
      return first < second;
    }
    passable = lanes;
    met = false;
    future.accept(first);
    past.accept(second);
    if (!finishWithin(entriesOfItsOwn)) {
      synchronized (ONE_LARGE_SEARCH) {
        finishWithin(Long.MAX_VALUE);
      }
    }
    return met;
  }

  /** Ends the search and frees its memory, unless it first needs more entries than these. */
  private boolean finishWithin(long entries) {
    while (future.grow() && past.grow() && !met && !havePassedEachOther()) {
      if (--stepsLeft < 0) {
        future.reset();
        past.reset();
        throw new OutOfSteps();
      }
      if (future.entries() + past.entries() > entries) {
        return false;
      }
    }
    future.reset();
    past.reset();
    return true;
  }

  /**
   * The future is whole up to its next time, and the past from its own on. Once those overlap, the
   * first event of any path at or after the future's next time is in both, and they would have met.
   */
  private boolean havePassedEachOther() {
    Stretch forwards = future.byTime.peek();
    Stretch backwards = past.byTime.peek();
    return forwards != null && backwards != null && forwards.rank > -backwards.rank;
  }

  boolean causes(int cause, int effect, IntPredicate lanes) {
    var pending = IntArrayList.of(effect);
    var seen = new IntOpenHashSet();
    IntConsumer visit =
        event -> {
          if (run.time(event) >= run.time(cause)
              && lanes.test(run.lane(event))
              && seen.add(event)) {
            pending.push(event);
          }
        };
    while (!pending.isEmpty() && !seen.contains(cause)) {
      run.forEachCause(pending.popInt(), visit);
    }
    return seen.contains(cause);
  }

  /** The lower its rank, the sooner it is scanned. */
  private record Stretch(long rank, int from, int limit) implements Comparable<Stretch> {
    @Override
    public int compareTo(Stretch other) {
      return Long.compare(rank, other.rank);
    }
  }

  /** Stretches of lanes that are still to be scanned, first in, first out. */
  private static final class Stretches {
    private static final int SMALL = 256;

    private final LongArrayList items = new LongArrayList();
    private int head;

    void add(int from, int limit) {
      items.add(Pairs.pack(from, limit));
    }

    boolean isEmpty() {
      return head == items.size();
    }

    int size() {
      return items.size() - head;
    }

    long take() {
      if (head > SMALL && head > size()) {
        items.removeElements(0, head);
        head = 0;
      }
      return items.getLong(head++);
    }

    void clear() {
      items.clear();
      items.trim(SMALL);
      head = 0;
    }
  }

  /** One side of a search. At first it follows messages before an actor's other steps. */
  private abstract class Side implements IntConsumer {
    private static final int SMALL = 24;
    private static final int MESSAGES_IN_A_ROW = 16;

    final Stretches byMessage = new Stretches();
    final Stretches byActor = new Stretches();

    /** It takes all stretches over after the first turns, and is empty until then. */
    PriorityQueue<Stretch> byTime = new PriorityQueue<>();

    Int2IntOpenHashMap reached = new Int2IntOpenHashMap(SMALL);
    private int turn;

    void reset() {
      if (reached.size() > SMALL) {
        reached = new Int2IntOpenHashMap(SMALL);
      }
      if (turn > turnsAlongMessages) {
        byTime = new PriorityQueue<>();
      }
      reached.clear();
      byMessage.clear();
      byActor.clear();
      turn = 0;
    }

    long entries() {
      return (long) reached.size() + byMessage.size() + byActor.size() + byTime.size();
    }

    boolean grow() {
      return ++turn > turnsAlongMessages ? growByTime() : growAlongMessages();
    }

    private boolean growByTime() {
      rank(byMessage);
      rank(byActor);
      Stretch next = byTime.poll();
      if (next == null) {
        return false;
      }
      scanStep(next.from, next.limit);
      rank(byMessage);
      rank(byActor);
      return true;
    }

    private void rank(Stretches some) {
      while (!some.isEmpty()) {
        long stretch = some.take();
        int from = Pairs.left(stretch);
        byTime.add(new Stretch(rankOf(run.time(from)), from, (int) stretch));
      }
    }

    private boolean growAlongMessages() {
      boolean actorsTurn = turn % MESSAGES_IN_A_ROW == 0 && !byActor.isEmpty();
      Stretches next = actorsTurn || byMessage.isEmpty() ? byActor : byMessage;
      if (next.isEmpty()) {
        return false;
      }
      long stretch = next.take();
      scanStep(Pairs.left(stretch), (int) stretch);
      return true;
    }

    abstract long rankOf(long micros);

    abstract void scanStep(int from, int limit);
  }

  private final class Future extends Side {
    @Override
    public void accept(int event) {
      int lane = run.lane(event);
      if (run.time(event) > latest || !passable.test(lane)) {
        return;
      }
      met |= past.reached.getOrDefault(lane, Run.NONE) >= event;
      int limit = reached.getOrDefault(lane, run.laneEnd(lane));
      if (event < limit) {
        reached.put(lane, event);
        byMessage.add(event, limit);
      }
    }

    @Override
    long rankOf(long micros) {
      return micros;
    }

    @Override
    void scanStep(int from, int limit) {
      for (int event = from; event < limit && run.time(event) <= latest; event++) {
        if (event > from && run.opens(event)) {
          byActor.add(event, limit);
          return;
        }
        run.forEachSuccessor(event, this);
      }
    }
  }

  private final class Past extends Side {
    @Override
    public void accept(int event) {
      int lane = run.lane(event);
      if (run.time(event) < earliest || !passable.test(lane)) {
        return;
      }
      met |= future.reached.getOrDefault(lane, Integer.MAX_VALUE) <= event;
      int lowest = reached.getOrDefault(lane, run.laneFirst[lane] - 1) + 1;
      if (event >= lowest) {
        reached.put(lane, event);
        byMessage.add(event, lowest);
      }
    }

    @Override
    long rankOf(long micros) {
      return -micros;
    }

    @Override
    void scanStep(int from, int lowest) {
      for (int event = from; event >= lowest && run.time(event) >= earliest; event--) {
        if (horizons.isOutOfNews(event, earliest)) {
          return;
        }
        if (run.opens(event)) {
          run.forEachPredecessor(event, this);
          if (event > lowest) {
            byActor.add(event - 1, lowest);
          }
          return;
        }
      }
    }
  }
}
