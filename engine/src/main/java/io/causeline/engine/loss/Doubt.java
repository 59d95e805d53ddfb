package io.causeline.engine.loss;

import io.causeline.engine.host.WorkGuard;
import io.causeline.report.Cause;
import org.jspecify.annotations.Nullable;

/** Why something is not known. A gap gives the text as its reason. */
public enum Doubt {
  LOSS(Cause.NEAR_LOSS, "records that could change the verdict are missing"),
  BEFORE_RULE(
      Cause.RULE_CHANGED,
      "the window reaches back to before the rule was installed or switched on"),
  UNREADABLE(
      Cause.UNREADABLE, "an event that could change the verdict has an unreadable field or id"),
  FORGOTTEN(Cause.NEAR_SKIP, "events that could change the verdict were not kept by any monitor"),
  ORDER(Cause.ORDER_UNKNOWN, "the order of two events could not be found"),
  SEARCH(Cause.OVER_BUDGET, "the search for the order of two events ran over its budget"),
  EXPIRED(
      Cause.EXPIRED, "the path between two events, if there is one, is older than what is kept"),
  HAND_OFF(
      Cause.HAND_OFF,
      "an entity moved within the clocks' error, or lived twice at once, or has a namesake elsewhere"),
  ID(Cause.UNREADABLE, "an actor's id has expired, is absent, or is hashed in two ways"),
  EVIDENCE(Cause.EXPIRED, "the events that would show a violation are no longer kept"),
  UNFETCHED(Cause.SLOW_SEARCH, "the chain of a violation could not be fetched in time"),
  CLOCK(Cause.CLOSE_CALL, "an event lies within the clocks' error of a deadline"),
  VALUE(Cause.UNREADABLE, "a value or condition could not be evaluated"),
  HISTORY(Cause.OUTSIDE_HISTORY, "the trigger lies outside its key's known history"),
  BUDGET(Cause.OVER_BUDGET, "the rule is over its budget"),
  FLOOD(Cause.FLOOD, "the rule is broken too often for every violation to be reported"),
  REMOVED(
      Cause.RULE_CHANGED, "the rule was changed, removed or switched off while the match was open"),
  SLOW(Cause.SLOW_SEARCH, "a search for this key took too long, so its report may come late"),
  UNMONITORED_WRITER(
      Cause.UNMONITORED_WRITER,
      "a JVM that is not monitored may share a journal with those that are"),
  COSTLY(Cause.COSTLY_RULE, "the rule takes more than its share of the work, and checking is late"),
  UNSEEN_WRITE(
      Cause.UNMONITORED_WRITER,
      "a recovered event's write was lost, or made by a JVM with no agent"),
  UNDECIDED(
      Cause.UNDECIDED,
      "the verdict rests on a handler or a set-up that is still running, or on a write that is not yet confirmed"),
  NO_OUTCOME(
      Cause.OUTCOME_LOST, "the verdict rests on a handler or a set-up whose end was not recorded"),
  CROSSING(
      Cause.CROSSING,
      "an order may pass through a call, a topic or a journal, by a way that cannot be told"),
  UNRECORDED(
      Cause.NEVER_RECORDED,
      "the rule names an event that is never recorded; `causeline status` says what to write instead"),
  UNKNOWN_CLASS(
      Cause.UNKNOWN_CLASS, "no JVM has had a class or an entity type that the rule names"),
  UNMONITORED_END(
      Cause.UNMONITORED_WRITER,
      "the event may be in a JVM with no agent, beyond a crossing that the rule declares unmonitored"),
  GIVEN_UP(Cause.OVER_BUDGET, "a slice that the search needs " + WorkGuard.REASON);

  public final Cause cause;
  public final String text;

  Doubt(Cause cause, String text) {
    this.cause = cause;
    this.text = text;
  }

  /** The doubt to go by. One that an outcome will end comes first, since its trigger must stay. */
  public static @Nullable Doubt first(@Nullable Doubt known, @Nullable Doubt more) {
    return known == null || more == UNDECIDED ? more : known;
  }

  public boolean isOfOutcome() {
    return this == UNDECIDED || this == NO_OUTCOME;
  }
}
