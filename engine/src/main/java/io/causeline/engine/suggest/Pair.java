package io.causeline.engine.suggest;

import java.util.BitSet;
import java.util.List;

/** How the events of one kind stand to each trigger of another, in the flows that were mined. */
final class Pair {
  final Happening trigger;
  final Happening other;
  final boolean looksBack;

  /** The flows in which some trigger has no such event in order with it. */
  final BitSet broken = new BitSet();

  int triggers;

  /** Of the triggers: with such an event on the right side by the clock, and by a path. */
  int inTime;

  int ordered;
  int caused;

  /** Those whose flow has such an event only on the wrong side. */
  int reversed;

  /**
   * Of those that only the clock puts in order: the trigger is not from outside, and the two have
   * an earlier event in common.
   */
  int forked;

  /** Summed over those that are in time: how many events apart the two are. */
  long distance;

  long longestMicros;

  Pair(Happening trigger, Happening other, boolean looksBack) {
    this.trigger = trigger;
    this.other = other;
    this.looksBack = looksBack;
  }

  /** Takes the longest time from all these flows, also from those that were not counted. */
  void measure(List<Flow> flows) {
    for (Flow flow : flows) {
      for (int at = 0; at < flow.events.size(); at++) {
        int nearest = is(flow.get(at), trigger) ? nearestInOrder(flow, at) : -1;
        if (nearest >= 0) {
          long apart = Math.abs(flow.get(at).clock() - flow.get(nearest).clock());
          longestMicros = Math.max(longestMicros, apart);
        }
      }
    }
  }

  private int nearestInOrder(Flow flow, int from) {
    int step = looksBack ? -1 : 1;
    for (int at = from + step; at >= 0 && at < flow.events.size(); at += step) {
      boolean isOrdered = (flow.get(Math.max(at, from)).after() & 1L << Math.min(at, from)) != 0;
      if (isOrdered && is(flow.get(at), other)) {
        return at;
      }
    }
    return -1;
  }

  private static boolean is(Flow.Event event, Happening what) {
    return event.what().equals(what) || event.what().ofAnybody().equals(what);
  }

  double share(int count) {
    return (double) count / triggers;
  }

  /** Whether so many are nearly all the triggers. Among a few, one or two may be exceptions. */
  boolean isNearlyAll(int count) {
    return triggers - count <= Math.max(triggers / 10, Math.min(2, triggers / 4));
  }

  double meanDistance() {
    return (double) distance / Math.max(1, inTime);
  }

  /** Those that only the clock puts in order. */
  int racing() {
    return inTime - ordered;
  }
}
