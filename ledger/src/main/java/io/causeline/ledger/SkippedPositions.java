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

  /** Beyond this the oldest two are joined, with the positions between them. */
  public static final int KEPT = 16;

  /** Neither end is skipped. */
  public record Leap(long from, long to) {}

  public boolean contains(long position) {
    return leaps.stream().anyMatch(leap -> leap.from < position && position < leap.to);
  }

  public SkippedPositions with(long from, long to) {
    List<Leap> all = new ArrayList<>(leaps);
    if (to > from) {
      all.add(new Leap(from, to));
    }
    if (all.size() > KEPT) {
      Leap oldest = all.remove(0);
      all.set(0, new Leap(oldest.from, all.get(0).to));
    }
    return new SkippedPositions(List.copyOf(all));
  }
}
