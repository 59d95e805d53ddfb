package io.causeline.engine.chain;

import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Standing;
import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says how each match of one report stands to its trigger. It searches for no further path. */
public final class Standings {
  private final Clause clause;
  private final Event trigger;
  private final boolean violated;
  private final long skew;
  private final Shortfall shortfall;

  /**
   * Describes a verdict.
   *
   * @param violated false for a suspect, whose missing paths prove nothing
   * @param skew the clocks' error, in microseconds
   */
  public Standings(Clause clause, Event trigger, boolean violated, long skew) {
    this.clause = clause;
    this.trigger = trigger;
    this.violated = violated;
    this.skew = skew;
    shortfall = new Shortfall(clause, skew);
  }

  /** Names the first step of a window of steps. */
  public void windowBeganWith(@Nullable Event step) {
    shortfall.firstStep = step;
  }

  /**
   * Describes one match.
   *
   * @param parting where its causes part from the trigger's
   * @param refused null unless only paths that {@code through} refuses join the two. Then the first
   *     event of each actor that is known to be refused on one
   */
  Standing of(
      Event match,
      @Nullable Event parting,
      @Nullable Event fork,
      @Nullable List<Event> refused,
      Collection<Link> links) {
    long apart = ChronoUnit.MICROS.between(trigger.time(), match.time());
    Standing.Order order = order(match, apart, links);
    boolean ordered = order == Standing.Order.BEFORE || order == Standing.Order.AFTER;
    boolean detours = ordered && refused != null;
    List<Event> outside = ordered && refused != null ? refused : List.of();
    String text =
        inWords(order, name(match), name(trigger), apart)
            + (detours ? Shortfall.ofDetour(outside) : whyNot(match, order, apart));
    String leaves = outside.isEmpty() ? null : outside.get(0).id();
    if (parting == null || (ordered && !(detours && clause.relation().backward()))) {
      return new Standing(order, null, text, null, leaves);
    } else if (fork == null) {
      return new Standing(order, null, text, parting.id(), leaves);
    }
    return new Standing(
        order,
        fork.id(),
        text + ofFork(fork, match, order, apart, detours),
        fork.id().equals(parting.id()) ? null : parting.id(),
        leaves);
  }

  /** Names the fork's line, and where that is proven, the event that was not waited for. */
  private String ofFork(
      Event fork, Event match, Standing.Order order, long apart, boolean detours) {
    String where =
        " The fork is where "
            + Summary.sentence(fork)
            + (fork.source() == null ? "" : ", at " + fork.ownLine());
    boolean cameTooLate =
        order == Standing.Order.LATER && apart > skew && clause.relation().backward();
    if (!violated || !(order == Standing.Order.CONCURRENT || cameTooLate || detours)) {
      return where + ".";
    }
    return "%s: %s%s did not wait for it%s."
        .formatted(
            where,
            fork.id().equals(match.id()) ? "" : "that led to " + name(match) + ", and ",
            name(trigger),
            detours ? " by an allowed path" : "");
  }

  private String whyNot(Event match, Standing.Order order, long apart) {
    boolean backward = clause.relation().backward();
    // A chain need not hold the path from each of several matches that count.
    boolean mayCount =
        backward
            ? order == Standing.Order.BEFORE
                || (clause.count() > 1 && order == Standing.Order.EARLIER)
            : order == Standing.Order.AFTER
                || (clause.count() > 1 && order == Standing.Order.LATER);
    if (!violated || !clause.needsMatch() || !mayCount) {
      return "";
    }
    return shortfall.of(
        match, name(backward ? match : trigger), name(backward ? trigger : match), apart);
  }

  private Standing.Order order(Event match, long apart, Collection<Link> links) {
    if (leads(trigger, match, links)) {
      return Standing.Order.AFTER;
    } else if (leads(match, trigger, links)) {
      return Standing.Order.BEFORE;
    } else if (violated
        && (clause.relation() == Relation.CONCURRENT_WITH || wouldHaveCounted(apart))) {
      return Standing.Order.CONCURRENT;
    }
    return apart > 0 ? Standing.Order.LATER : Standing.Order.EARLIER;
  }

  /** Whether any path from the match would have made the clause hold, and none can lead to it. */
  private boolean wouldHaveCounted(long apart) {
    return asksForAnyPath(Relation.PRECEDED_BY)
        && apart < -skew
        && (clause.withinMicros() == Clause.NONE || skew - apart < clause.withinMicros());
  }

  private boolean asksForAnyPath(Relation relation) {
    return clause.relation() == relation
        && !clause.negated()
        && clause.count() == 1
        && clause.unless() == null
        && clause.through().isEmpty();
  }

  /** A match that follows the trigger and still does not count has come after its steps ran out. */
  private boolean isOutsideWindow(Standing.Order order, long apart) {
    return (clause.withinMicros() != Clause.NONE
            && Math.abs(apart) > clause.withinMicros()
            && !goesAgainstClocks(order, apart))
        || (violated && order == Standing.Order.AFTER && asksForAnyPath(Relation.FOLLOWED_BY));
  }

  /** As when a query reads an event before its journal confirms it. */
  private static boolean goesAgainstClocks(Standing.Order order, long apart) {
    return order == Standing.Order.BEFORE ? apart > 0 : order == Standing.Order.AFTER && apart < 0;
  }

  private static boolean leads(Event from, Event to, Collection<Link> links) {
    return !from.id().equals(to.id()) && Forks.leadingTo(to.id(), links).contains(from.id());
  }

  private String inWords(Standing.Order order, String match, String triggers, long apart) {
    String distance = Summary.distance(Math.abs(apart));
    String window = isOutsideWindow(order, apart) ? ", outside the window" : "";
    String head = Summary.capitalized(match);
    if (goesAgainstClocks(order, apart) && Math.abs(apart) > skew) {
      return "%s came %s %s%s, since a path leads from one to the other, though it is %s %s on the clock."
          .formatted(
              head,
              apart > 0 ? "before" : "after",
              triggers,
              window,
              distance,
              apart > 0 ? "later" : "earlier");
    }
    return head
        + switch (order) {
          case BEFORE ->
              " came "
                  + distance
                  + " before "
                  + triggers
                  + window
                  + ", and a path leads from one to the other.";
          case AFTER ->
              " came "
                  + distance
                  + " after "
                  + triggers
                  + window
                  + ", and a path leads from one to the other.";
          case CONCURRENT ->
              " was concurrent with "
                  + triggers
                  + ": it came "
                  + distance
                  + (apart > 0 ? " later" : " earlier")
                  + " on the clock, but neither waited for the other.";
          case EARLIER ->
              " came "
                  + distance
                  + " before "
                  + triggers
                  + " on the clock"
                  + (window.isEmpty() ? ", but this chain has no path between them" : window)
                  + ".";
          case LATER ->
              " came "
                  + distance
                  + " after "
                  + triggers
                  + " on the clock"
                  + (window.isEmpty() ? ", and this chain has no path between them" : window)
                  + ".";
        };
  }

  private String name(Event event) {
    String name = Summary.name(event);
    boolean isOther = !event.id().equals(trigger.id()) && name.equals("the " + trigger.message());
    return isOther ? name.replaceFirst("the ", "the other ") : name;
  }
}
