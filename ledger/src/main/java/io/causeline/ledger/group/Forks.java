package io.causeline.ledger.group;

import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * The forced recoveries in one history of the ledger, each by its generation.
 *
 * @param from the position that each went on from
 * @param sharedThrough the last change of the feed that every copy from before it has, if it
 *     reaches that far. Recoveries before format 11 have none
 */
public record Forks(Map<Long, Position> from, Map<Long, Long> sharedThrough) {
  /** The generation of the latest; 0 if there has been none. */
  public long latest() {
    return from.keySet().stream().mapToLong(it -> it).max().orElse(0);
  }

  /**
   * If this history went without some of a copy that has these forks and reaches there, the last
   * change of the feed that both are sure to have.
   */
  public OptionalLong partingFrom(Forks other, Position reach) {
    boolean gaveUp =
        beyond(other).anyMatch(it -> reach.compareTo(Objects.requireNonNull(from.get(it))) > 0)
            || other.beyond(this).findAny().isPresent();
    return gaveUp
        ? Stream.concat(sharedBeyond(other), other.sharedBeyond(this)).mapToLong(it -> it).min()
        : OptionalLong.empty();
  }

  private Stream<Long> beyond(Forks other) {
    return from.keySet().stream().filter(it -> !other.from.containsKey(it));
  }

  private Stream<Long> sharedBeyond(Forks other) {
    return beyond(other).map(it -> sharedThrough.getOrDefault(it, 0L));
  }
}
