package io.causeline.engine.owner;

import io.causeline.engine.host.Owners;
import io.causeline.engine.host.Rescued;
import io.causeline.engine.host.Situation;
import io.causeline.wire.Slices;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Where the monitors' logs begin, as far as they have refused a slice for that reason. A pass asks
 * the slice's other holders then, and any monitor that has rescued it. It goes on without the slice
 * only once all have dropped it.
 */
final class LogStarts {
  private static final int HOLDERS = 3;

  /** A skip passes up to this part of the log beyond what has gone. */
  private static final int PART_PASSED_AHEAD = 16;

  private final Map<String, Long> firstKept = new HashMap<>();

  private final Supplier<List<Rescued>> rescued;

  LogStarts(Supplier<List<Rescued>> rescued) {
    this.rescued = rescued;
  }

  void told(String monitor, long slice) {
    firstKept.put(monitor, slice);
  }

  /** The monitor to ask for a slice. */
  String keeperOf(long slice, Owners owners) {
    String owner = owners.ofSlice(slice);
    return startOf(owner) <= slice
        ? owner
        : holders(slice, owners).filter(it -> startOf(it) <= slice).findFirst().orElse(owner);
  }

  /** The same, where one monitor would be the best to ask if it still had the slice. */
  String keeperOf(long slice, String best, Owners owners) {
    return startOf(best) <= slice || isGone(slice, owners) ? best : keeperOf(slice, owners);
  }

  /** Whether a monitor has said that it has dropped the slice, and another holder has not. */
  boolean isOnlyElsewhere(long slice, String monitor, Owners owners) {
    return !keeperOf(slice, monitor, owners).equals(monitor);
  }

  /** Whether every holder has said that it has dropped the slice. */
  boolean isGone(long slice, Owners owners) {
    return startOf(keeperOf(slice, owners)) > slice;
  }

  /**
   * Where to go on in place of a slice that {@link #isGone}. Right at its start, a log that is full
   * would overtake the pass again after each slice. A round number leaves it a stretch to check in
   * one piece, and is the same on all monitors, so that those slices are linked only once.
   */
  long sliceAfterGone(long slice, Situation situation) {
    long start = holders(slice, situation.owners()).mapToLong(this::startOf).min().orElse(slice);
    for (Rescued it : rescued.get()) {
      long first = Math.max(it.first(), startOf(it.monitor()));
      start = first > slice && first <= it.last() ? Math.min(start, first) : start;
    }
    long reach = Slices.of(situation.rosterTime()) - start;
    long grain = Long.highestOneBit(Math.max(1, reach / PART_PASSED_AHEAD));
    return (start + grain - 1) / grain * grain;
  }

  private long startOf(String monitor) {
    return firstKept.getOrDefault(monitor, 0L);
  }

  private Stream<String> holders(long slice, Owners owners) {
    return Stream.concat(
        owners.holders(slice).stream().limit(HOLDERS),
        rescued.get().stream()
            .filter(it -> it.first() <= slice && slice <= it.last())
            .map(Rescued::monitor));
  }
}
