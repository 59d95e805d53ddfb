package io.causeline.recorder;

import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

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
 * header    lap (10 bits) | overflow words (16) | reading (22) | assignment (8) | flags | kind (4)
 * tick      the clock and the cause's index
 * cause
 * step      the actor's step (47) | its first seq, low part (17)
 * previous  its first seq, high part (23) | the previous record's seq plus 2; 0 unknown, 1 none
 * payload   3 words: [a hold] [the reading's definition] [an identity] the actor's id, fields
 * </pre>
 */
final class Ring {
  /** What {@link #write} returns when there is no room. */
  static final long FULL = -1;

  static final int RECORDS_MIN = 1 << 6;
  static final int RECORDS_MAX = 1 << 22;

  // The tail and the head lie on cache lines of their own.
  static final int TAIL = Segment.RING + 16;
  static final int HEAD = Segment.RING + 32;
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
  static final int ON_STRAND = 0x20;
  static final int ABANDONED = 0x40;
  static final int DEFINES = 0x80;
  static final int ASSIGNMENT_SHIFT = 8;
  static final int READING_SHIFT = 16;
  static final int OVERFLOW_SHIFT = 38;
  static final int LAP_SHIFT = 54;
  static final int FIRST_LOW_BITS = 17;
  static final int PREVIOUS_BITS = 41;

  static final int OVERFLOW_WORDS_MAX = (1 << (LAP_SHIFT - OVERFLOW_SHIFT)) - 1;
  private static final int CURSOR_BITS = 24;
  private static final int CURSOR_MASK = (1 << CURSOR_BITS) - 1;

  private final Memory memory;
  private final int capacity;
  private final int overflowWords;
  private final int generation;
  private final long firstSlot;

  /** A view for one registration, whose seqs count from this slot. */
  Ring(Segment segment, int generation, long firstSlot) {
    memory = segment.memory;
    capacity = segment.ringRecords;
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
  static long count(long position) {
    return position >>> CURSOR_BITS;
  }

  static long after(long position, int overflow) {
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
  static double fullness(Segment segment) {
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

  /**
   * Records one event, and returns its seq or {@link #FULL}. The last quarter of the ring is kept
   * for events that rules name, and for amendments. The activity's clock is brought forward either
   * way.
   *
   * @param reading null for an amendment
   */
  @ForceInline
  long write(
      RecordKind kind,
      Activity activity,
      ActorState actor,
      @Nullable Reading reading,
      Payload payload,
      long cause,
      int causeIndex,
      SharedClock clock) {
    Memory memory = this.memory;
    boolean defines = payload.defines;
    int overflow = Math.max(0, payload.at - INLINE_WORDS);
    long stepsBefore = actor.step;
    long position = claim(overflow, reading == null || reading.watched() ? 4 : 3);
    if (position == FULL) {
      activity.clock = Math.max(activity.clock, clock.now());
      return FULL;
    }
    long seq = count(position) - firstSlot;
    int at = slotAt(count(position), capacity);
    long lap = lapOf(count(position), capacity);
    long header = lap | (long) overflow << OVERFLOW_SHIFT;
    try {
      long first = actor.firstSeq(generation, seq);
      long previous = activity.latest;
      previous = Stamp.isRecord(previous) ? Stamp.seq(previous) + 2 : previous + 1;
      long[] words = payload.words;
      memory.set(at + CAUSE, cause);
      // A step is counted after its record, and taken back before its outcome. So a continuation
      // that sees it on both sides of its claim lies between the two, where the sender knows of it.
      long step = Math.min(stepsBefore, actor.step) + (kind == RecordKind.STEP ? 1 : 0);
      memory.set(at + STEP, step << FIRST_LOW_BITS | (first & ((1 << FIRST_LOW_BITS) - 1)));
      memory.set(at + PREVIOUS, first >>> FIRST_LOW_BITS << PREVIOUS_BITS | previous);
      if (payload.holding != 0) {
        words[0] = lap | payload.holding;
        payload.position = position;
        header |= HELD;
      }
      memory.set(at + PAYLOAD, words[0]);
      memory.set(at + PAYLOAD + 1, words[1]);
      memory.set(at + PAYLOAD + 2, words[2]);
      if (overflow > 0) {
        writeOverflow(position, words, overflow);
      }
      activity.clock = clock.notBefore(activity.clock);
      memory.set(at + TICK, Stamp.tick(activity.clock, causeIndex));
      int flags = (defines ? DEFINES : 0) | (activity.onStrand ? ON_STRAND : 0) | kind.ordinal();
      long read = reading == null ? 0 : reading.headerBits();
      memory.setRelease(at + HEADER, header | read | flags);
    } catch (StackOverflowError e) {
      // A slot that is never published would stop the ring for good. The claim has just made these
      // same two calls from deeper in the stack, so there is room for them.
      memory.compareAndSet(at + HEADER, memory.getVolatile(at + HEADER), header | ABANDONED);
      throw e;
    }
    if (defines && reading != null) {
      reading.noteKnownToSender();
    }
    return seq;
  }

  @DontInline
  private void writeOverflow(long position, long[] words, int count) {
    for (int word = 0; word < count; word++) {
      memory.set(overflowAt(position, word, capacity), words[INLINE_WORDS + word]);
    }
  }

  /** Says that the sender will not learn what became of this held record. That is a loss. */
  void noteOutcomeLost(long position) {
    long known;
    do {
      known = memory.getVolatile(Segment.OUTCOME_LOST);
    } while (known <= count(position)
        && !memory.compareAndSet(Segment.OUTCOME_LOST, known, count(position) + 1));
    new Losses(memory).once("it could not say how a slow handler or set-up ended");
  }

  /** Whether the sender has taken this record, so that its slot may hold another by now. */
  boolean isTaken(long position) {
    return count(memory.getVolatile(HEAD)) > count(position);
  }

  /** Changes a held record's first word, unless the sender has. */
  boolean replace(long position, long expected, long word) {
    return memory.compareAndSet(slotAt(count(position), capacity) + PAYLOAD, expected, word);
  }

  /** Claims a slot and this much overflow, unless either ring would be over so many quarters. */
  @DontInline
  private long claim(int overflow, long quarters) {
    Memory memory = this.memory;
    while (overflow <= OVERFLOW_WORDS_MAX) {
      long head = memory.getVolatile(HEAD);
      long tail = memory.getVolatile(TAIL);
      if (count(tail) - count(head) >= (capacity >> 2) * quarters
          || overflowBetween(head, tail) + overflow > (overflowWords >> 2) * quarters
          || count(tail) > RingReader.COUNT_MAX) {
        if (head == memory.getVolatile(HEAD)) {
          return FULL;
        }
      } else if (memory.compareAndSet(TAIL, tail, after(tail, overflow))) {
        return tail;
      }
    }
    return FULL;
  }
}
