package io.causeline.replay;

import io.causeline.replay.syntax.TestsParser.ExpectationContext;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.classes.Spelling;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One {@code expect} line of a rule test.
 *
 * @param clause the clause that must break, or 0 for any
 * @param times how many reports must fit
 */
record Expectation(
    String rule, Verdict verdict, int clause, int times, Map<String, @Nullable Object> bindings) {

  /** What became of a rule's triggers. */
  enum Verdict {
    HELD,
    VIOLATED,
    UNCHECKED,
    OPEN,
    UNTRIGGERED;

    /** How many of a rule's verdicts were this one; for UNTRIGGERED, 1 or 0. */
    long in(RuleCounts counts) {
      return switch (this) {
        case HELD -> counts.held();
        case VIOLATED -> counts.violated();
        case UNCHECKED -> counts.unchecked();
        case OPEN -> counts.open();
        case UNTRIGGERED -> counts.triggers() == 0 ? 1 : 0;
      };
    }

    String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static Expectation of(ExpectationContext syntax, TestFile file, RuleSet rules)
      throws RuleException {
    String name = syntax.ruleName().getText();
    List<String> names = rules.rules().stream().map(Rule::name).toList();
    if (!names.contains(name)) {
      throw file.problem(
          syntax.ruleName().getStart(),
          "there is no rule named '" + name + "'" + Spelling.hint(name, names));
    }
    Rule rule = rules.rules().get(names.indexOf(name));
    Map<String, @Nullable Object> bindings = file.values(syntax.fields());
    List<String> variables = rule.variables().subList(0, rule.whenVariableCount());
    for (String variable : bindings.keySet()) {
      if (!variables.contains(variable)) {
        throw file.problem(
            syntax.fields().getStart(),
            "'" + variable + "' is not one of the variables of 'when': " + variables);
      }
    }
    return new Expectation(
        name,
        Verdict.valueOf(syntax.verdict.getText().toUpperCase(Locale.ROOT)),
        syntax.clause == null ? 0 : file.whole(syntax.clause, rule.clauses().size()),
        syntax.times == null ? 1 : file.whole(syntax.times, Integer.MAX_VALUE),
        bindings);
  }

  boolean covers(Report report) {
    return verdict == Verdict.VIOLATED
        && report.rule().equals(rule)
        && (clause == 0 || report.clause() == clause)
        // A report leaves out a variable whose value is null.
        && bindings.keySet().stream()
            .allMatch(name -> Objects.equals(bindings.get(name), report.bindings().get(name)));
  }

  String describe() {
    return rule
        + " "
        + verdict.word()
        + (clause == 0 ? "" : " in clause " + clause)
        + (bindings.isEmpty() ? "" : " with " + bindings);
  }
}
