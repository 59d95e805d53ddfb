package io.causeline.cli.lab;

import static java.util.stream.Collectors.toSet;

import io.causeline.api.Refusal;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.workload.RuleFile;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** Decides what {@code sim} installs, so that no rule of the operator's is lost or changed. */
final class SimRules {
  private record Meaning(String name, String fingerprint) {}

  private SimRules() {}

  /** The cluster's next rule file, which is the installed one if that will do. */
  static String next(String installed, String wanted) throws RuleException {
    if (Arrays.stream(RuleFile.values()).anyMatch(file -> file.text().equals(installed))) {
      return wanted;
    }
    Set<Meaning> present = meanings(installed);
    Set<Meaning> needed = meanings(wanted);
    if (needed.isEmpty() && installed.isEmpty()) {
      return wanted;
    } else if (present.containsAll(needed)) {
      return installed;
    }
    if (needed.containsAll(present)) {
      return wanted;
    }
    String both = installed + "\n# Added by causeline sim.\n" + wanted;
    Set<Meaning> all = new HashSet<>(present);
    all.addAll(needed);
    try {
      if (meanings(both).equals(all)) {
        return both;
      }
    } catch (RuleException e) {
      throw clash(e.problems().get(0).cause());
    }
    throw clash("the declarations of one file would change a rule of the other");
  }

  private static Refusal clash(String cause) {
    return Refusal.badInput(
        "sim cannot add its rules to the cluster's own: "
            + cause
            + ". Save them with 'rules show', then give that file as --rules, or run 'rules clear'");
  }

  private static Set<Meaning> meanings(String text) throws RuleException {
    return RuleCompiler.compile("the cluster's rules", text).rules().stream()
        .map(rule -> new Meaning(rule.name(), rule.fingerprint()))
        .collect(toSet());
  }
}
