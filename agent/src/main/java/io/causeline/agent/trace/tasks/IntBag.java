package io.causeline.agent.trace.tasks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A multiset in four bytes a value, where a hash table would take over ten. It is quickest if
 * values leave in about the order in which they came.
 */
final class IntBag {
  private static final int RUN_MAX = 4096;

  /** Oldest first. Each is sorted. */
  private List<Run> closed = new ArrayList<>();

  private Run open = new Run(new int[0]);

  /** Values that came at about the same time. */
  private static final class Run {
    final BitSet taken = new BitSet();
    int[] values;
    int length;
    int left;

    Run(int[] values) {
      this.values = values;
      length = values.length;
      left = length;
    }

    IntStream remaining() {
      return IntStream.range(0, length).filter(at -> !taken.get(at)).map(at -> values[at]);
    }

    int scanFor(int value) {
      for (int at = taken.nextClearBit(0); at < length; at++) {
        if (values[at] == value && !taken.get(at)) {
          return at;
        }
      }
      return -1;
    }

    int searchFor(int value) {
      int found = Arrays.binarySearch(values, value);
      if (found < 0) {
        return -1;
      }
      // Equal values are taken from the one that the search finds, to either side.
      int at = taken.nextClearBit(found);
      at = at < length && values[at] == value ? at : taken.previousClearBit(found);
      return at >= 0 && values[at] == value ? at : -1;
    }

    void take(int at) {
      taken.set(at);
      left--;
    }
  }

  /** Returns true once in some thousand values, when the bag may have grown. */
  synchronized boolean add(int value) {
    boolean full = open.length == RUN_MAX;
    if (full) {
      close();
    }
    if (open.length == open.values.length) {
      open.values = Arrays.copyOf(open.values, Math.max(4, 2 * open.length));
    }
    open.values[open.length++] = value;
    open.left++;
    return full;
  }

  synchronized boolean contains(int value) {
    return open.scanFor(value) >= 0 || closed.stream().anyMatch(run -> run.searchFor(value) >= 0);
  }

  /** Removes one such value. False if there is none. */
  synchronized boolean remove(int value) {
    for (int index = 0; index < closed.size(); index++) {
      Run run = closed.get(index);
      int at = run.searchFor(value);
      if (at >= 0) {
        run.take(at);
        if (run.left == 0) {
          closed.remove(index);
        }
        return true;
      }
    }
    int at = open.scanFor(value);
    if (at >= 0) {
      open.take(at);
    }
    if (open.left == 0) {
      open.taken.clear();
      open.length = 0;
    }
    return at >= 0;
  }

  /** Forgets the oldest values, but keeps at least so many. */
  synchronized void trimTo(long size) {
    long spare = closed.stream().mapToLong(run -> run.left).sum() - size;
    while (!closed.isEmpty() && closed.get(0).left <= spare) {
      spare -= closed.remove(0).left;
    }
  }

  /** Neighbours that fit in one run are joined, so that a few old values pin little memory. */
  private void close() {
    closed.add(new Run(open.remaining().sorted().toArray()));
    open = new Run(new int[0]);
    List<Run> joined = new ArrayList<>();
    for (Run run : closed) {
      int last = joined.size() - 1;
      if (last >= 0 && joined.get(last).left + run.left <= RUN_MAX) {
        IntStream both = IntStream.concat(joined.get(last).remaining(), run.remaining());
        joined.set(last, new Run(both.sorted().toArray()));
      } else {
        joined.add(run);
      }
    }
    closed = joined;
  }
}
