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
   * field that was hashed and no longer is counts as new, and so does one that only rules which are
   * {@code off} had named. What is new in a rule that is off is listed now, and not when it goes
   * on.
   */
  public static List<String> added(
      Map<String, String> installedTexts, Set<String> off, RuleSets next) {
    Set<String> added = of(next.all());
    try {
      RuleSet installed = RuleSets.compile(installedTexts).all();
      added.removeAll(of(installed));
      added.addAll(of(next.all().without(off)));
      added.removeAll(of(installed.without(off)));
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
