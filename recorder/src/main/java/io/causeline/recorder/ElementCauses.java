package io.causeline.recorder;

import io.causeline.wire.Stamp;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What has caused one element of a stream: some sends, or records of the stream's own actor. Only
 * that actor may use it.
 */
public final class ElementCauses {
  public static final ElementCauses UNKNOWN = new ElementCauses(new long[0], BuiltIn.SIGNAL);

  /** Those of an empty group, or of an element that is about to be read from a crossing. */
  public static final ElementCauses NONE = new ElementCauses(new long[0], null);

  public static final ElementCauses TOO_MANY = unknownBehind("a long run of elements");

  /** A group with more causes gets one record that stands for them, so its memory is fixed. */
  public static final int KEPT_MAX = 16;

  /** The two longs of each stamp. Once they are recorded, that record takes their place. */
  long[] stamps;

  /** The message of the aside which says that there may be more causes; null if there are none. */
  final @Nullable Object doubt;

  ElementCauses(long[] stamps, @Nullable Object doubt) {
    this.stamps = stamps;
    this.doubt = doubt;
  }

  /** As {@link #UNKNOWN}, but a report can name the stage. That costs a record in each step. */
  public static ElementCauses unknownBehind(String stage) {
    return new ElementCauses(new long[0], new Unfollowed(stage));
  }

  public static ElementCauses of(long id, long bits) {
    return Stamp.isRecord(id) || Stamp.isDated(id)
        ? new ElementCauses(new long[] {id, bits}, null)
        : UNKNOWN;
  }

  /** False if there may be more causes than these. */
  public boolean isComplete() {
    return doubt == null;
  }

  /** Whether no cause is known. Any number of elements may share such an object. */
  public boolean isUnknown() {
    return doubt != null && stamps.length == 0;
  }

  /** Whether the other adds nothing. */
  public boolean includes(ElementCauses other) {
    return other == NONE || and(other) == this;
  }

  int count() {
    return stamps.length / 2;
  }

  /** Both together, at the cost of no record. If they are too many, the other's are unknown. */
  public ElementCauses andIfFew(ElementCauses other) {
    ElementCauses both = and(other);
    return both.count() > KEPT_MAX ? and(TOO_MANY) : both;
  }

  ElementCauses and(ElementCauses other) {
    if (this == NONE || this == other) {
      return other;
    }
    long[] both = stamps;
    for (int at = 0; at < other.stamps.length; at += 2) {
      if (!has(other.stamps[at], other.stamps[at + 1])) {
        both = Arrays.copyOf(both, both.length + 2);
        System.arraycopy(other.stamps, at, both, both.length - 2, 2);
      }
    }
    Object first = doubt == null ? other.doubt : doubt;
    return both == stamps && first == doubt ? this : new ElementCauses(both, first);
  }

  private boolean has(long id, long bits) {
    for (int at = 0; at < stamps.length; at += 2) {
      if (stamps[at] == id && stamps[at + 1] == bits) {
        return true;
      }
    }
    return false;
  }
}
