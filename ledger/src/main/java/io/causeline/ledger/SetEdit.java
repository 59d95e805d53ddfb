package io.causeline.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A new text for one set. It was compiled with the other sets, so it holds only while they stay.
 *
 * @param text empty to remove the set
 * @param rules those of all sets
 * @param tags by rule; one that is left out has {@link RuleTags#NONE}
 * @param others the version of each other set
 * @param reads as in {@link AuditEntry}
 * @param alongside by set, further texts that go in with this one, as when a rule moves
 * @param revertsTo the earlier version whose text this is, or 0
 */
public record SetEdit(
    String set,
    String text,
    List<StoredRules.Definition> rules,
    Map<String, RuleTags> tags,
    Map<String, Integer> others,
    List<String> reads,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> alongside,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int revertsTo) {
  /** The refusal of an edit that must be compiled again. */
  public static final String STALE = "another set of rules was changed meanwhile; ask again";

  public SetEdit {
    reads = Objects.requireNonNullElse(reads, List.of());
    alongside = Objects.requireNonNullElse(alongside, Map.of());
  }

  public SetEdit(
      String set,
      String text,
      List<StoredRules.Definition> rules,
      Map<String, RuleTags> tags,
      Map<String, Integer> others,
      List<String> reads,
      Map<String, String> alongside) {
    this(set, text, rules, tags, others, reads, alongside, 0);
  }

  public SetEdit revertingTo(int version) {
    return new SetEdit(set, text, rules, tags, others, reads, alongside, version);
  }

  /** Every text that it installs, in the order of the sets' names. */
  public Map<String, String> texts() {
    Map<String, String> all = new TreeMap<>(alongside);
    all.put(set, text);
    return all;
  }

  /** One that makes agents read nothing new. */
  public SetEdit(
      String set,
      String text,
      List<StoredRules.Definition> rules,
      Map<String, RuleTags> tags,
      Map<String, Integer> others) {
    this(set, text, rules, tags, others, List.of(), Map.of());
  }

  /** For a cluster that has only the default set. */
  public static SetEdit ofOnlySet(String text, List<StoredRules.Definition> rules) {
    return new SetEdit(NamedSet.DEFAULT, text, rules, Map.of(), Map.of());
  }
}
