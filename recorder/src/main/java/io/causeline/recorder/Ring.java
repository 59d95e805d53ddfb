package io.causeline.recorder;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's records on their way from application threads to the sender. A thread claims a slot,
 * then reads the clock, then fills and publishes the slot. So whoever reads the time and then the
 * tail knows that every record beyond that tail will have a clock no earlier.
 *
 * <p>A position is {@code seq << 24 | valueCursor}: one compare-and-set claims both a slot and its
 * room in the ring of field values.
 */
final class Ring {
  /** What {@link #claim} returns when there is no room. */
  static final long FULL = -1;

  static final int FETCH_AHEAD = 64;
  static final int RECORDS_MIN = 1 << 6;
  static final int RECORDS_MAX = 1 << 22;

  private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int CURSOR_BITS = 24;
  private static final int CURSOR_MASK = (1 << CURSOR_BITS) - 1;
  private static final int VALUES_PER_RECORD = 2;

  // The tail and the head lie on cache lines of their own.
  private static final int TAIL = 16;
  private static final int HEAD = 32;

  // A slot's longs. The header is (seq + 1) << 8 | flags | kind, and is written last.
  private static final int HEADER = 0;
  private static final int TICK = 1;
  private static final int STEP = 2;
  private static final int PREVIOUS = 3;
  private static final int CAUSE = 4;
  private static final int WIDTH = 5;
  private static final int KIND_MASK = 0x0F;
  private static final int ON_STRAND = 0x10;
  private static final int ABANDONED = 0x20;

  final ValueSlots values;

  private final int capacity;
  private final long[] ends = new long[48];
  private final long[] slots;

  /** Each slot's actor and then its reading, which share a cache line. */
  private final @Nullable Object[] references;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the loads that make it.
  private int fetched;

  /** The capacity is a power of two. */
  Ring(int capacity) {
    this.capacity = capacity;
    slots = new long[capacity * WIDTH];
    references = new Object[2 * capacity];
    values = new ValueSlots(capacity * VALUES_PER_RECORD);
  }

  int capacity() {
    return capacity;
  }

  static long seq(long position) {
    return position >>> CURSOR_BITS;
  }

  static long after(long position, int valueCount) {
    return (seq(position) + 1) << CURSOR_BITS | ((position + valueCount) & CURSOR_MASK);
  }

  int valueSlot(long position, int field) {
    return (int) (position + field) & (values.size() - 1);
  }

  /**
   * Records one event, and returns its seq or {@link #FULL}. The last quarter of the ring is kept
   * for events that rules name. The activity's clock is brought forward either way.
   */
  long write(
      RecordKind kind,
      Activity activity,
      ActorState actor,
      Reading reading,
      ValueSlots fields,
      long cause,
      int causeIndex,
      ClusterClock clock) {
    int valueCount = reading.fields().length;
    long position = claim(valueCount, reading.watched() ? capacity : capacity - capacity / 4);
    if (position == FULL) {
      activity.clock = Math.max(activity.clock, clock.now());
      return FULL;
    }
    long seq = position >>> CURSOR_BITS;
    int slot = (int) seq & (capacity - 1);
    int at = slot * WIDTH;
    try {
      // Under G1 a store of a reference waits for all earlier stores, so the references come last
      // and the cache misses of everything else overlap.
      slots[at + STEP] = actor.step;
      slots[at + PREVIOUS] = activity.latest;
      slots[at + CAUSE] = cause;
      for (int field = 0; field < valueCount; field++) {
        fields.moveTo(field, values, valueSlot(position, field));
      }
      activity.clock = Math.max(activity.clock, clock.now());
      slots[at + TICK] = Stamp.tick(activity.clock, causeIndex);
      references[2 * slot] = actor;
      references[2 * slot + 1] = reading;
      long header = (seq + 1) << 8 | (activity.onStrand ? ON_STRAND : 0) | kind.ordinal();
      LONGS.setRelease(slots, at + HEADER, header);
      return seq;
    } catch (StackOverflowError e) {
      // A slot that is never published would stop the ring for good. No call can be made here.
      references[2 * slot + 1] = reading;
      slots[at + HEADER] = (seq + 1) << 8 | ABANDONED;
      throw e;
    }
  }

  long claim(int valueCount, int limit) {
    while (true) {
      long head = (long) LONGS.getAcquire(ends, HEAD);
      long tail = (long) LONGS.getVolatile(ends, TAIL);
      if (seq(tail) - seq(head) >= limit
          || ((tail - head) & CURSOR_MASK) + valueCount > (long) limit * VALUES_PER_RECORD) {
        if (head == (long) LONGS.getVolatile(ends, HEAD)) {
          return FULL;
        }
      } else if (LONGS.compareAndSet(ends, TAIL, tail, after(tail, valueCount))) {
        return tail;
      }
    }
  }

  // The rest is the sender's.

  long tail() {
    return (long) LONGS.getVolatile(ends, TAIL);
  }

  /** Brings the next few records' actors into the cache together, instead of one miss at a time. */
  void fetchActors(long head, long tail) {
    int sum = 0;
    for (long seq = seq(head); seq < Math.min(seq(tail), seq(head) + FETCH_AHEAD); seq++) {
      if (references[2 * ((int) seq & (capacity - 1))] instanceof ActorState actor) {
        sum += actor.id.length();
      }
    }
    fetched = sum;
  }

  /** Frees everything before this position. */
  void release(long position) {
    LONGS.setRelease(ends, HEAD, position);
  }

  /** Returns the slot at this position, or -1 if its record is not published yet. */
  int published(long position) {
    int slot = (int) seq(position) & (capacity - 1);
    long header = (long) LONGS.getAcquire(slots, slot * WIDTH + HEADER);
    return header >>> 8 == seq(position) + 1 ? slot : -1;
  }

  boolean abandoned(int slot) {
    return (slots[slot * WIDTH + HEADER] & ABANDONED) != 0;
  }

  RecordKind kind(int slot) {
    return RecordKind.of((int) slots[slot * WIDTH + HEADER] & KIND_MASK);
  }

  boolean onStrand(int slot) {
    return (slots[slot * WIDTH + HEADER] & ON_STRAND) != 0;
  }

  /** The record's clock and its cause's index. */
  long tick(int slot) {
    return slots[slot * WIDTH + TICK];
  }

  long step(int slot) {
    return slots[slot * WIDTH + STEP];
  }

  long previous(int slot) {
    return slots[slot * WIDTH + PREVIOUS];
  }

  long cause(int slot) {
    return slots[slot * WIDTH + CAUSE];
  }

  Reading reading(int slot) {
    return (Reading) Objects.requireNonNull(references[2 * slot + 1]);
  }

  /** Empties the slot's reference, so that the ring keeps no stopped actor alive. */
  ActorState takeActor(int slot) {
    ActorState actor = (ActorState) Objects.requireNonNull(references[2 * slot]);
    references[2 * slot] = null;
    return actor;
  }
}
