package io.causeline.recorder.ring;

import static io.causeline.recorder.ring.Ring.FIRST_LOW_BITS;
import static io.causeline.recorder.ring.Ring.INLINE_WORDS;
import static io.causeline.recorder.ring.Ring.LAP_SHIFT;
import static io.causeline.recorder.ring.Ring.OVERFLOW_SHIFT;
import static io.causeline.recorder.ring.Ring.PREVIOUS_BITS;
import static io.causeline.recorder.ring.Ring.READING_SHIFT;

import io.causeline.recorder.base.Memory;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/** The sender's end of a {@link Ring}. It takes one record at a time, in the order of claiming. */
public final class RingReader {
  /** No slot is claimed beyond this one, since a record's id has room for no more. */
  public static final long COUNT_MAX = (1L << 40) - 16;

  private static final int RUN = 32;
  private static final long NONE = -1;

  /** At most so small a part of the ring waits to be wiped. */
  private static final int WIPE_SHARE = 8;

  /** The taken record's payload, from its start. */
  public final Payload payload = new Payload();

  private final Memory memory;
  private final int capacity;
  private final long[] run = new long[RUN * Ring.WIDTH];
  private long head;

  /** The position of the record that was taken last. */
  private long latest;

  /** That of the first taken record which has yet to be wiped, or {@link #NONE}. */
  private long toWipe = NONE;

  private int at;
  private long header;
  private long hold;

  /** Goes on where the last reader of this segment stopped. */
  public RingReader(Segment segment) {
    memory = segment.memory;
    capacity = segment.ringRecords;
    head = memory.getVolatile(Ring.HEAD);
  }

  /** How many records have been taken. */
  public long taken() {
    return Ring.count(head);
  }

  /** The position that follows them. */
  public long position() {
    return head;
  }

  /** How many slots have been claimed. */
  public long claimed() {
    return Ring.count(memory.getVolatile(Ring.TAIL));
  }

  /** The count of the first slot that is unpublished or held, or the limit if that is lower. */
  long published(long limit, Yielding yielding) {
    return published(taken(), limit, yielding);
  }

  /** The same, where the slots before {@code from} are known to be neither. */
  public long published(long from, long limit, Yielding yielding) {
    long count = from;
    while (count < limit && isPublished(count) && (holdOf(count) & Hold.OPEN) == 0) {
      if (++count % (8 * RUN) == 0) {
        yielding.yieldCore();
      }
    }
    return count;
  }

  private boolean isPublished(long count) {
    long found = memory.getVolatile(Ring.slotAt(count, capacity) + Ring.HEADER);
    return isPublished(found, count, capacity);
  }

  static boolean isPublished(long header, long count, int capacity) {
    return (header ^ Ring.lapOf(count, capacity)) >>> LAP_SHIFT == 0;
  }

  static int overflowOf(long header) {
    return (int) (header >>> OVERFLOW_SHIFT) & Ring.OVERFLOW_WORDS_MAX;
  }

  private long holdOf(long count) {
    int slot = Ring.slotAt(count, capacity);
    long flags = memory.get(slot + Ring.HEADER) & (Ring.HELD | Ring.ABANDONED);
    return flags == Ring.HELD ? memory.getVolatile(slot + Ring.PAYLOAD) : 0;
  }

  /**
   * Takes a held record undecided, if it has held too much up or for too long.
   *
   * @param seenAt when the sender first saw it. Its own clock may be ahead of that
   */
  public boolean endHold(long count, long seenAt, long now, double shareBehind) {
    long hold = isPublished(count) ? holdOf(count) : 0;
    return hold != 0
        && Hold.isOver(hold, now - Math.min(seenAt, clockOf(count)), shareBehind)
        && endHold(count, hold);
  }

  /** Takes a held record undecided, without waiting. */
  public boolean endHold(long count) {
    return isPublished(count) && endHold(count, holdOf(count));
  }

  private boolean endHold(long count, long hold) {
    return (hold & Hold.OPEN) != 0
        && memory.compareAndSet(
            Ring.slotAt(count, capacity) + Ring.PAYLOAD, hold, hold & ~Hold.OPEN);
  }

  /** The clock of a published record that has not been taken. An abandoned one's is 0. */
  public long clockOf(long count) {
    int slot = Ring.slotAt(count, capacity);
    boolean abandoned = (memory.get(slot + Ring.HEADER) & Ring.ABANDONED) != 0;
    return abandoned ? 0 : Stamp.clock(memory.get(slot + Ring.TICK));
  }

  /**
   * Copies the next few records' slots, which must be published, so that they can be taken. Returns
   * how many there are. It also releases the records that were taken before.
   */
  public int load(long until) {
    release();
    int toWrap = capacity - ((int) taken() & (capacity - 1));
    int count = (int) Math.min(until - taken(), Math.min(RUN, toWrap));
    memory.copy(Ring.slotAt(taken(), capacity), run, 0, count * Ring.WIDTH);
    at = -Ring.WIDTH;
    return count;
  }

  /** Takes the next record that was loaded. The methods below then describe it. */
  public void take() {
    at += Ring.WIDTH;
    header = run[at + Ring.HEADER];
    // For so few words, the sender's compiler makes a slow call of System.arraycopy.
    long[] words = payload.words;
    for (int word = 0; word < INLINE_WORDS; word++) {
      words[word] = run[at + Ring.PAYLOAD + word];
    }
    latest = head;
    head = Ring.after(head, addOverflow(header, head, payload));
    hold = (header & Ring.HELD) != 0 ? payload.takeWord() : 0;
  }

  /** Completes a payload that has its inline words, and returns how many more there were. */
  private int addOverflow(long slotHeader, long position, Payload into) {
    int overflow = overflowOf(slotHeader);
    into.at = INLINE_WORDS;
    for (int word = 0; word < overflow; word++) {
      into.putWord(memory.get(Ring.overflowAt(position, word, capacity)));
    }
    into.at = 0;
    return overflow;
  }

  /** Whether the record was held, and has this one of the {@link Hold}'s flags. */
  public boolean has(int flag) {
    return (hold & flag) != 0;
  }

  public int holdFlags() {
    return (int) hold;
  }

  /** The definition and the identity that a later slot gives the record, if one does. */
  public @Nullable Payload amendment() {
    long position = Hold.amendmentOf(hold, taken() - 1);
    if (position == Ring.FULL) {
      return null;
    }
    int slot = Ring.slotAt(Ring.count(position), capacity);
    Payload amendment = new Payload();
    long slotHeader = memory.getVolatile(slot + Ring.HEADER);
    memory.copy(slot + Ring.PAYLOAD, amendment.words, 0, INLINE_WORDS);
    addOverflow(slotHeader, position, amendment);
    amendment.at = 1;
    return amendment;
  }

  /**
   * Lets the application write over the records that have been taken, but for those to be wiped.
   */
  public void release() {
    memory.setRelease(Ring.HEAD, toWipe == NONE ? head : toWipe);
  }

  /** Says that the taken record may hold a value that must leave only as a hash. */
  public void wipeLater() {
    toWipe = toWipe == NONE ? latest : toWipe;
  }

  public boolean hasMuchToWipe() {
    return toWipe != NONE
        && (taken() - Ring.count(toWipe) >= capacity / WIPE_SHARE
            || Ring.overflowBetween(toWipe, head) >= Ring.overflowWords(capacity) / WIPE_SHARE);
  }

  /**
   * Clears the payloads from the first of those records on. Their batch must be saved by now, since
   * whoever finds the ring after a kill reads all later records from their slots.
   */
  public void wipe() {
    if (toWipe == NONE) {
      return;
    }
    for (long count = Ring.count(toWipe); count < taken(); count++) {
      int slot = Ring.slotAt(count, capacity);
      // A thread may still compare a hold's word.
      boolean held = (memory.get(slot + Ring.HEADER) & Ring.HELD) != 0;
      for (int word = held ? 1 : 0; word < INLINE_WORDS; word++) {
        memory.set(slot + Ring.PAYLOAD + word, 0);
      }
    }
    for (int word = (int) Ring.overflowBetween(toWipe, head) - 1; word >= 0; word--) {
      memory.set(Ring.overflowAt(toWipe, word, capacity), 0);
    }
    toWipe = NONE;
  }

  public boolean isAbandoned() {
    return (header & Ring.ABANDONED) != 0;
  }

  public boolean definesReading() {
    return (header & Ring.DEFINES) != 0;
  }

  public boolean onStrand() {
    return (header & Ring.ON_STRAND) != 0;
  }

  public RecordKind kind() {
    return RecordKind.of((int) header & Ring.KIND_MASK);
  }

  /** The lowest byte of the assignment's number. */
  public int assignment() {
    return bits(Ring.ASSIGNMENT_SHIFT, READING_SHIFT);
  }

  public int reading() {
    return bits(READING_SHIFT, Ring.DATED_SHIFT);
  }

  /** The record's clock and its cause's index. */
  public long tick() {
    return run[at + Ring.TICK];
  }

  public long cause() {
    return run[at + Ring.CAUSE];
  }

  /** Its {@link Dates}, or 0. */
  public long date() {
    return (header & Ring.DATED) == 0 ? 0 : payload.words[INLINE_WORDS + overflowOf(header) - 1];
  }

  public long step() {
    return run[at + Ring.STEP] >>> FIRST_LOW_BITS;
  }

  /** The seq of the actor's first record, which tells it from every other actor of the node. */
  public long firstSeq() {
    return firstSeqOf(at / Ring.WIDTH);
  }

  /** The same of any record that was loaded, by its place among them. */
  public long firstSeqOf(int loaded) {
    long low = run[loaded * Ring.WIDTH + Ring.STEP] & ((1 << FIRST_LOW_BITS) - 1);
    return run[loaded * Ring.WIDTH + Ring.PREVIOUS] >>> PREVIOUS_BITS << FIRST_LOW_BITS | low;
  }

  /** The previous record's id on this node, {@link Stamp#NONE} or {@link Stamp#UNKNOWN}. */
  public long previous(int node) {
    long previous = run[at + Ring.PREVIOUS] & ((1L << PREVIOUS_BITS) - 1);
    return previous < 2 ? previous - 1 : Stamp.record(node, previous - 2);
  }

  private int bits(int from, int until) {
    return (int) (header >>> from) & ((1 << (until - from)) - 1);
  }
}
