package io.causeline.engine.match;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Obstacle;
import io.causeline.engine.state.KeyedCells;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** What one trigger, with one set of values, amounts to for one clause so far. */
final class Ruling {
  enum Verdict {
    HELD,
    VIOLATED,
    /** Nothing can have been settled yet. */
    OPEN,
    /** A violation may have been settled unseen. */
    IN_DOUBT
  }

  /** Why a trigger is unchecked. */
  enum Cause {
    LOSS("records that could change the verdict are missing"),
    NODE_LOSS("records that could change the verdict are missing"),
    BEFORE_RULE("the window reaches back to before the rule was installed or switched on"),
    UNREADABLE("an event that could change the verdict has an unreadable field or id"),
    FORGOTTEN("events that could change the verdict were shed, or not kept by any monitor"),
    ORDER("the order of two events could not be found"),
    SEARCH("the search for the order of two events ran over its budget"),
    EXPIRED("the path between two events, if there is one, has left the step log"),
    HAND_OFF("an entity moved within the clocks' error, or lived twice at once"),
    ID("an actor's id has expired, is absent, or is hashed in two ways"),
    EVIDENCE("the events that would show a violation have left the step log"),
    CLOCK("an event lies within the clocks' error of a deadline"),
    VALUE("a value or condition could not be evaluated"),
    HISTORY("the trigger lies outside its key's known history"),
    LATE("the trigger arrived after its key's earlier events had been dropped"),
    BUDGET("the rule is over its budget"),
    FLOOD("the rule is broken too often for every violation to be reported"),
    REMOVED("the rule was changed, removed or switched off while the match was open");

    final String text;

    Cause(String text) {
      this.text = text;
    }
  }

  Verdict verdict = Verdict.OPEN;
  Doubt doubt = Doubt.NONE;
  Cause cause = Cause.LOSS;

  /** Whether the window has ended. */
  boolean closed;

  long settledAt;

  /** When time alone will end the window. */
  long closesAt;

  /** The events that surely count, and for a forbidden order the path to each. */
  final LongArrayList counted = new LongArrayList();

  final List<LongArrayList> paths = new ArrayList<>();

  /** How many of the named actor's steps have begun in the window, and the last of them. */
  int steps;

  long lastStep;

  /** Whether the steps could all be counted. */
  boolean stepsKnown;

  /** Whether every event in the window so far surely does not count. */
  boolean unmatched;

  /** Whether enough events count, unless something unseen came between or ended the window. */
  boolean looksMatched;

  /** The step count to keep for the next judging. */
  long state;

  void reset(long oldState) {
    verdict = Verdict.OPEN;
    doubt = Doubt.NONE;
    closed = false;
    settledAt = 0;
    closesAt = KeyedCells.NEVER;
    counted.clear();
    paths.clear();
    steps = 0;
    lastStep = Stamp.NONE;
    stepsKnown = true;
    unmatched = false;
    looksMatched = false;
    state = oldState;
  }

  /** Says why an order is unknown, if the search can tell. */
  void blame(Obstacle obstacle) {
    if (cause == Cause.ORDER) {
      cause =
          switch (obstacle) {
            case NONE -> Cause.ORDER;
            case BUDGET -> Cause.SEARCH;
            case EXPIRY -> Cause.EXPIRED;
            case HAND_OFF -> Cause.HAND_OFF;
            case ID -> Cause.ID;
          };
    }
  }

  void doubt(Doubt more, Cause why) {
    if (more.compareTo(doubt) > 0) {
      doubt = more;
      cause = why;
    }
  }
}
