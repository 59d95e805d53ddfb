package io.causeline.engine.chain;

import io.causeline.report.Event;
import io.causeline.rules.Clause;
import io.causeline.rules.FieldPattern;
import io.causeline.rules.Pattern;
import io.causeline.rules.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Says why a match that is in the right order with its trigger has not made the clause hold. */
final class Shortfall {
  private final Clause clause;
  private final long skew;

  /** The values of the distinct variable that earlier matches have had. */
  private final Set<Object> seen = new HashSet<>();

  /** The first step of the window, if it is one of steps and that is known. */
  @Nullable Event firstStep;

  Shortfall(Clause clause, long skew) {
    this.clause = clause;
    this.skew = skew;
  }

  /** Sentences that each begin with a space. There are none where several reasons are possible. */
  String of(Event match, String earlier, String later, long apart) {
    boolean hasTime = clause.withinMicros() != Clause.NONE;
    boolean hasSteps = clause.withinSteps() != Clause.NONE;
    if (hasTime && Math.abs(apart) + skew >= clause.withinMicros()) {
      long late = clause.relation().forward() ? apart - clause.withinMicros() : 0;
      return late > skew ? " It came " + Summary.distance(late) + " late." : "";
    } else if (clause.count() > 1) {
      return tooFew(match);
    }
    List<String> reasons = new ArrayList<>();
    if (hasSteps) {
      reasons.add(tooManySteps(match, earlier));
    } else if (!hasTime && clause.relation().forward()) {
      reasons.add(" The key's history had ended by then.");
    }
    if (clause.relation().causal()) {
      reasons.add(
          " But that is only order: %s is not among the causes of %s. No cause passes from one of an actor's steps to the next."
              .formatted(earlier, later));
    }
    if (!clause.through().isEmpty()) {
      reasons.add(" But no path keeps to the actors that `through` allows.");
    }
    if (clause.unless() != null) {
      reasons.add(" But `" + clause.unless().text() + "` happened between them.");
    }
    return reasons.size() == 1 ? reasons.get(0) : "";
  }

  /** For a match that only refused paths join to the trigger, with the actors on one of those. */
  static String ofDetour(List<Event> refused) {
    String names = refused.stream().map(Summary::subject).collect(Collectors.joining(", and by "));
    return " But no path keeps to the actors that `through` allows"
        + (refused.isEmpty() ? "." : ": this one leaves them by " + names + ".");
  }

  private String tooManySteps(Event match, String trigger) {
    String numbers =
        firstStep == null
                || firstStep.step() == null
                || match.step() == null
                || !firstStep.node().equals(match.node())
            ? ""
            : ": they began with its step %d, and this is its step %d"
                .formatted(firstStep.step(), match.step());
    return " %s had only %d step%s after %s%s."
        .formatted(
            match.who(),
            clause.withinSteps(),
            clause.withinSteps() == 1 ? "" : "s",
            trigger,
            numbers);
  }

  private String tooFew(Event match) {
    if (clause.distinctVariable() == Clause.NONE) {
      return " The clause needs " + clause.count() + " such events.";
    }
    Term counted = new Term.Variable(clause.distinctVariable());
    Pattern pattern = clause.target().alternatives().get(0);
    String field =
        pattern.fields().stream()
            .filter(it -> it.term().equals(counted))
            .map(FieldPattern::path)
            .findFirst()
            .orElse(null);
    Object value = field == null ? match.actor() : match.fields().get(field);
    if (value == null || clause.target().alternatives().size() > 1) {
      return " The clause needs " + clause.count() + " distinct ones.";
    }
    String name = (field == null ? "" : field + " ") + value;
    return seen.add(value)
        ? " It is that of %s, and the clause needs %d distinct ones."
            .formatted(name, clause.count())
        : " It is that of %s again, which counts only once.".formatted(name);
  }
}
