package io.causeline.monitor.runaway;

import io.causeline.engine.host.Timing;
import io.causeline.engine.host.WorkGuard;
import io.causeline.engine.host.WorkGuard.Kind;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one thread works on, and what that has taken. The thread writes it for each key, so that
 * costs a few plain stores. All measuring is left to the {@link Lookout}'s thread.
 */
final class WatchedHand implements WorkGuard.Hand {
  private static final Logger LOG = LoggerFactory.getLogger(WatchedHand.class);

  /** Processor time, so that a pause, a busy machine or a slow disk counts for nothing. */
  private static final long SLOW_CPU_MICROS = Timing.RETRY;

  /** Several times as much as the budgets allow. */
  private static final long STALLED_CPU_MICROS = 2 * Timing.PROMISE;

  /** The budgets allow one piece of work nearly this share of the heap. */
  private static final double RUNAWAY_SHARE_OF_HEAP = 0.3;

  private static final double RUNAWAY_SHARE_OF_FREE = 0.4;

  final Thread thread = Thread.currentThread();
  private final Runaways runaways;

  /** Rises when work begins and when it ends, so it is odd while there is any. */
  private final AtomicLong serial = new AtomicLong();

  private Kind kind = Kind.SLICE;
  private long subject;
  private long slice;

  // Only the lookout's thread uses these two.
  private @Nullable Sighting seen;
  private long allocated;

  /** A piece of work, with the gauges' readings from about its start. */
  private static final class Sighting {
    final long serial;
    final Work work;
    final long allocatedBytes;
    final long cpuMicros;
    long mostFreeBytes;
    boolean fillsHeap;
    boolean isSlow;
    boolean hasStalled;

    Sighting(long serial, Work work, long allocatedBytes, long cpuMicros) {
      this.serial = serial;
      this.work = work;
      this.allocatedBytes = allocatedBytes;
      this.cpuMicros = cpuMicros;
    }
  }

  WatchedHand(Runaways runaways) {
    this.runaways = runaways;
  }

  @Override
  public void begin(Kind kind, long subject, long slice) {
    VarHandle.storeStoreFence();
    this.kind = kind;
    this.subject = subject;
    this.slice = slice;
    serial.setRelease(serial.getPlain() + 1);
  }

  @Override
  public void end(boolean failed) {
    serial.setRelease(serial.getPlain() + 1);
    if (failed) {
      runaways.failed(new Work(kind, subject, slice), 1);
    }
  }

  boolean isBusy() {
    return seen != null;
  }

  /** The work from which the thread is not expected to return, if any. */
  @Nullable Work stalledOn() {
    return seen != null && seen.hasStalled ? seen.work : null;
  }

  /** Warns of the work at hand if it runs away, and takes that back once it has ended. */
  void look(Gauges gauges, long freeBefore, long free) {
    long now = serial.get();
    long allocatedBefore = allocated;
    allocated = gauges.allocatedBytes().applyAsLong(thread);
    if (seen != null && seen.serial != now) {
      if (seen.fillsHeap) {
        runaways.takeBack(seen.work);
      }
      if (seen.isSlow) {
        runaways.setSlow(seen.work, false);
      }
      seen = null;
    }
    if (now % 2 == 0) {
      return;
    }
    var work = new Work(kind, subject, slice);

    long cpu = gauges.cpuMicros().applyAsLong(thread);

    VarHandle.acquireFence();
    if (serial.get() == now) {
      // Work can take a fifth of a small heap before it is first seen.
      seen = seen != null ? seen : new Sighting(now, work, allocatedBefore, cpu);
      seen.mostFreeBytes = Math.max(seen.mostFreeBytes, freeBefore);
      judge(seen, allocated - seen.allocatedBytes, cpu - seen.cpuMicros, free, gauges);
    }
  }

  private void judge(Sighting it, long allocated, long cpu, long free, Gauges gauges) {
    long heap = gauges.heapBytes();

    long taken = Math.min(allocated, it.mostFreeBytes - free);
    if (!it.fillsHeap
        && taken > gauges.reservedBytes().applyAsLong(it.work.kind())
        && taken
            >= Math.max(it.mostFreeBytes * RUNAWAY_SHARE_OF_FREE, heap * RUNAWAY_SHARE_OF_HEAP)) {
      it.fillsHeap = true;
      runaways.warnOf(it.work);
    } else if (it.fillsHeap && taken < it.mostFreeBytes * RUNAWAY_SHARE_OF_FREE / 2) {
      // It was garbage.
      it.fillsHeap = false;
      runaways.takeBack(it.work);
    }
    // A story may take long, and holds up no checking.
    long stall = it.work.isForStory() ? 0 : cpu;
    if (!it.isSlow && stall >= SLOW_CPU_MICROS && it.work.isHandedOn()) {
      it.isSlow = true;
      runaways.setSlow(it.work, true);
    }
    if (!it.hasStalled && stall >= STALLED_CPU_MICROS) {
      it.hasStalled = true;
      runaways.failed(it.work, Runaways.STOPS_MAX);
      LOG.error("{} has stalled this monitor, and is given up", it.work);
    }
  }
}
