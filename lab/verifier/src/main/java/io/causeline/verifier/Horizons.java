package io.causeline.verifier;

import java.util.function.IntConsumer;

/**
 * Knows how recent a lane's news is: the latest time at which anything that it has received so far
 * was sent. An actor that works through a backlog takes many steps whose messages were all sent
 * before a given event. None of them can come after that event, so a search skips them at once.
 */
final class Horizons {
  private static final int BLOCK_BITS = 6;
  private static final long NOTHING = Long.MIN_VALUE;

  private final Run run;

  /** For each whole block of events, the horizon of its last event's lane at that event. */
  private final long[] atBlockEnd;

  /** The run's times must be final. */
  Horizons(Run run) {
    this.run = run;
    atBlockEnd = new long[run.size >>> BLOCK_BITS];
    Ranges.forEach(
        run.size,
        (from, to) -> {
          for (int block = from >>> BLOCK_BITS; block < to >>> BLOCK_BITS; block++) {
            atBlockEnd[block] = horizonWithin(block);
          }
        });
    for (int block = 1; block < atBlockEnd.length; block++) {
      if (run.lane(lastOf(block - 1)) == run.lane(lastOf(block))) {
        atBlockEnd[block] = Math.max(atBlockEnd[block], atBlockEnd[block - 1]);
      }
    }
  }

  /** The lane's first event with a direct predecessor at or after a time, or the lane's end. */
  int firstToHear(int lane, long micros) {
    int first = run.laneFirst[lane];
    int end = run.laneEnd(lane);
    int block =
        Ranges.first(first >>> BLOCK_BITS, end >>> BLOCK_BITS, each -> atBlockEnd[each] >= micros);
    var horizon = new Horizon();
    for (int event = Math.max(first, block << BLOCK_BITS); event < end; event++) {
      if (run.time(event) >= micros && horizon.after(event) >= micros) {
        return event;
      }
    }
    return end;
  }

  /**
   * True only if neither this event nor an earlier one of its lane has a direct predecessor at or
   * after the time. It knows that for one event in each block, which is enough to end a long scan.
   */
  boolean isOutOfNews(int event, long micros) {
    return event == lastOf(event >>> BLOCK_BITS) && atBlockEnd[event >>> BLOCK_BITS] < micros;
  }

  private long horizonWithin(int block) {
    int last = lastOf(block);
    var horizon = new Horizon();
    for (int event = Math.max(block << BLOCK_BITS, run.laneFirst[run.lane(last)]);
        event < last;
        event++) {
      horizon.after(event);
    }
    return horizon.after(last);
  }

  private static int lastOf(int block) {
    return ((block + 1) << BLOCK_BITS) - 1;
  }

  /** The latest time among the direct predecessors of the events that it was shown. */
  private final class Horizon implements IntConsumer {
    private long latest = NOTHING;

    long after(int event) {
      run.forEachPredecessor(event, this);
      return latest;
    }

    @Override
    public void accept(int predecessor) {
      latest = Math.max(latest, run.time(predecessor));
    }
  }
}
