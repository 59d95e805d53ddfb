package io.causeline.ledger.group;

import java.util.Comparator;

/**
 * How far a copy of the ledger reaches. The greatest among any set of copies holds every
 * acknowledged entry that any of them holds, by Raft's own rule for comparing logs.
 *
 * @param generation counts the Raft groups that the cluster has founded; 0 for no data
 */
public record Position(long generation, long term, long index) implements Comparable<Position> {
  public static final Position NONE = new Position(0, 0, -1);

  private static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::generation)
          .thenComparingLong(Position::term)
          .thenComparingLong(Position::index);

  @Override
  public int compareTo(Position other) {
    return ORDER.compare(this, other);
  }
}
