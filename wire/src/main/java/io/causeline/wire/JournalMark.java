package io.causeline.wire;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An aside that ties an actor to a state of a journal. Its first field is a code of the persistence
 * id and the sequence number. Its second is a code of that event's writer, or 0 if that is unknown.
 * Its third is the event's age in milliseconds, or 0 if the journal does not say. A snapshot is a
 * state of its own, whose codes include its timestamp.
 */
public enum JournalMark {
  /** The actor is about to hand the journal this event. */
  WRITING,
  /** The actor is about to stop with this state. It may have both an event and a snapshot. */
  LEAVING,
  /** The actor has read the journal up to this event. */
  RECOVERED;

  public static final List<String> FIELDS = List.of("state", "writer", "age");

  private static final long WALL_CLOCKS_DIFFER_MILLIS = 60_000;

  /** A journal may set the timestamp as it writes, for which the framework allows this long. */
  private static final long LIKELY_ERROR_MILLIS = 10_000;

  private final String shapeName = "(" + name().toLowerCase(Locale.ROOT) + ")";

  /** The latest time at which an event of this age can have been written. */
  public static long writtenBy(long clock, long ageMillis) {
    return Math.max(0, clock - 1_000 * Math.max(0, ageMillis - WALL_CLOCKS_DIFFER_MILLIS));
  }

  /** The earliest time at which it can have been, or 0 if it has no age. */
  public static long writtenSince(long clock, long ageMillis) {
    return ageMillis == 0
        ? 0
        : Math.max(0, clock - 1_000 * (ageMillis + WALL_CLOCKS_DIFFER_MILLIS));
  }

  /** The earliest that is likely, given that one, or 0. */
  public static long likelyWrittenSince(long writtenSince) {
    return writtenSince == 0
        ? 0
        : writtenSince + 1_000 * (WALL_CLOCKS_DIFFER_MILLIS - LIKELY_ERROR_MILLIS);
  }

  public Shape newShape() {
    return new Shape(shapeName, List.of(), FIELDS, 0);
  }

  public static @Nullable JournalMark of(RecordKind kind, @Nullable Shape shape) {
    for (JournalMark mark : values()) {
      if (kind == RecordKind.ASIDE
          && shape != null
          && shape.name().equals(mark.shapeName)
          && shape.fields().equals(FIELDS)) {
        return mark;
      }
    }
    return null;
  }
}
