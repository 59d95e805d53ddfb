package io.causeline.monitor.log;

import io.causeline.wire.BatchHeader;
import org.jspecify.annotations.Nullable;

/**
 * Which of one node's batches this monitor holds, and where. They may come in any order and more
 * than once. One thread adds, and any may read.
 *
 * <p>Every number below {@link #next} is <em>settled</em>: it is held, or was given up. Only
 * settled batches are checked, so a batch that is merely late never counts as a loss.
 */
public final class NodeLog {
  /** Numbers further apart than this are not kept together: about an hour of batches. */
  private static final int SPAN_MAX = 1 << 16;

  private static final int LONGS_PER_BATCH = 3;

  private final int node;

  /** A ring by batch number of place, watermark, and length with the epoch flag. */
  private long[] ring = new long[16 * LONGS_PER_BATCH];

  private long first;
  private long end;
  private volatile long next;
  private volatile long watermark;
  private volatile long lastBatch = -1;

  /** A batch that is held. */
  public record Entry(long number, long watermark, boolean startsEpoch, long place, int length) {}

  NodeLog(int node) {
    this.node = node;
  }

  public int node() {
    return node;
  }

  /** The first number that is not settled. */
  public long next() {
    return next;
  }

  /** The watermark of the latest settled batch; 0 if there is none. */
  public long watermark() {
    return watermark;
  }

  /** Whether the node has said that it exits, and all its batches are settled. */
  public boolean finished() {
    return lastBatch >= 0 && lastBatch < next;
  }

  /** The first batch that is held from this number on, settled or not. */
  public synchronized @Nullable Entry from(long number) {
    for (long at = Math.max(number, first); at < end; at++) {
      int slot = slot(at);
      if (ring[slot] != 0) {
        long lengthAndFlag = ring[slot + 2];
        return new Entry(
            at, ring[slot + 1], (lengthAndFlag & 1) != 0, ring[slot], (int) (lengthAndFlag >> 1));
      }
    }
    return null;
  }

  /** Stops waiting for the batches before this one. */
  public synchronized void giveUpBefore(long number) {
    long at = Math.max(next, number);
    while (holds(at)) {
      at++;
    }
    if (holds(at - 1)) {
      watermark = Math.max(watermark, ring[slot(at - 1) + 1]);
    }
    next = at;
  }

  /** Whether a batch that was held has since been trimmed from the log. */
  public synchronized boolean expired(long number) {
    return number < first;
  }

  /** Makes a batch missing again, so that it is fetched again. */
  synchronized void forget(Entry entry) {
    if (holds(entry.number()) && ring[slot(entry.number())] == entry.place()) {
      ring[slot(entry.number())] = 0;
      next = Math.min(next, entry.number());
      watermark = Math.min(watermark, entry.watermark());
    }
  }

  synchronized boolean wants(long number) {
    return number >= next && !holds(number);
  }

  synchronized void add(BatchHeader header, long place, int length) {
    long number = header.number();
    if (number - first >= SPAN_MAX) {
      dropBefore(number - SPAN_MAX / 2);
      giveUpBefore(first);
    }
    while (number - first >= ring.length / LONGS_PER_BATCH) {
      grow();
    }
    int slot = slot(number);
    ring[slot] = place;
    ring[slot + 1] = header.watermark();
    ring[slot + 2] = (long) length << 1 | (header.startsEpoch() ? 1 : 0);
    end = Math.max(end, number + 1);
    if (header.last()) {
      lastBatch = number;
    }
    giveUpBefore(next);
  }

  /** Forgets the oldest batches, as far as they lie before a place. Says whether any are left. */
  synchronized boolean expireBefore(long place) {
    long keep = first;
    while (keep < Math.min(next, end) && ring[slot(keep)] < place) {
      keep++;
    }
    dropBefore(keep);
    return first < end;
  }

  private void dropBefore(long number) {
    for (long at = first; at < Math.min(number, end); at++) {
      ring[slot(at)] = 0;
    }
    first = number;
    end = Math.max(end, first);
  }

  private boolean holds(long number) {
    return number >= first && number < end && ring[slot(number)] != 0;
  }

  private void grow() {
    long[] old = ring;
    ring = new long[old.length * 2];
    for (long at = first; at < end; at++) {
      System.arraycopy(old, slot(at, old), ring, slot(at), LONGS_PER_BATCH);
    }
  }

  private int slot(long number) {
    return slot(number, ring);
  }

  private static int slot(long number, long[] in) {
    return (int) (number & (in.length / LONGS_PER_BATCH - 1)) * LONGS_PER_BATCH;
  }
}
