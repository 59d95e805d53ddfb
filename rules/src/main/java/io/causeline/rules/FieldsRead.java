package io.causeline.rules;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The fields and methods of messages that rules make agents read and send out. */
public final class FieldsRead {
  private static final String ANY_MESSAGE = "*";

  private FieldsRead() {}

  /**
   * What the next rules read and the installed ones do not, such as {@code Pay.card.number}. A
   * field that was hashed and no longer is counts as new.
   */
  public static List<String> added(Map<String, String> installedTexts, RuleSets next) {
    Set<String> added = of(next.all());
    try {
      added.removeAll(of(RuleSets.compile(installedTexts).all()));
    } catch (RuleException notBeingChecked) {
      // Agents read nothing for these.
    }
    return List.copyOf(added);
  }

  private static Set<String> of(RuleSet rules) {
    Set<String> read = new TreeSet<>();
    rules.shown().forEach(path -> read.add(name(ANY_MESSAGE, path, rules)));
    for (Pattern pattern : rules.patterns()) {
      pattern.fields().forEach(it -> read.add(name("" + pattern.type(), it.path(), rules)));
    }
    return read;
  }

  private static String name(String type, String path, RuleSet rules) {
    return type + "." + path + (rules.hashing().hidesField(path) ? " (hashed)" : "");
  }
}
