package io.causeline.engine.chain;

import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Standing;
import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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

  Standing of(Event match, @Nullable Event fork, Collection<Link> links) {
    long apart = ChronoUnit.MICROS.between(trigger.time(), match.time());
    Standing.Order order = order(match, apart, links);
    boolean ordered = order == Standing.Order.BEFORE || order == Standing.Order.AFTER;
    String text = inWords(order, name(match), name(trigger), apart) + whyNot(match, order, apart);
    return ordered || fork == null
        ? new Standing(order, null, text)
        : new Standing(
            order, fork.id(), text + " The fork is where " + Summary.sentence(fork) + ".");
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
    Map<String, List<Link>> outOf = links.stream().collect(Collectors.groupingBy(Link::from));
    if (leads(trigger, match, outOf)) {
      return Standing.Order.AFTER;
    } else if (leads(match, trigger, outOf)) {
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
    return (clause.withinMicros() != Clause.NONE && Math.abs(apart) > clause.withinMicros())
        || (violated && order == Standing.Order.AFTER && asksForAnyPath(Relation.FOLLOWED_BY));
  }

  private static boolean leads(Event from, Event to, Map<String, List<Link>> outOf) {
    return Forks.reachedFrom(from.id(), outOf).contains(to.id());
  }

  private String inWords(Standing.Order order, String match, String triggers, long apart) {
    String distance = distance(Math.abs(apart));
    String window = isOutsideWindow(order, apart) ? ", outside the window" : "";
    String head = Character.toUpperCase(match.charAt(0)) + match.substring(1);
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

  @SuppressWarnings("ReferenceEquality") // It asks which of the two events this is.
  private String name(Event event) {
    String what =
        switch (event.kind()) {
          case START -> "start";
          case STOP -> "stop";
          case FAIL -> "failure";
          default -> String.valueOf(event.message());
        };
    return (event != trigger && what.equals(trigger.message()) ? "the other " : "the ") + what;
  }

  private static String distance(long micros) {
    boolean inMillis = micros < 1_000_000;
    long tenths = inMillis ? (micros + 50) / 100 : (micros + 50_000) / 100_000;
    return tenths / 10 + "." + tenths % 10 + (inMillis ? " ms" : " s");
  }
}
