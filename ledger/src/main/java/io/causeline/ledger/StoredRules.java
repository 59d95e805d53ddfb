package io.causeline.ledger;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.causeline.report.InstalledClause;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The installed rules of all sets.
 *
 * @param version 0 before the first file; grows with each new file and each switch of a rule
 * @param appliedAt when this version was made, in microseconds of cluster time
 * @param sets by name
 * @param rules in the order of the sets and their files, with those that are switched off
 * @param keyPrint the fingerprint of the only key that agents may hash with; 0 until one has a key
 * @param tags by rule. The latest removed rules are among them, since their reports and gaps may
 *     have yet to be posted
 * @param removed the latest rules that were removed, or edited so that nothing of them stayed
 */
@JsonIgnoreProperties("guardsKeys") // Formats 11 to 13 may have it.
public record StoredRules(
    int version,
    long appliedAt,
    List<NamedSet> sets,
    List<Installed> rules,
    long keyPrint,
    Map<String, RuleTags> tags,
    List<Removed> removed) {
  public static final StoredRules NONE = new StoredRules(0, 0, "", List.of(), 0);

  /** With only the default set, or none if the text is empty. */
  public StoredRules(
      int version, long appliedAt, String text, List<Installed> rules, long keyPrint) {
    this(
        version,
        appliedAt,
        text.isEmpty()
            ? List.of()
            : List.of(new NamedSet(NamedSet.DEFAULT, version, appliedAt, text)),
        rules,
        keyPrint,
        Map.of(),
        List.of());
  }

  /** Formats 1 to 5 have one {@code text} in place of sets and tags. */
  @JsonCreator
  static StoredRules stored(
      @JsonProperty("version") int version,
      @JsonProperty("appliedAt") long appliedAt,
      @JsonProperty("text") @Nullable String text,
      @JsonProperty("sets") List<NamedSet> sets,
      @JsonProperty("rules") List<Installed> rules,
      @JsonProperty("keyPrint") long keyPrint,
      @JsonProperty("tags") Map<String, RuleTags> tags,
      @JsonProperty("removed") @Nullable List<Removed> removed) {
    return text != null
        ? new StoredRules(version, appliedAt, text, rules, keyPrint)
        : new StoredRules(
            version,
            appliedAt,
            sets,
            rules,
            keyPrint,
            tags,
            Objects.requireNonNullElse(removed, List.of()));
  }

  /** A time for which a rule was installed. */
  public record Removed(String name, long installedAt, long removedAt) {}

  public Optional<NamedSet> set(String name) {
    return sets.stream().filter(set -> set.name().equals(name)).findAny();
  }

  /** Empty if there is no such set. */
  public String textOf(String set) {
    return set(set).map(NamedSet::text).orElse("");
  }

  /** By set. */
  public Map<String, String> texts() {
    return sets.stream().collect(Collectors.toMap(NamedSet::name, NamedSet::text));
  }

  /** As {@link SetEdit#others}. */
  public Map<String, Integer> versionsBeside(String set) {
    return sets.stream()
        .filter(other -> !other.name().equals(set))
        .collect(Collectors.toMap(NamedSet::name, NamedSet::version));
  }

  public RuleTags tagsOf(String rule) {
    return tags.getOrDefault(rule, RuleTags.NONE);
  }

  /** The names of one set's rules. */
  public List<String> rulesOf(String set) {
    return rules.stream().map(Installed::name).filter(it -> tagsOf(it).set().equals(set)).toList();
  }

  /**
   * A rule as compiled. A fingerprint changes when the meaning does.
   *
   * @param clauses their fingerprints
   * @param unorderedReaches the reach of each clause that needs no order; null before format 9
   */
  public record Definition(
      String name,
      String fingerprint,
      List<String> clauses,
      @Nullable List<Long> unorderedReaches) {
    public Definition {
      clauses = Objects.requireNonNullElse(clauses, List.of());
    }

    public Definition(String name, String fingerprint, List<String> clauses) {
      this(name, fingerprint, clauses, null);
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
