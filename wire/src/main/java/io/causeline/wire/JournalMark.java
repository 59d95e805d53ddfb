package io.causeline.wire;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An aside that ties an actor to a state of a journal. Its first field is a code of the persistence
 * id and the sequence number. Its second is a code of that event's writer, or 0 if that is unknown.
 */
public enum JournalMark {
  /** The actor is about to hand the journal this event. */
  WRITING,
  /** The actor's next record is its stop, and this is the state that it had reached. */
  LEAVING,
  /** The actor has read the journal up to this event. */
  RECOVERED;

  public static final List<String> FIELDS = List.of("state", "writer");

  private final String shapeName = "(" + name().toLowerCase(Locale.ROOT) + ")";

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
