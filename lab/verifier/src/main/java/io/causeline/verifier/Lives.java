package io.causeline.verifier;

import io.causeline.truth.EventKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Finds actors by id, and completes the run's order with the hand-overs between incarnations. */
final class Lives {
  private static final int COVERED_LOOKED_PAST = 32;

  private final Run run;
  private final KeyIndex starts;
  private final Map<Integer, Long> lastEventTimes = new ConcurrentHashMap<>();

  Lives(Run run) {
    this.run = run;
    List<LongArrayList> entries = Ranges.map(run.laneOwner.length, this::startEntries);
    alignTimes();
    starts = new KeyIndex(run, entries);
    run.handOvers = Pairs.sorted(Ranges.map(starts.size(), this::findHandOvers));
    var reversed = new LongArrayList();
    var late = new IntArrayList();
    for (long pair : run.handOvers.packed()) {
      run.traits[Pairs.left(pair)] |= Run.HAND_OVER;
      run.traits[(int) pair] |= Run.HAND_OVER;
      reversed.add(Pairs.pack((int) pair, Pairs.left(pair)));
      late.add(Pairs.left(pair));
    }
    run.takeOvers = Pairs.sorted(List.of(reversed));
    pushTimesForward(late);
  }

  /**
   * The lanes of all incarnations, of any kind, that have this id, in the order of their starts.
   */
  IntArrayList withId(Object id) {
    var lives = new IntArrayList(2);
    KeyIndex.Slice slice = starts.slice(KeyIndex.hash(0, id));
    for (int i = slice.from(); i < slice.to(); i++) {
      int life = run.lane(starts.event(i));
      if (run.actorId(life).equals(id)) {
        lives.add(life);
      }
    }
    return lives;
  }

  /** An incarnation that never stops lives for as long as its node does anything. */
  long livesUntil(int life) {
    int last = run.laneEnd(life) - 1;
    return run.kind(last) == EventKind.STOP
        ? run.time(last)
        : lastEventTimes.computeIfAbsent(
            run.node(last),
            node ->
                IntStream.range(run.nodeFirst[node], run.nodeFirst[node + 1])
                    .mapToLong(run::time)
                    .max()
                    .orElseThrow());
  }

  private LongArrayList startEntries(int fromLane, int toLane) {
    var entries = new LongArrayList();
    for (int lane = fromLane; lane < toLane; lane++) {
      if (run.kind(run.laneFirst[lane]) == EventKind.START) {
        entries.add(KeyIndex.entry(KeyIndex.hash(0, run.actorId(lane)), run.laneFirst[lane]));
      }
    }
    return entries;
  }

  /** Incarnations that overlap by more than the clocks' error stay unordered. */
  private LongArrayList findHandOvers(int from, int to) {
    var edges = new LongArrayList();
    for (int i = from; i < to; i++) {
      int start = starts.event(i);
      int life = run.lane(start);
      long coveredThrough = Long.MIN_VALUE;
      int covered = 0;
      for (int j = i - 1; j >= 0 && run.actorKind(life).entity() && starts.sameHash(i, j); j--) {
        int earlier = run.lane(starts.event(j));
        int last = run.laneEnd(earlier) - 1;
        if (!run.sameActor(life, earlier)) {
          continue;
        }
        if (livesUntil(earlier) < coveredThrough) {
          // An incarnation that began still earlier may have outlived this one, in a split brain.
          if (++covered > COVERED_LOOKED_PAST) {
            break;
          }
        } else if (livesUntil(earlier) <= run.time(start) + 2 * run.clockErrorMicros) {
          edges.add(Pairs.pack(last, start));
          coveredThrough = Math.max(coveredThrough, run.time(starts.event(j)));
        }
      }
    }
    return edges;
  }

  /**
   * Across machines a receive can be timed before its send. Moving it, and what follows it, up to
   * the send's time lets searches stop at a time without missing a path.
   */
  private void alignTimes() {
    if (run.hasAtomicTimes()) {
      Ranges.forEach(run.size, this::alignTimes);
    } else {
      alignTimes(0, run.size);
    }
  }

  /**
   * Whoever moves an event also moves what follows it, so the order of the work changes nothing.
   */
  private void alignTimes(int from, int to) {
    var late = new IntArrayList();
    for (int event = from; event < to; event++) {
      int cause = run.opens(event) ? run.link[event] : Run.NONE;
      if (cause != Run.NONE && run.time(cause) > run.time(event)) {
        late.add(cause);
        pushTimesForward(late);
      }
    }
  }

  private void pushTimesForward(IntArrayList pending) {
    while (!pending.isEmpty()) {
      int event = pending.popInt();
      IntConsumer raise =
          later -> {
            if (run.raiseTime(later, run.time(event))) {
              pending.push(later);
            }
          };
      run.forEachSuccessor(event, raise);
      if (event + 1 < run.laneEnd(run.lane(event))) {
        raise.accept(event + 1);
      }
    }
  }
}
