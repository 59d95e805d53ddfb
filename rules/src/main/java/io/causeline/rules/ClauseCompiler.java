package io.causeline.rules;

import static io.causeline.rules.Clause.NONE;

import io.causeline.rules.classes.Spelling;
import io.causeline.rules.syntax.RulesParser.ActorContext;
import io.causeline.rules.syntax.RulesParser.ClauseContext;
import io.causeline.rules.syntax.RulesParser.ModifierContext;
import io.causeline.rules.syntax.RulesParser.ThroughContext;
import io.causeline.rules.syntax.RulesParser.UnlessContext;
import io.causeline.rules.syntax.RulesParser.WindowContext;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Compiles one {@code must}, and refuses modifiers that have no meaning for its relation. */
final class ClauseCompiler {
  private static final List<String> STEP_UNITS = List.of("steps", "step");

  private final Source source;
  private final Scope scope;
  private final PatternCompiler patterns;
  private final ClauseContext syntax;
  private final Relation relation;
  private final List<Selector> when;
  private final Set<Integer> whenVariables = new TreeSet<>();
  private final Selector target;
  private final Set<Integer> bound = new TreeSet<>();
  private final List<ActorPattern> through = new ArrayList<>();
  private int count = 1;
  private int distinctVariable = NONE;
  private long withinMicros = NONE;
  private int withinSteps = NONE;
  private @Nullable Selector unless;

  ClauseCompiler(
      Source source, Hashing hashing, Scope scope, List<Selector> when, ClauseContext syntax) {
    this.source = source;
    this.scope = scope;
    this.patterns = new PatternCompiler(source, hashing, scope);
    this.syntax = syntax;
    this.relation = relation(syntax.relation().verb);
    this.when = when;
    when.forEach(selector -> whenVariables.addAll(selector.alwaysBound()));
    this.target = patterns.selector(syntax.selector(), whenVariables);
    bound.addAll(whenVariables);
    bound.addAll(target.alwaysBound());
  }

  Clause compile(int number, @Nullable History history) {
    if (relation == Relation.CONCURRENT_WITH && syntax.negation == null) {
      source.problem(syntax, "concurrency can only be forbidden: 'must not be concurrent with'");
    }
    if (syntax.count() != null) {
      count();
    }
    modifiers();
    boolean closedByHistory = history != null && history.until() != null;
    boolean hasWindow = syntax.modifier().stream().anyMatch(modifier -> modifier.within() != null);
    if (!relation.backward() && !hasWindow && !closedByHistory) {
      source.problem(
          syntax, "this clause could stay open for ever; add 'within', or a history with 'until'");
    }
    refuseMisspeltVariables();
    return new Clause(
        number,
        source.text(syntax),
        source.tokens(syntax),
        relation,
        syntax.negation != null,
        target,
        count,
        distinctVariable,
        withinMicros,
        withinSteps,
        unless,
        through,
        indexKey(history));
  }

  private void count() {
    refuseForConcurrency(syntax.count());
    count = whole(syntax.count().getStart(), "a count", 1, Limits.COUNT);
    if (syntax.count().name() == null) {
      return;
    }
    Token name = syntax.count().name().getStart();
    Scope.Variable counted = PatternCompiler.boundVariable(source, scope, bound, name);
    if (counted != null) {
      distinctVariable = counted.index();
      if (whenVariables.contains(distinctVariable)) {
        source.problem(name, "'when' fixes '" + counted.name() + "', so it has only one value");
      }
    }
  }

  private void modifiers() {
    Set<String> seen = new HashSet<>();
    for (ModifierContext modifier : syntax.modifier()) {
      String keyword = modifier.getStart().getText();
      if (!seen.add(keyword)) {
        source.problem(modifier, "a clause has only one '" + keyword + "'");
      } else if (modifier.within() != null) {
        modifier.within().window().forEach(this::window);
      } else if (modifier.unless() != null) {
        unless(modifier.unless());
      } else {
        through(modifier.through());
      }
    }
  }

  private void window(WindowContext window) {
    String unit = window.unit.getText();
    boolean steps = STEP_UNITS.contains(unit);
    if ((steps ? withinSteps : withinMicros) != NONE) {
      source.problem(window, "a window has at most one number of steps and one time");
    } else if (steps) {
      steps(window);
    } else {
      try {
        withinMicros = Durations.micros(window.NUMBER().getText(), unit);
      } catch (IllegalArgumentException e) {
        source.problem(window, e.getMessage() + Spelling.hint(unit, STEP_UNITS.subList(0, 1)));
      }
    }
  }

  private void steps(WindowContext window) {
    withinSteps = whole(window.getStart(), "a number of steps", 0, Limits.STEPS);
    ActorPattern actor = target.alternatives().get(0).actor();
    boolean known =
        actor.id() instanceof Term.Literal
            || (actor.id() instanceof Term.Variable id && whenVariables.contains(id.index()));
    boolean same = target.alternatives().stream().allMatch(other -> other.actor().equals(actor));
    if (!relation.forward()) {
      source.problem(window, "steps are counted only by 'be followed by' and 'cause'");
    } else if (actor.kind() == null || !known || !same) {
      source.problem(
          window,
          "steps are those of one actor, so every alternative must name the same kind and id, as"
              + " in Truck(t), where the id is a literal or a variable of 'when'");
    } else {
      refuseHiddenId(window, actor);
    }
  }

  private void unless(UnlessContext modifier) {
    refuseForConcurrency(modifier);
    unless = patterns.selector(modifier.selector(), bound);
    Set<Integer> sometimesBound = target.everBound();
    sometimesBound.removeAll(bound);
    sometimesBound.retainAll(unless.everBound());
    for (String name : scope.names(sometimesBound)) {
      source.problem(modifier, "'unless' uses '" + name + "', which some alternatives do not bind");
    }
  }

  private void through(ThroughContext modifier) {
    refuseForConcurrency(modifier);
    for (ActorContext actor :
        source.atMost(Limits.ALTERNATIVES, "actors after 'through'", modifier.actor())) {
      if (actor.kind() == null && actor.term() == null) {
        source.problem(actor, "'through any' allows every path; leave it out");
      } else if (actor.term() == null
          || actor.term().name() == null
          || PatternCompiler.boundVariable(source, scope, bound, actor.term().getStart()) != null) {
        ActorPattern allowed = patterns.actor(actor);
        refuseHiddenId(actor, allowed);
        through.add(allowed);
      }
    }
  }

  /** Steps and paths are looked up by id, and a hashed id would pass for another actor's. */
  private void refuseHiddenId(ParserRuleContext where, ActorPattern actor) {
    if (!actor.hiddenBy().isEmpty()) {
      source.problem(
          where,
          "this needs the actor's plain id, but it could also be of the hashed kind '"
              + actor.hiddenBy().get(0)
              + "'; name both by their entity type or class, or hash both");
    }
  }

  private List<Integer> indexKey(@Nullable History history) {
    Set<Integer> shared = target.alwaysBound();
    if (unless != null) {
      shared.retainAll(unless.alwaysBound());
    }
    if (history == null) {
      when.forEach(selector -> shared.retainAll(selector.alwaysBound()));
      return List.copyOf(shared);
    }
    for (int variable : history.key()) {
      if (!shared.contains(variable)) {
        source.problem(
            syntax.selector(),
            "the history is keyed by '"
                + scope.get(variable).name()
                + "', so every pattern of this clause must bind it");
      }
    }
    return history.key();
  }

  /**
   * A misspelt variable is a new one, which matches every value, so the rule would quietly pass.
   * One that is written once, and resembles a word that the clause leaves out, is taken for that.
   */
  private void refuseMisspeltVariables() {
    Set<Integer> unused = new TreeSet<>(whenVariables);
    unused.removeAll(target.everBound());
    List<String> candidates = new ArrayList<>(scope.names(unused));
    candidates.addAll(List.of("true", "false", "null"));
    for (Scope.Variable variable : scope.own()) {
      if (variable.uses().size() == 1 && variable.name().matches("\\D{3,}")) {
        String hint = Spelling.hint(variable.name(), candidates);
        if (!hint.isEmpty()) {
          source.problem(
              variable.uses().get(0),
              "'" + variable.name() + "' is used only here, so it matches any value" + hint);
        }
      }
    }
  }

  private void refuseForConcurrency(ParserRuleContext modifier) {
    if (relation == Relation.CONCURRENT_WITH) {
      source.problem(modifier, "the only modifier of a concurrency clause is 'within' a time");
    }
  }

  private int whole(Token token, String what, int least, int most) {
    BigDecimal number = Literals.number(token.getText());
    if (number.scale() > 0
        || number.compareTo(BigDecimal.valueOf(least)) < 0
        || number.compareTo(BigDecimal.valueOf(most)) > 0) {
      source.problem(token, what + " must be a whole number from " + least + " to " + most);
      return least;
    }
    return number.intValue();
  }

  private static Relation relation(Token verb) {
    return switch (verb.getText()) {
      case "preceded" -> Relation.PRECEDED_BY;
      case "caused" -> Relation.CAUSED_BY;
      case "followed" -> Relation.FOLLOWED_BY;
      case "cause" -> Relation.CAUSES;
      default -> Relation.CONCURRENT_WITH;
    };
  }
}
