package io.causeline.recorder.ring;

import io.causeline.recorder.base.Direct;
import io.causeline.recorder.base.Memory;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.jit.Stable;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import java.util.function.LongSupplier;

/**
 * Cluster time in microseconds, for any thread of either process: the machine's monotonic clock
 * plus the offset that the sender's {@link MeasuredClock} has measured.
 */
public final class SharedClock {
  private static final int OFFSET_NANOS = Segment.CLOCK;
  private static final int FLOOR = Segment.CLOCK + 1;
  private static final int RECENT = Segment.CLOCK + 2;
  private static final int PUSH_TAKEN = Segment.CLOCK + 3;

  /** Application threads write it, so it has a cache line of its own. */
  private static final int PUSH = Segment.CLOCK + 8;

  @Stable private final Memory memory;
  @Stable private final long address;
  @Stable private final LongSupplier localNanos;

  SharedClock(Memory memory, LongSupplier localNanos) {
    this.memory = memory;
    address = memory.address(PUSH + 1);
    this.localNanos = localNanos;
  }

  @ForceInline
  public long now() {
    // The offset is read before the floor, and written after it.
    long offset = Direct.getVolatile(memory, address, OFFSET_NANOS);
    return Math.max(
        (localNanos.getAsLong() + offset) / 1000, Direct.getVolatile(memory, address, FLOOR));
  }

  /** The time for a record. How far an earlier event's clock pushes it ahead is noted as error. */
  @ForceInline
  public long notBefore(long earlier) {
    long now = now();
    return earlier <= now ? now : pushedTo(earlier, now);
  }

  @DontInline
  private long pushedTo(long earlier, long now) {
    long known;
    do {
      known = memory.getVolatile(PUSH);
    } while (earlier - now > known && !memory.compareAndSet(PUSH, known, earlier - now));
    return earlier;
  }

  /** The furthest that a record was pushed ahead since the last call. */
  public long takePush() {
    long push;
    do {
      push = memory.getVolatile(PUSH);
      memory.setVolatile(PUSH_TAKEN, push);
    } while (push != 0 && !memory.compareAndSet(PUSH, push, 0));
    return push;
  }

  /** The same, with what a sender that was then killed may have taken and not stated. */
  public long recentPush() {
    return Math.max(memory.getVolatile(PUSH), memory.getVolatile(PUSH_TAKEN));
  }

  /** A recent time, which costs no reading of the clock. */
  public long notEarlierThan() {
    return Direct.getVolatile(memory, address, RECENT);
  }

  public void set(long offsetNanos, long floor) {
    memory.setVolatile(FLOOR, floor);
    memory.setVolatile(OFFSET_NANOS, offsetNanos);
  }

  public void setRecent(long time) {
    memory.setVolatile(RECENT, time);
  }
}
