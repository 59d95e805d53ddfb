package io.causeline.ledger;

import java.util.List;

/**
 * The installed rule file.
 *
 * @param version 0 before the first file; grows with each new file and each switch of a rule
 * @param appliedAt when this version was made, in microseconds of cluster time
 * @param rules in the file's order, with those that are switched off
 * @param keyPrint the fingerprint of the only key that agents may hash with; 0 until one has a key
 */
public record RuleSet(
    int version, long appliedAt, String text, List<Installed> rules, long keyPrint) {
  public static final RuleSet NONE = new RuleSet(0, 0, "", List.of(), 0);

  /** A rule as compiled. Its fingerprint changes when its meaning does. */
  public record Definition(String name, String fingerprint) {}

  /**
   * A rule as installed. It stays the same while its fingerprint does and it is not switched.
   *
   * @param serial from 1, never reused
   * @param since the version that installed it
   * @param installedAt microseconds of cluster time
   */
  public record Installed(
      String name, String fingerprint, int serial, int since, long installedAt, boolean on) {}
}
