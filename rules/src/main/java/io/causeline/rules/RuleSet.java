package io.causeline.rules;

import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A compiled rule file.
 *
 * @param shown field paths to show on every message of a chain that has them
 * @param kinds declared actor kinds
 * @param hashing what leaves the application only as a keyed hash
 */
public record RuleSet(
    List<String> shown, List<CapturePlan.Kind> kinds, Hashing hashing, List<Rule> rules) {
  public static final RuleSet EMPTY = new RuleSet(List.of(), List.of(), Hashing.NONE, List.of());

  public RuleSet {
    shown = List.copyOf(shown);
    kinds = List.copyOf(kinds);
    rules = List.copyOf(rules);
  }

  /** The same file with the named rules switched off. */
  public RuleSet without(Set<String> ruleNames) {
    List<Rule> kept = rules.stream().filter(rule -> !ruleNames.contains(rule.name())).toList();
    return new RuleSet(shown, kinds, hashing, kept);
  }

  /** What agents must record: one capture for each event, kind of actor and message type. */
  public CapturePlan capturePlan(int version) {
    Map<Capture, Set<String>> fieldsByEvent = new LinkedHashMap<>();
    for (Pattern pattern : patterns()) {
      Capture event =
          new Capture(pattern.kind(), pattern.actor().kind(), pattern.type(), List.of());
      Set<String> fields = fieldsByEvent.computeIfAbsent(event, absent -> new LinkedHashSet<>());
      pattern.fields().forEach(field -> fields.add(field.path()));
    }
    for (Clause clause : rules.stream().flatMap(rule -> rule.clauses().stream()).toList()) {
      if (clause.withinSteps() != Clause.NONE) {
        for (Pattern pattern : clause.target().alternatives()) {
          fieldsByEvent.put(Capture.ofSteps(pattern.actor().kind()), Set.of());
        }
      }
    }
    List<Capture> captures =
        fieldsByEvent.entrySet().stream()
            .map(
                entry -> {
                  Capture event = entry.getKey();
                  List<String> fields = List.copyOf(entry.getValue());
                  return new Capture(event.event(), event.actorKind(), event.type(), fields);
                })
            .toList();
    // An agent needs the declarations too, to know a hashed field that is read by another name.
    List<String> hashedFields =
        Stream.concat(fieldPaths().stream().filter(hashing::hidesField), hashing.fields().stream())
            .distinct()
            .toList();
    List<String> passed =
        rules.stream()
            .flatMap(rule -> rule.clauses().stream())
            .flatMap(Clause::passedKinds)
            .distinct()
            .toList();
    return new CapturePlan(
        version, shown, hashedFields, hashing.actorKinds(), kinds, captures, passed);
  }

  /** Every pattern of every rule. */
  public List<Pattern> patterns() {
    return rules.stream().flatMap(rule -> rule.patterns().stream()).toList();
  }

  /** Every field that leaves the application. */
  Set<String> fieldPaths() {
    Set<String> paths = new TreeSet<>(shown);
    patterns().forEach(pattern -> pattern.fields().forEach(field -> paths.add(field.path())));
    return paths;
  }
}
