package io.causeline.ledger;

import java.util.ArrayList;
import java.util.List;

/**
 * The positions that the feed has leapt over. A reader who holds one has it from another history.
 *
 * @param leaps oldest first
 */
public record SkippedPositions(List<Leap> leaps) {
  public static final SkippedPositions NONE = new SkippedPositions(List.of());

  /** Beyond this the oldest is forgotten, since the list is written with every entry. */
  public static final int KEPT = 16;

  /** Neither end is skipped. */
  public record Leap(long from, long to) {}

  public boolean contains(long position) {
    return leaps.stream().anyMatch(leap -> leap.from < position && position < leap.to);
  }

  /** Whether a leap over this position may have been forgotten. */
  public boolean mayHaveContained(long position) {
    return leaps.size() == KEPT && position < leaps.get(0).from;
  }

  public SkippedPositions with(long from, long to) {
    List<Leap> all = new ArrayList<>(leaps);
    if (to > from) {
      all.add(new Leap(from, to));
    }
    if (all.size() > KEPT) {
      all.remove(0);
    }
    return new SkippedPositions(List.copyOf(all));
  }
}
