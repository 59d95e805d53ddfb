package io.causeline.monitor.peer;

import io.causeline.engine.host.Phase;
import io.causeline.wire.Slices;

/**
 * The latest ends of {@link Phase phases} on this monitor: about 15 s of them at the reference
 * load. Any thread may call it. See journal/decisions/where-the-time-goes.md.
 */
public final class PhaseLog {
  private static final int ENTRIES = 1 << 16;

  private final Phase[] phases = new Phase[ENTRIES];
  private final int[] subjects = new int[ENTRIES];
  private final long[] times = new long[ENTRIES];
  private final long[] endedAtNanos = new long[ENTRIES];
  private long count;

  /** The phase has ended just now, for the whole slice. */
  public void noteSlice(Phase phase, long slice) {
    noteSlice(phase, 0, slice);
  }

  public void noteSlice(Phase phase, int node, long slice) {
    note(phase, node, Slices.lastMicro(slice));
  }

  /**
   * The phase has ended just now, for all through this cluster time.
   *
   * @param subject a node or a partition, or 0 if the phase has neither
   */
  public void note(Phase phase, int subject, long time) {
    long now = System.nanoTime();
    synchronized (this) {
      int at = (int) (count++ % ENTRIES);
      phases[at] = phase;
      subjects[at] = subject;
      times[at] = time;
      endedAtNanos[at] = now;
    }
  }

  /**
   * Writes a line for each entry from this number on, with its end in cluster time. A last line has
   * the next entry's number, and how many of those asked for had been overwritten.
   */
  public void write(long from, long clusterNow, StringBuilder out) {
    long nanos = System.nanoTime();
    long end;
    synchronized (this) {
      end = count;
    }
    long lost = Math.max(from, end - ENTRIES) - from;
    for (long number = from + lost; number < end; number++) {
      lost += writeEntry(number, clusterNow, nanos, out) ? 0 : 1;
    }
    out.append("next ").append(end).append(' ').append(lost).append('\n');
  }

  private synchronized boolean writeEntry(long number, long now, long nanos, StringBuilder out) {
    if (count - number > ENTRIES) {
      return false;
    }
    int at = (int) (number % ENTRIES);
    out.append(phases[at]).append(' ').append(subjects[at]).append(' ').append(times[at]);
    out.append(' ').append(now + (endedAtNanos[at] - nanos) / 1_000).append('\n');
    return true;
  }
}
