package io.causeline.ledger;

import io.causeline.report.InstalledClause;
import java.util.List;
import java.util.Objects;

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

  /**
   * A rule as compiled. A fingerprint changes when the meaning does.
   *
   * @param clauses their fingerprints
   */
  public record Definition(String name, String fingerprint, List<String> clauses) {
    public Definition {
      clauses = Objects.requireNonNullElse(clauses, List.of());
    }

    /** A rule whose clauses are kept or lost all together. */
    public Definition(String name, String fingerprint) {
      this(name, fingerprint, List.of());
    }
  }

  /**
   * A rule as installed.
   *
   * @param serial from 1, never reused; it changes when the rule is edited or switched on
   * @param since the version that gave it this serial
   * @param installedAt microseconds of cluster time. Its counts begin then. It stays through
   *     switches, and through edits that keep a clause
   * @param clauses in the rule's order; empty if the definition named none
   */
  public record Installed(
      String name,
      String fingerprint,
      int serial,
      int since,
      long installedAt,
      boolean on,
      List<InstalledClause> clauses) {
    public Installed {
      clauses = Objects.requireNonNullElse(clauses, List.of());
    }

    /** Its clauses, given their fingerprints. If it names none, they all came with the rule. */
    public List<InstalledClause> clausesOf(List<String> fingerprints) {
      return InstalledClause.after(clauses, fingerprints, serial, since, installedAt);
    }
  }
}
