package io.causeline.recorder.ring;

import io.causeline.recorder.base.Direct;
import io.causeline.recorder.base.Memory;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.jit.Stable;
import io.causeline.wire.LossCause;
import io.causeline.wire.Stamp;

/**
 * A node's records on their way from application threads to the sender's {@link RingReader}. A
 * thread claims a slot, then reads the clock, then fills and publishes the slot. So whoever reads
 * the time and then the tail knows that every record beyond that tail will have a clock no earlier.
 *
 * <p>A slot is one cache line, and names no object. The {@link Payload} that does not fit goes to a
 * second ring, the overflow. A position is {@code count << 24 | overflowCursor}, so that one
 * compare-and-set claims room in both.
 *
 * <pre>
 * header    lap (10 bits) | overflow words (16) | dated | reading (21) | assignment (8) | flags | kind (4)
 * tick      the clock and the cause's index
 * cause
 * step      the actor's step (47) | its first seq, low part (17)
 * previous  its first seq, high part (23) | the previous record's seq plus 2; 0 unknown, 1 none
 * payload   3 words: [a hold] [the reading's definition] [an identity] the actor's id, fields
 * </pre>
 *
 * If the record is dated, the last word of its overflow has its {@link Dates}.
 */
public final class Ring {
  /** What {@link #claim} returns when there is no room. */
  public static final long FULL = -1;

  public static final int RECORDS_MIN = 1 << 6;
  public static final int RECORDS_MAX = 1 << 22;

  // The tail and the head lie on cache lines of their own.
  public static final int TAIL = Segment.RING + 16;
  public static final int HEAD = Segment.RING + 32;
  static final int SLOTS = Segment.RING + 48;

  static final int HEADER = 0;
  static final int TICK = 1;
  static final int CAUSE = 2;
  static final int STEP = 3;
  static final int PREVIOUS = 4;
  static final int PAYLOAD = 5;
  static final int WIDTH = 8;
  static final int INLINE_WORDS = WIDTH - PAYLOAD;

  static final int KIND_MASK = 0x0F;
  static final int HELD = 0x10;
  public static final int ON_STRAND = 0x20;
  static final int ABANDONED = 0x40;
  static final int DEFINES = 0x80;
  public static final int ASSIGNMENT_SHIFT = 8;
  public static final int READING_SHIFT = 16;
  static final int DATED_SHIFT = 37;
  public static final long DATED = 1L << DATED_SHIFT;
  static final int OVERFLOW_SHIFT = 38;
  public static final int READINGS_MAX = 1 << (DATED_SHIFT - READING_SHIFT);
  static final int LAP_SHIFT = 54;
  static final int FIRST_LOW_BITS = 17;
  static final int PREVIOUS_BITS = 41;

  static final int OVERFLOW_WORDS_MAX = (1 << (LAP_SHIFT - OVERFLOW_SHIFT)) - 1;
  private static final int CURSOR_BITS = 24;
  private static final int CURSOR_MASK = (1 << CURSOR_BITS) - 1;

  @Stable public final UnfilledSlots unfilled = new UnfilledSlots();

  @Stable private final Memory memory;
  @Stable private final long address;
  @Stable private final int capacity;
  @Stable private final int overflowWords;
  @Stable public final int generation;
  @Stable private final long firstSlot;

  /** A view for one registration, whose seqs count from this slot. */
  public Ring(Segment segment, int generation, long firstSlot) {
    memory = segment.memory;
    capacity = segment.ringRecords;
    address = memory.address(Segment.RING + words(capacity));
    overflowWords = overflowWords(capacity);
    this.generation = generation;
    this.firstSlot = firstSlot;
  }

  /** The capacity is a power of two. */
  static int words(int capacity) {
    return SLOTS - Segment.RING + capacity * WIDTH + overflowWords(capacity);
  }

  static int overflowWords(int capacity) {
    return Math.max(1 << 13, 2 * capacity);
  }

  /** How many slots were claimed before this position. */
  public static long count(long position) {
    return position >>> CURSOR_BITS;
  }

  public static long after(long position, int overflow) {
    return (count(position) + 1) << CURSOR_BITS | ((position + overflow) & CURSOR_MASK);
  }

  /** A position, with its count taken from an earlier one's. */
  static long back(long position, long earlier) {
    return position - (count(earlier) << CURSOR_BITS);
  }

  /** Undoes {@link #back}. */
  static long ahead(long relative, long earlierCount) {
    return relative + (earlierCount << CURSOR_BITS);
  }

  static long overflowBetween(long head, long tail) {
    return (tail - head) & CURSOR_MASK;
  }

  /** The share of the ring, or of its overflow if that is fuller, that is in use. */
  public static double fullness(Segment segment) {
    long head = segment.memory.getVolatile(HEAD);
    long tail = segment.memory.getVolatile(TAIL);
    int capacity = segment.ringRecords;
    return Math.max(
        (double) (count(tail) - count(head)) / capacity,
        (double) overflowBetween(head, tail) / overflowWords(capacity));
  }

  static int slotAt(long count, int capacity) {
    return SLOTS + ((int) count & (capacity - 1)) * WIDTH;
  }

  /** The header's top bits, which tell this slot's record from the one that was there before. */
  static long lapOf(long count, int capacity) {
    return ((count >>> Integer.numberOfTrailingZeros(capacity)) + 1) << LAP_SHIFT;
  }

  static int overflowAt(long position, int word, int capacity) {
    return SLOTS + capacity * WIDTH + ((int) (position + word) & (overflowWords(capacity) - 1));
  }

  /** Fills a claimed slot but for its tick and header, and returns the header's part of that. */
  @ForceInline
  public long fill(long position, long first, long step, long cause, long before, Payload payload) {
    long previous = Stamp.isRecord(before) ? Stamp.seq(before) + 2 : before + 1;
    long lap = lapOf(count(position), capacity);
    long header = lap | (payload.defines ? DEFINES : 0);
    long[] words = payload.words;
    if (payload.holding != 0) {
      words[0] = lap | payload.holding;
      payload.position = position;
      header |= HELD;
    }
    long firstLow = first & ((1 << FIRST_LOW_BITS) - 1);
    long firstHigh = first >>> FIRST_LOW_BITS;
    long address = this.address;
    long at = slotAt(count(position), capacity);
    Direct.set(memory, address, at + CAUSE, cause);
    Direct.set(memory, address, at + STEP, step << FIRST_LOW_BITS | firstLow);
    Direct.set(memory, address, at + PREVIOUS, firstHigh << PREVIOUS_BITS | previous);
    Direct.set(memory, address, at + PAYLOAD, words[0]);
    Direct.set(memory, address, at + PAYLOAD + 1, words[1]);
    Direct.set(memory, address, at + PAYLOAD + 2, words[2]);
    if (payload.at > INLINE_WORDS) {
      // Most records that overflow do so by one word.
      Direct.set(memory, address, overflowAt(position, 0, capacity), words[INLINE_WORDS]);
      if (overflowOf(payload) > 1) {
        writeRestOfOverflow(position, words, overflowOf(payload));
      }
      header |= (long) overflowOf(payload) << OVERFLOW_SHIFT;
    }
    return header;
  }

  @ForceInline
  public void publish(long position, long tick, long header) {
    long address = this.address;
    long at = slotAt(count(position), capacity);
    Direct.set(memory, address, at + TICK, tick);
    Direct.setRelease(memory, address, at + HEADER, header);
  }

  /** If the stack does not suffice even for this, the next claim of any thread does it. */
  @DontInline
  public void abandonUnfilled() {
    synchronized (unfilled) {
      for (; unfilled.count > 0; unfilled.count--) {
        long slot = count(unfilled.positions[unfilled.count - 1]);
        long overflow = Math.max(0, unfilled.words[unfilled.count - 1] - INLINE_WORDS);
        long header = lapOf(slot, capacity) | overflow << OVERFLOW_SHIFT | ABANDONED;
        Direct.setRelease(memory, address, slotAt(slot, capacity) + HEADER, header);
      }
    }
  }

  public long seqOf(long position) {
    return count(position) - firstSlot;
  }

  private static int overflowOf(Payload payload) {
    return Math.max(0, payload.at - INLINE_WORDS);
  }

  @DontInline
  private void writeRestOfOverflow(long position, long[] words, int count) {
    for (int word = 1; word < count; word++) {
      Direct.set(memory, address, overflowAt(position, word, capacity), words[INLINE_WORDS + word]);
    }
  }

  /** Says that the sender will not learn what became of this held record. That is a loss. */
  public void noteOutcomeLost(long position) {
    long known;
    do {
      known = Direct.getVolatile(memory, address, Segment.OUTCOME_LOST);
    } while (known <= count(position)
        && !Direct.compareAndSet(
            memory, address, Segment.OUTCOME_LOST, known, count(position) + 1));
    new Losses(memory)
        .once(LossCause.Kind.OUTCOME_LOST, "it could not say how a slow handler or set-up ended");
  }

  /** Whether the sender has taken this record, so that its slot may hold another by now. */
  public boolean isTaken(long position) {
    return count(Direct.getVolatile(memory, address, HEAD)) > count(position);
  }

  /** Changes a held record's first word, unless the sender has. */
  public boolean replace(long position, long expected, long word) {
    return Direct.compareAndSet(
        memory, address, slotAt(count(position), capacity) + PAYLOAD, expected, word);
  }

  /**
   * Returns the position of a slot for this record, or {@link #FULL}.
   *
   * @param named whether it may use the last quarter
   */
  @ForceInline
  public long claim(Payload payload, boolean named) {
    if (unfilled.count > 0) {
      abandonUnfilled();
    }
    return claim(overflowOf(payload), named ? 4 : 3);
  }

  /** Claims a slot and this much overflow, unless either ring would be over so many quarters. */
  @ForceInline
  private long claim(int overflow, long quarters) {
    long address = this.address;
    while (overflow <= OVERFLOW_WORDS_MAX) {
      long head = Direct.getVolatile(memory, address, HEAD);
      long tail = Direct.getVolatile(memory, address, TAIL);
      if (count(tail) - count(head) >= (capacity >> 2) * quarters
          || overflowBetween(head, tail) + overflow > (overflowWords >> 2) * quarters
          || count(tail) > RingReader.COUNT_MAX) {
        if (head == Direct.getVolatile(memory, address, HEAD)) {
          return FULL;
        }
      } else if (Direct.compareAndSet(memory, address, TAIL, tail, after(tail, overflow))) {
        return tail;
      }
    }
    return FULL;
  }
}
