package io.causeline.rules;

import io.causeline.rules.syntax.RulesParser.LabelContext;
import io.causeline.rules.syntax.RulesParser.LabelsContext;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Compiles {@code label team "docks", severity "ticket"}. Each must suit Prometheus. */
final class Labels {
  private static final Set<String> RESERVED =
      Set.of("rule", "set", "shadow", "job", "instance", "alertname");

  private Labels() {}

  /** A declared label replaces an inherited one of its name. */
  static Map<String, String> compile(
      Source source, List<LabelsContext> declarations, Map<String, String> inherited) {
    Map<String, String> labels = new TreeMap<>(inherited);
    Set<String> declared = new HashSet<>();
    List<LabelContext> all = declarations.stream().flatMap(it -> it.label().stream()).toList();
    for (LabelContext label : source.atMost(Limits.LABELS, "labels", all)) {
      String name = label.word().getText();
      String value = Literals.text(label.STRING().getText());
      if (!name.matches("[a-zA-Z][a-zA-Z0-9_]*")) {
        source.problem(label, "a label's name is an ASCII letter, then letters, digits and '_'");
      } else if (RESERVED.contains(name)) {
        source.problem(label, "the metrics use the label '" + name + "' themselves");
      } else if (!declared.add(name)) {
        source.problem(label, "there is already a label named '" + name + "'");
      } else if (value.isEmpty() || value.chars().anyMatch(Character::isISOControl)) {
        source.problem(label, "a label's value is one line of text, and not empty");
      }
      labels.put(name, value);
    }
    return Collections.unmodifiableMap(labels);
  }
}
