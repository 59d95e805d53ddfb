package io.causeline.recorder.ring;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes the ring of a killed JVM readable to its end. A thread may have been killed between its
 * claim of a slot and the publication. It had then neither sent that message nor begun that step.
 */
public final class HalfWrittenSlots {
  /** As an amendment's cause: it amends no slot, and so leaves a blank. */
  private static final long NO_SLOT = -1;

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
    if (Ring.count(tail) - Ring.count(position) > capacity) {
      return false;
    }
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
