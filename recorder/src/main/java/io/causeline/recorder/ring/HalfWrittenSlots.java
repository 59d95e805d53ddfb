package io.causeline.recorder.ring;

import io.causeline.recorder.base.Memory;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Makes the ring of a killed JVM readable to its end. A thread may have been killed between its
 * claim of a slot and the publication. It had then neither sent that message nor begun that step.
 */
public final class HalfWrittenSlots {
  /** As an amendment's cause: it amends no slot, and so leaves a blank. */
  private static final long NO_SLOT = -1;

  private static final int PAGE_WORDS = 4096 / Long.BYTES;

  private HalfWrittenSlots() {}

  /**
   * Publishes each such slot as a blank with this clock.
   *
   * @return false if not all records from the ring's head on can be read
   */
  public static boolean blank(Segment segment, long clock) {
    Memory memory = segment.memory;
    int capacity = segment.ringRecords;
    long tail = memory.getVolatile(Ring.TAIL);
    long position = memory.getVolatile(Ring.HEAD);
    long unread = Ring.count(tail) - Ring.count(position);
    if (unread < 0 || unread > capacity) {
      return false;
    }
    BitSet zeroPages = zeroPages(segment);
    List<Long> unpublished = new ArrayList<>();
    long knownOverflow = 0;
    while (Ring.count(position) < Ring.count(tail)) {
      long count = Ring.count(position);
      long header = memory.getVolatile(Ring.slotAt(count, capacity) + Ring.HEADER);
      boolean published = RingReader.isPublished(header, count, capacity);
      if (!published) {
        unpublished.add(count);
      }
      int overflow = published ? RingReader.overflowOf(header) : 0;
      // Only the very last slot can be the first on a page that no thread has written to yet.
      boolean mayBeFresh = !published && count == Ring.count(tail) - 1 && count < capacity;
      int written = isUnfilled(segment, count, header) ? 0 : overflow;
      if (!mayBeFresh && touches(zeroPages, position, written, capacity)) {
        return false;
      }
      knownOverflow += overflow;
      position = Ring.after(position, overflow);
    }
    // Only a header says how much overflow its slot has, so two slots' shares cannot be told.
    long unknownOverflow = Ring.overflowBetween(position, tail);
    if (knownOverflow + unknownOverflow > Ring.overflowWords(capacity)
        || (unknownOverflow > 0 && unpublished.size() > 1)) {
      return false;
    }
    unpublished.forEach(count -> publishBlank(segment, count, unknownOverflow, clock));
    return true;
  }

  /** Slots have no checksum, but a page that is damaged reads as zeros. */
  private static BitSet zeroPages(Segment segment) {
    int words = Segment.words(segment.ringRecords);
    BitSet pages = new BitSet();
    pages.set(0, words / PAGE_WORDS + 1);
    for (int word = 0; word < words; word++) {
      if (segment.memory.get(word) != 0) {
        pages.clear(word / PAGE_WORDS);
        word |= PAGE_WORDS - 1;
      }
    }
    return pages;
  }

  /** An abandoned slot and a blank have overflow that nobody has written. */
  private static boolean isUnfilled(Segment segment, long count, long header) {
    long cause = segment.memory.get(Ring.slotAt(count, segment.ringRecords) + Ring.CAUSE);
    return (header & Ring.ABANDONED) != 0
        || ((header & Ring.KIND_MASK) == RecordKind.ASIDE.ordinal() && cause == NO_SLOT);
  }

  private static boolean touches(BitSet pages, long position, int overflow, int capacity) {
    int slot = Ring.slotAt(Ring.count(position), capacity);
    boolean touches = pages.get(slot / PAGE_WORDS);
    for (int word = 0; word < overflow; word++) {
      touches |= pages.get(Ring.overflowAt(position, word, capacity) / PAGE_WORDS);
    }
    return touches;
  }

  private static void publishBlank(Segment segment, long count, long overflow, long clock) {
    int at = Ring.slotAt(count, segment.ringRecords);
    long lap = Ring.lapOf(count, segment.ringRecords);
    segment.memory.set(at + Ring.TICK, Stamp.tick(clock, 0));
    segment.memory.set(at + Ring.CAUSE, NO_SLOT);
    segment.memory.set(at + Ring.PAYLOAD, lap | Hold.AMENDS);
    segment.memory.setRelease(
        at + Ring.HEADER,
        lap | overflow << Ring.OVERFLOW_SHIFT | Ring.HELD | RecordKind.ASIDE.ordinal());
  }
}
