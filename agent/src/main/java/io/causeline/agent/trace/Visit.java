package io.causeline.agent.trace;

import io.causeline.recorder.ActorState;
import io.causeline.wire.Stamp;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A turn's write to a library's shared state, at the head of a list of such writes. It tells only
 * whether a reader is known to come after the writer. It is no link, and has no record.
 *
 * @param turn 0 if it stands for several
 * @param record the latest that the turn had written, or {@link Stamp#NONE}
 * @param actor whose step the turn is, if it is one
 * @param date an unknown past that holds all of the writer's
 */
public record Visit(
    long turn, long record, @Nullable ActorState actor, long date, @Nullable Visit next) {
  private static final int LISTED_MAX = 32;

  /** This one write, added to a list that may have it already. */
  public Visit addedTo(@Nullable Visit list) {
    int count = 0;
    long latest = date;
    for (Visit other = list; other != null; other = other.next) {
      if (other.includes(this)) {
        return Objects.requireNonNull(list);
      }
      latest = later(latest, other.date);
      count++;
    }
    return count < LISTED_MAX
        ? new Visit(turn, record, actor, date, list)
        : new Visit(0, Stamp.NONE, null, latest, null);
  }

  /** Whether this turn has made the latest of these writes, with no record since. */
  public boolean isBy(long writer, long latest) {
    return turn == writer && record == latest;
  }

  private boolean includes(Visit other) {
    boolean isOfSame = turn == other.turn && record >= other.record;
    // Lost records all look alike, so then only the date tells.
    return (turn == 0 || isOfSame)
        && ((turn != 0 && other.record >= Stamp.NONE) || later(date, other.date) == date);
  }

  /** Of two unknown pasts, the one that holds both. */
  public static long later(long one, long other) {
    return Stamp.dateOf(one) >= Stamp.dateOf(other) ? one : other;
  }
}
