package io.causeline.ledger;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A new text for one set. It was compiled with the other sets, so it holds only while they stay.
 *
 * @param text empty to remove the set
 * @param rules those of all sets
 * @param tags by rule; one that is left out has {@link RuleTags#NONE}
 * @param others the version of each other set
 * @param reads as in {@link AuditEntry}
 */
public record SetEdit(
    String set,
    String text,
    List<StoredRules.Definition> rules,
    Map<String, RuleTags> tags,
    Map<String, Integer> others,
    List<String> reads) {
  /** The refusal of an edit that must be compiled again. */
  public static final String STALE = "another set of rules was changed meanwhile; ask again";

  public SetEdit {
    reads = Objects.requireNonNullElse(reads, List.of());
  }

  /** One that makes agents read nothing new. */
  public SetEdit(
      String set,
      String text,
      List<StoredRules.Definition> rules,
      Map<String, RuleTags> tags,
      Map<String, Integer> others) {
    this(set, text, rules, tags, others, List.of());
  }

  /** For a cluster that has only the default set. */
  public static SetEdit ofOnlySet(String text, List<StoredRules.Definition> rules) {
    return new SetEdit(NamedSet.DEFAULT, text, rules, Map.of(), Map.of());
  }
}
