package io.causeline.engine.loss;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The worst error of any node's clock since a given time. */
public final class ClockErrors {
  private static final int STEPS_MAX = 64;

  /** Errors fall as times rise: a smaller error that is also older can never be the worst. */
  private final LongArrayList times = new LongArrayList();

  private final LongArrayList errors = new LongArrayList();

  // The ends of those lists, which are read for every trigger.
  private long lastButOneTime = Long.MIN_VALUE;
  private long lastError;
  private long firstTime = Long.MAX_VALUE;
  private long firstError;

  /** After this time no clock falls along a path. */
  private long fallsThrough;

  /** Says that a clock may have fallen among the records up to this time. */
  public void noteFall(long latest) {
    fallsThrough = Math.max(fallsThrough, latest + skewSince(latest));
  }

  /** How far the clock can fall along a path between events from this time on. */
  public long fallSince(long time) {
    return time > fallsThrough ? 0 : skewSince(time);
  }

  /** Whether an error above a bound reaches this time, or was stated after it. */
  public boolean exceeds(long bound, long time) {
    boolean may = bound < 0;
    for (int at = 0; at < times.size() && !may; at++) {
      may = errors.getLong(at) > bound && times.getLong(at) + errors.getLong(at) >= time;
    }
    return may;
  }

  public void add(long time, long error) {
    long latest = times.isEmpty() ? time : Math.max(time, times.topLong());
    while (!errors.isEmpty() && errors.topLong() <= error) {
      errors.popLong();
      times.popLong();
    }
    times.add(latest);
    errors.add(error);
    if (times.size() > STEPS_MAX) {
      times.removeLong(0);
      errors.removeLong(1);
    }
    noteEnds();
  }

  public ClockErrors copy() {
    ClockErrors copy = new ClockErrors();
    copy.times.addAll(times);
    copy.errors.addAll(errors);
    copy.fallsThrough = fallsThrough;
    if (!times.isEmpty()) {
      copy.noteEnds();
    }
    return copy;
  }

  void write(ByteWriter out) {
    out.varint(fallsThrough).varint(times.size());
    for (int at = 0; at < times.size(); at++) {
      out.varint(times.getLong(at)).varint(errors.getLong(at));
    }
  }

  void read(ByteReader in) {
    fallsThrough = in.varint();
    for (int left = in.count(); left > 0; left--) {
      add(in.varint(), in.varint());
    }
  }

  /** How far apart the clocks of two simultaneous events since {@code time} can be. */
  public long skewSince(long time) {
    return 2 * worstSince(time);
  }

  long lastTime() {
    return times.topLong();
  }

  long worstSince(long time) {
    // Most callers ask about all time, or about the last moments.
    return time > lastButOneTime ? lastError : time <= firstTime ? firstError : find(time);
  }

  private void noteEnds() {
    lastButOneTime = times.size() < 2 ? Long.MIN_VALUE : times.getLong(times.size() - 2);
    lastError = errors.topLong();
    firstTime = times.getLong(0);
    firstError = errors.getLong(0);
  }

  private long find(long time) {
    long[] all = times.elements();
    int high = times.size() - 1;
    int low = high > 1 && all[high - 2] < time ? high - 1 : 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (all[middle] >= time) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return errors.getLong(high);
  }
}
