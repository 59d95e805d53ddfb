package io.causeline.monitor;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Takes the memory that a burst would need, ahead of it. In a virtual machine the first touch of a
 * gigabyte can take four seconds, and a burst has none to spare. The amount goes by the load, so a
 * quiet monitor stays small. See journal/decisions/memory-ahead-of-a-burst.md.
 */
final class BurstReserve {
  /**
   * For each message a second. A tenfold burst of 30 s has 300, and each leaves about 100 bytes.
   * The rest is for the young generation, for garbage that waits to be collected, and for the
   * shares of two monitors that die in it.
   */
  private static final long HEAP_BYTES_PER_RATE = 75_000;

  /** Under this rate even a burst finds its memory in time. */
  private static final long RATE_MIN = 20_000;

  /** Long enough that one large slice does not pass for a high rate. */
  private static final long RATE_OVER_MICROS = 5_000_000;

  private static final long STEP_BYTES = 40 << 20;

  /** The memory of this process. */
  interface Memory {
    /** Takes what goes with a heap that has grown from one size to another. */
    void take(long fromHeapBytes, long toHeapBytes);
  }

  private final long heapBytesMax;
  private final LongSupplier messages;
  private final BooleanSupplier canBeSpared;
  private final Memory memory;
  private long countedAt;
  private long counted;
  private long wanted;
  private long taken;

  /** {@code canBeSpared} says whether the machine has both memory and time for it now. */
  BurstReserve(
      long heapBytesMax,
      LongSupplier messages,
      BooleanSupplier canBeSpared,
      Memory memory,
      long now) {
    this.heapBytesMax = heapBytesMax;
    this.messages = messages;
    this.canBeSpared = canBeSpared;
    this.memory = memory;
    countedAt = now;
  }

  /** Takes one turn, and returns the microseconds until the next is due. */
  long tick(long now) {
    if (now - countedAt >= RATE_OVER_MICROS) {
      long count = messages.getAsLong();
      long rate = (count - counted) * 1_000_000 / (now - countedAt);
      counted = count;
      countedAt = now;
      wanted = rate < RATE_MIN ? 0 : Math.min(heapBytesMax, rate * HEAP_BYTES_PER_RATE);
    }
    if (taken >= wanted || !canBeSpared.getAsBoolean()) {
      return countedAt + RATE_OVER_MICROS - now;
    }
    long from = taken;
    taken = Math.min(wanted, from + STEP_BYTES);
    memory.take(from, taken);
    return 0;
  }
}
