package io.causeline.rules;

import io.causeline.rules.syntax.RulesParser.ClauseContext;
import io.causeline.rules.syntax.RulesParser.HistoryContext;
import io.causeline.rules.syntax.RulesParser.RuleBlockContext;
import io.causeline.rules.syntax.RulesParser.SelectorContext;
import io.causeline.rules.syntax.RulesParser.ThenContext;
import io.causeline.rules.syntax.RulesParser.WindowContext;
import io.causeline.wire.CapturePlan;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/** Compiles one {@code rule ... { ... }}. */
final class RuleBlockCompiler {
  private final Source source;
  private final List<CapturePlan.Kind> kinds;
  private final Hashing hashing;
  private final Unmonitored unmonitored;
  private final Scope whenScope = new Scope();
  private final List<Selector> when = new ArrayList<>();
  private final List<Long> thenMicros = new ArrayList<>();

  RuleBlockCompiler(
      Source source, List<CapturePlan.Kind> kinds, Hashing hashing, Unmonitored unmonitored) {
    this.unmonitored = unmonitored;
    this.source = source;
    this.kinds = kinds;
    this.hashing = hashing;
  }

  Rule compile(RuleBlockContext syntax, Map<String, String> filesLabels) {
    String name = source.text(syntax.ruleName());
    if (name.length() > Limits.TOKEN_CHARACTERS || !name.matches("\\p{L}[^-. ]*(-[^-. ]+)*")) {
      source.problem(
          syntax.ruleName(), "a rule's name starts with a letter and has no spaces: paid-release");
    }
    when(syntax);
    int whenVariableCount = whenScope.own().size();
    Scope historyScope = whenScope.inner();
    History history = syntax.history() == null ? null : history(syntax.history(), historyScope);
    List<Clause> clauses = new ArrayList<>();
    if (syntax.never() != null) {
      List<Integer> key = history == null ? commonVariables() : history.key();
      clauses.add(Clause.never(source.text(syntax.never()), when.get(when.size() - 1), key));
    }
    Set<String> seen = new HashSet<>();
    for (ClauseContext clause :
        source.atMost(Limits.CLAUSES, "clauses in a rule", syntax.clause())) {
      Scope scope = whenScope.inner();
      clauses.add(
          new ClauseCompiler(source, hashing, scope, when, clause)
              .compile(clauses.size() + 1, history));
      // The two would give their reports the same ids.
      if (!seen.add(source.tokens(clause))) {
        source.problem(clause, "this clause repeats an earlier one");
      }
      scope.own().stream()
          .filter(variable -> historyScope.find(variable.name()) != null)
          .forEach(this::refuseOutsideKey);
    }
    Rule rule =
        new Rule(
            name,
            whenScope.allNames(),
            whenVariableCount,
            history,
            when,
            thenMicros,
            source.tokens(trigger(syntax)),
            clauses,
            "",
            List.of(),
            "",
            Map.of(),
            false,
            unmonitored);
    List<ActorPattern> through = clauses.stream().flatMap(c -> c.through().stream()).toList();
    String fingerprint =
        digest(
            meaningfulTokens(syntax)
                + declarations(rule.patterns(), through)
                + unmonitored.tokens());
    String shared =
        rule.whenTokens() + (history == null ? "" : "\n" + source.tokens(syntax.history()));
    List<Selector> sharedSelectors = new ArrayList<>(when);
    sharedSelectors.addAll(history == null ? List.of() : history.selectors());
    return new Rule(
        name,
        rule.variables(),
        whenVariableCount,
        history,
        when,
        thenMicros,
        rule.whenTokens(),
        clauses,
        fingerprint,
        clauses.stream().map(clause -> fingerprint(shared, sharedSelectors, clause)).toList(),
        source.verbatim(syntax),
        Labels.compile(source, syntax.labels(), filesLabels),
        syntax.shadow != null,
        unmonitored);
  }

  /** Leaves out what only says whom to alert, so that a change of it keeps the open matches. */
  private String meaningfulTokens(RuleBlockContext syntax) {
    List<Token> tokens = new ArrayList<>(source.tokensOf(syntax));
    tokens.remove(syntax.shadow);
    syntax.labels().forEach(labels -> tokens.removeAll(Set.copyOf(source.tokensOf(labels))));
    return tokens.stream().map(Token::getText).collect(Collectors.joining(" "));
  }

  /** The part that holds the trigger's events. */
  static ParserRuleContext trigger(RuleBlockContext syntax) {
    return syntax.never() != null ? syntax.never() : syntax.when();
  }

  private static List<SelectorContext> events(RuleBlockContext syntax) {
    return Stream.concat(
            trigger(syntax).getRuleContexts(SelectorContext.class).stream(),
            trigger(syntax).getRuleContexts(ThenContext.class).stream().map(ThenContext::selector))
        .toList();
  }

  private List<Integer> commonVariables() {
    Set<Integer> shared = when.get(0).alwaysBound();
    when.forEach(selector -> shared.retainAll(selector.alwaysBound()));
    return List.copyOf(shared);
  }

  private String fingerprint(String sharedTokens, List<Selector> shared, Clause clause) {
    List<Pattern> patterns =
        Stream.concat(shared.stream(), clause.selectors().stream())
            .flatMap(selector -> selector.alternatives().stream())
            .toList();
    return digest(
        sharedTokens
            + "\n"
            + clause.tokens()
            + declarations(patterns, clause.through())
            + unmonitored.tokens());
  }

  private void when(RuleBlockContext syntax) {
    PatternCompiler patterns = new PatternCompiler(source, hashing, whenScope);
    Set<Integer> bound = new TreeSet<>();
    for (SelectorContext step :
        source.atMost(Limits.SEQUENCE, "events in a sequence", events(syntax))) {
      if (step.getParent() instanceof ThenContext then) {
        thenMicros.add(then.window() == null ? Clause.NONE : micros(then.window()));
      }
      Selector selector = patterns.selector(step, bound);
      Set<Integer> partial = selector.everBound();
      partial.removeAll(selector.alwaysBound());
      for (String name : whenScope.names(partial)) {
        source.problem(step, "every alternative of a 'when' event must bind '" + name + "'");
      }
      bound.addAll(selector.everBound());
      when.add(selector);
    }
  }

  private long micros(WindowContext window) {
    try {
      return Durations.micros(window.NUMBER().getText(), window.unit.getText());
    } catch (IllegalArgumentException e) {
      source.problem(window, "the window of a 'then' is a time: " + e.getMessage());
      return Clause.NONE;
    }
  }

  private History history(HistoryContext syntax, Scope scope) {
    PatternCompiler patterns = new PatternCompiler(source, hashing, scope);
    Selector from = patterns.selector(syntax.from, Set.of());
    Selector until = syntax.until == null ? null : patterns.selector(syntax.until, Set.of());
    List<Selector> selectors = until == null ? List.of(from) : List.of(from, until);
    List<Integer> key = new ArrayList<>(from.alternatives().get(0).bound());
    selectors.forEach(selector -> key.retainAll(selector.alwaysBound()));
    key.retainAll(when.get(when.size() - 1).alwaysBound());

    Set<Integer> elsewhere = new HashSet<>();
    when.forEach(selector -> elsewhere.addAll(selector.everBound()));
    for (Selector selector : selectors) {
      for (int variable : selector.everBound()) {
        if (!elsewhere.add(variable) && !key.contains(variable)) {
          refuseOutsideKey(scope.get(variable));
        }
      }
    }
    for (int variable : key) {
      if (!when.stream().allMatch(selector -> selector.alwaysBound().contains(variable))) {
        source.problem(
            syntax,
            "the history is keyed by '"
                + scope.get(variable).name()
                + "', so every event of 'when' must bind it");
      }
    }
    return new History(from, until, key, signature(syntax, selectors, key, scope));
  }

  /** A history joins on its key alone, so any other shared name would look like a join. */
  private void refuseOutsideKey(Scope.Variable variable) {
    source.problem(
        variable.uses().get(variable.uses().size() - 1),
        "the history shares '"
            + variable.name()
            + "' without being keyed by it; bind it in 'from', 'until' and the trigger alike,"
            + " or use different names");
  }

  private String signature(
      HistoryContext syntax, List<Selector> selectors, List<Integer> key, Scope scope) {
    Map<String, Integer> renamed = new HashMap<>();
    StringJoiner text = new StringJoiner(" ");
    for (Token token : source.tokensOf(syntax)) {
      Scope.Variable variable = scope.find(token.getText());
      if (variable != null && variable.uses().contains(token)) {
        int number = renamed.computeIfAbsent(variable.name(), name -> renamed.size());
        text.add((key.contains(variable.index()) ? "#key" : "#") + number);
      } else {
        text.add(token.getText());
      }
    }
    List<Pattern> patterns = selectors.stream().flatMap(s -> s.alternatives().stream()).toList();
    return digest(text + declarations(patterns, List.of()));
  }

  /** What the file's declarations add to the meaning of these patterns. */
  private String declarations(List<Pattern> patterns, List<ActorPattern> through) {
    StringBuilder text = new StringBuilder();
    for (ActorPattern actor :
        Stream.concat(patterns.stream().map(Pattern::actor), through.stream()).toList()) {
      text.append('\n').append(hashing.hidesIdOf(actor.kind()));
      actor.hiddenBy().forEach(kind -> text.append(" hashed ").append(kind));
      for (CapturePlan.Kind kind : kinds) {
        if (kind.name().equals(actor.kind())) {
          text.append(' ').append(kind.by()).append(' ').append(kind.pattern());
        }
      }
    }
    patterns.forEach(p -> p.fields().forEach(f -> text.append(hashing.hidesField(f.path()))));
    return text + source.services().tokens();
  }

  private static String digest(String text) {
    try {
      byte[] hash =
          MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8));
      return HexFormat.of().formatHex(hash, 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }
}
