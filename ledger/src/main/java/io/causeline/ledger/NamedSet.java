package io.causeline.ledger;

/**
 * One team's rule file, as installed.
 *
 * @param version counts this set's texts from 1. The default set's take the number of the {@link
 *     StoredRules} that first had them, which is what {@code rules apply} prints
 * @param appliedAt microseconds of cluster time
 */
public record NamedSet(String name, int version, long appliedAt, String text) {
  /** The set of a file that is applied with no name. */
  public static final String DEFAULT = "default";
}
