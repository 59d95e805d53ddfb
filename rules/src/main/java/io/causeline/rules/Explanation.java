package io.causeline.rules;

import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Says in words what a rule file will cost, and where it may not do what its author hopes. */
public final class Explanation {
  private Explanation() {}

  /** What agents capture, how each clause is keyed, and when its state is dropped. */
  public static List<String> plan(RuleSet rules) {
    List<String> lines = new ArrayList<>();
    CapturePlan plan = rules.capturePlan(0);
    lines.add("Agents capture");
    for (Capture capture : plan.captures()) {
      if (!capture.isOfSteps()) {
        lines.add("  " + describe(capture, rules.hashing()));
      }
    }
    if (!plan.shown().isEmpty()) {
      lines.add("  on every message that has it: " + fields(plan.shown(), rules.hashing()));
    }
    if (!plan.hashedKinds().isEmpty()) {
      lines.add("  hashed ids for: " + String.join(", ", plan.hashedKinds()));
    }
    for (Rule rule : rules.rules()) {
      lines.add("");
      lines.add("rule " + rule.name());
      if (!rule.services().isAll()) {
        lines.add("  services: " + String.join(", ", rule.services().names()));
      }
      lines.add("  trigger: " + rule.trigger().text());
      for (int at = 0; at < rule.thenMicros().size(); at++) {
        long kept = rule.lookBackMicros(at);
        String lifetime = lifetime(rule, kept == Clause.FOREVER ? Clause.NONE : kept);
        lines.add("    keeps each " + rule.when().get(at).text() + " " + lifetime);
      }
      for (Clause clause : rule.clauses()) {
        lines.add("  clause " + clause.number() + ": " + clause.text());
        lines.add("    key: " + names(rule, clause.indexKey()));
        lines.add("    " + state(rule, clause));
      }
    }
    return lines;
  }

  /** One line for each thing that is legal, but costly or likely to be a slip. */
  public static List<String> warnings(RuleSet rules) {
    List<String> warnings = new ArrayList<>();
    if (rules.rules().isEmpty() && rules.shown().isEmpty()) {
      warnings.add("the file holds no rule");
    }
    for (String kind : rules.hashing().actorKinds()) {
      if (!rules.hashing().declaredKinds().contains(kind)
          && rules.patterns().stream().noneMatch(pattern -> kind.equals(pattern.actor().kind()))) {
        warnings.add(
            "no pattern names the hashed kind '"
                + kind
                + "'; if it is misspelt, the real kind's ids leave in the clear");
      }
    }
    for (Rule rule : rules.rules()) {
      if (!Normalizer.isNormalized(rule.text(), Normalizer.Form.NFC)) {
        warnings.add(
            rule.name()
                + ": quoted text has a decomposed accent or a variant character, and equals only"
                + " text that is spelt the same way. If that is not meant, save the file in Unicode's NFC");
      }
      if (rule.lookBackMicros(0) == Clause.FOREVER && !freesKeys(rule)) {
        warnings.add(
            rule.name()
                + ": unbounded look-back: the earlier events of 'when' are kept for the whole run."
                + " Give each 'then' a 'within', or add a history with 'until'");
      }
      for (Selector selector : rule.selectors()) {
        if (hasTrailingCondition(selector)) {
          warnings.add(
              rule.name() + ": 'where' applies only to the last alternative of " + selector.text());
        }
      }
      for (Clause clause : rule.clauses()) {
        String place = rule.name() + ", clause " + clause.number() + ": ";
        warnings(rule, clause).forEach(warning -> warnings.add(place + warning));
      }
    }
    return warnings;
  }

  private static List<String> warnings(Rule rule, Clause clause) {
    List<String> warnings = new ArrayList<>();
    if (clause.withinMicros() == Clause.NONE && clause.withinSteps() != Clause.NONE) {
      warnings.add(
          "an idle actor never uses up its steps, so the match can stay open. Add a time, as in"
              + " 'within 5 steps or 30s'");
    } else if (clause.withinMicros() == Clause.NONE && !freesKeys(rule)) {
      if (rule.history() == null) {
        warnings.add(
            "unbounded look-back: state only grows, and one loss leaves suspects unchecked from"
                + " then on. Add 'within', or a history");
      } else {
        warnings.add("unbounded look-back: state only grows. Add 'within', or an 'until'");
      }
    }
    if (clause.indexKey().isEmpty() && !clause.isNever()) {
      warnings.add(
          "empty key: no variable is common to its patterns, so one monitor takes all its events");
    }
    for (int variable : idleVariables(rule, clause)) {
      warnings.add(
          "'" + rule.variables().get(variable) + "' is used only once, so it matches any value");
    }
    return warnings;
  }

  /** Whether the only condition comes last, and reads as if it were meant for all alternatives. */
  private static boolean hasTrailingCondition(Selector selector) {
    List<Pattern> all = selector.alternatives();
    Condition last = all.get(all.size() - 1).where();
    return last != null
        && all.size() > 1
        && all.stream().filter(pattern -> pattern.where() != null).count() == 1
        && !Collections.disjoint(last.variables(), selector.alwaysBound());
  }

  /** The clause's own variables that nothing compares, counts or joins. */
  private static Set<Integer> idleVariables(Rule rule, Clause clause) {
    Set<Integer> seen = new TreeSet<>();
    Set<Integer> used = new TreeSet<>(Set.of(clause.distinctVariable()));
    List<Term> terms = new ArrayList<>();
    clause.through().stream().filter(a -> a.id() != null).forEach(a -> terms.add(a.id()));
    for (Selector selector : clause.selectors()) {
      for (Pattern pattern : selector.alternatives()) {
        if (pattern.where() != null) {
          used.addAll(pattern.where().variables());
        }
        if (pattern.actor().id() != null) {
          terms.add(pattern.actor().id());
        }
        pattern.fields().forEach(field -> terms.add(field.term()));
      }
    }
    for (Term term : terms) {
      if (term instanceof Term.Variable variable && !seen.add(variable.index())) {
        used.add(variable.index());
      }
    }
    seen.removeIf(variable -> variable < rule.whenVariableCount() || used.contains(variable));
    return seen;
  }

  private static String state(Rule rule, Clause clause) {
    if (clause.isNever()) {
      return "keeps nothing";
    } else if (clause.relation().backward()) {
      return "keeps each matching event " + lifetime(rule, clause.withinMicros());
    }
    List<String> ends = new ArrayList<>();
    if (clause.withinSteps() != Clause.NONE) {
      ends.add("until step " + (clause.withinSteps() + 1) + " begins");
    }
    if (clause.withinMicros() != Clause.NONE) {
      ends.add("for " + Durations.format(clause.withinMicros()));
    }
    String window = ends.isEmpty() ? lifetime(rule, Clause.NONE) : String.join(", or ", ends);
    return clause.relation().forward()
        ? "keeps each unsettled trigger " + window
        : "keeps each trigger and matching event " + window;
  }

  private static String lifetime(Rule rule, long withinMicros) {
    List<String> bounds = new ArrayList<>();
    if (withinMicros != Clause.NONE) {
      bounds.add("for " + Durations.format(withinMicros));
    }
    if (rule.history() != null && rule.history().until() != null) {
      bounds.add("until " + rule.history().until().text());
    }
    return bounds.isEmpty() ? "for the whole run" : String.join(", or ", bounds);
  }

  private static boolean freesKeys(Rule rule) {
    return rule.history() != null && rule.history().until() != null;
  }

  private static String describe(Capture capture, Hashing hashing) {
    String message =
        capture.type() == null
            ? ""
            : capture.type() + "(" + fields(capture.fields(), hashing) + ")";
    return pattern(capture.event(), Objects.requireNonNullElse(capture.actorKind(), ""), message);
  }

  /** A pattern as a rule writes it. An empty kind stands for any actor. */
  public static String pattern(EventKind event, String kind, String message) {
    String actor = actor(kind);
    return switch (event) {
      case DEAD_LETTER -> "dead letter " + message;
      case UNHANDLED -> actor + " leaves " + message + " unhandled";
      default -> (actor + " " + event.name().toLowerCase(Locale.ROOT) + "s " + message).strip();
    };
  }

  /** A kind as a rule writes it. An empty one is any. */
  public static String actor(String kind) {
    return kind.isEmpty()
        ? "any"
        : kind.matches("[\\p{L}_$][\\p{L}\\d_$]*") ? kind : '"' + kind + '"';
  }

  /** As {@link #pattern(EventKind, String, String)}, for the events that a pattern names. */
  public static String pattern(Pattern pattern) {
    return pattern(
        pattern.kind(),
        Objects.requireNonNullElse(pattern.actor().kind(), ""),
        Objects.requireNonNullElse(pattern.type(), ""));
  }

  private static String fields(List<String> paths, Hashing hashing) {
    return paths.stream()
        .map(path -> hashing.hidesField(path) ? path + " [hashed]" : path)
        .collect(Collectors.joining(", "));
  }

  private static String names(Rule rule, Collection<Integer> variables) {
    return variables.isEmpty()
        ? "none"
        : variables.stream().map(rule.variables()::get).collect(Collectors.joining(", "));
  }
}
