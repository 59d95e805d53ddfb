package io.causeline.ledger;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the texts that a set has had.
 *
 * @param rules their names; none if this version removed the set
 * @param text null unless it was asked for
 */
public record SetVersion(
    int version, Instant appliedAt, List<String> rules, @Nullable String text) {
  public SetVersion withText(@Nullable String itsText) {
    return new SetVersion(version, appliedAt, rules, itsText);
  }
}
