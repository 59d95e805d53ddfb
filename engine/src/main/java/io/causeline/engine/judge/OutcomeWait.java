package io.causeline.engine.judge;

import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.partition.TriggerState;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.state.Notes;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.Rows;
import io.causeline.report.Report;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a trigger whose verdict rests on an undecided record, and has it judged again until the
 * outcome is there. For {@link Timing#OUTCOME_AWAITED} it needs no gap, and holds its partition's
 * {@code checkedThrough} back instead. See journal/decisions/tentative-steps-in-the-engine.md.
 *
 * <p>A note has the time since which it waits, negated once it holds nothing back. The note is 0 if
 * the outcome matters, but no violation can rest on it yet.
 */
final class OutcomeWait {
  private static final int ID_DIGITS_IN_A_NOTE = 16;
  private static final int ROUNDS_OF_A_COSTLY_LOOK = 16;

  /** The number of a note. */
  private static final int RESTS_UNTIL = -1;

  private final Key key;
  private final Row row;

  /** Why the trigger's own event may be none, or null. It is judged as if it were one. */
  @Nullable Doubt ofTrigger;

  /** The same for a start or an end of its history that bears on it. */
  @Nullable Doubt ofHistory;

  private long noted;
  private long since;
  private boolean looksAgain;
  private boolean restsOnOutcome;
  private boolean holdsBack;
  private long holdsBackUntil;
  private boolean isInDoubt;
  private boolean hadSuspects;
  private boolean mayBeBroken;

  /** The ids that the trigger at hand may yet report, if it has suspects. */
  private final Set<String> mayReport = new HashSet<>();

  OutcomeWait(Key key) {
    this.key = key;
    row = key.row;
  }

  /** When to look again for the outcome of something that has been open since a time. */
  static long nextLook(long since, long frontier) {
    return frontier + (frontier - since < Timing.PROMISE ? Slices.MICROS : Timing.RETRY);
  }

  boolean waits(Check check, int use) {
    return note(check, use) != Notes.ABSENT;
  }

  /** The time to which a trigger holds its partition back, or {@link Rows#NEVER}. */
  long holdsBackTo(Check check, int use) {
    long note = note(check, use);
    return note > 0 ? note : Rows.NEVER;
  }

  /** Call it before a trigger is judged. */
  void begin(Check check, int use) {
    int cell = row.cellOf(use);
    key.undecidedSince = 0;
    ofTrigger = key.undecided(cell, check.trigger);
    ofHistory =
        check.historyFrom != null && key.lifetime(check.historyFrom).isUndecided
            ? undecidedHistory(check, cell)
            : null;
    noted = note(check, use);
    since =
        noted == Notes.ABSENT || noted == 0
            ? Math.max(row.clock(cell), key.moment.previousFrontier())
            : Math.abs(noted);
    looksAgain = ofTrigger == Doubt.UNDECIDED || ofHistory == Doubt.UNDECIDED;
    restsOnOutcome = false;
    holdsBack = false;
    holdsBackUntil = Rows.NEVER;
    isInDoubt = false;
    hadSuspects = !row.notes.isEmpty() && get(check, use, 1) != Notes.ABSENT;
    mayBeBroken = false;
    mayReport.clear();
  }

  private @Nullable Doubt undecidedHistory(Check check, int trigger) {
    boolean looksBack = !check.relation.forward() || !check.earlier.isEmpty();
    Doubt doubt = null;
    for (int use = 0; use < row.useCount; use++) {
      int cell = row.cellOf(use);
      Slot slot = row.slot(use) == 0 || cell == trigger ? null : key.slot(use);
      if (slot != null
          && (slot == check.historyFrom || slot == check.historyUntil)
          && ((looksBack && row.clock(cell) <= row.clock(trigger))
              || (check.closesWithHistory && slot == check.historyUntil))) {
        doubt = Doubt.first(doubt, key.undecided(cell, slot));
      }
    }
    return doubt;
  }

  /** Says that the trigger must learn of an outcome, though its verdict does not rest on it yet. */
  void lookAgain() {
    looksAgain = true;
  }

  /**
   * Says that all which the trigger at hand may still report was settled from this time on. Its
   * wait is counted from then, so that one partner's wait does not use up the next one's.
   */
  void awaitsNothingBefore(long clock) {
    if (noted > 0 && ofTrigger == null && ofHistory == null) {
      since = Math.max(since, clock);
    }
  }

  /** Whether the trigger at hand has met a record whose outcome is still to come. */
  boolean mayDecide() {
    return looksAgain;
  }

  /** Whether the trigger at hand has waited for an outcome, and is in no doubt any more. */
  private boolean hasDecided() {
    return (noted != Notes.ABSENT || hadSuspects) && !isInDoubt;
  }

  /** Whether the trigger at hand has waited for an outcome, and has proved to hold. */
  boolean hasHeld() {
    return hasDecided() && !mayBeBroken;
  }

  /** Says that a match is open, or that its report is held up. Its suspect must stay. */
  void mayYetReport(Supplier<String> id) {
    mayBeBroken = true;
    if (hadSuspects) {
      mayReport.add(id.get());
    }
  }

  /** Takes a doubt of the trigger, and returns whether its gap can wait for an outcome. */
  boolean putsOff(Doubt doubt) {
    isInDoubt = true;
    // What has been open for long is not waited for again by each trigger that meets it.
    long from = key.undecidedSince == 0 ? since : key.undecidedSince;
    return (doubt == Doubt.UNDECIDED
            || ofTrigger == Doubt.UNDECIDED
            || ofHistory == Doubt.UNDECIDED)
        && waitsUntil(from + Timing.OUTCOME_AWAITED);
  }

  /** Whether a report can wait, so that its chain may show a record of this time as it is. */
  boolean putsOffChain(long undecidedAt) {
    long until = undecidedAt + Timing.OUTCOME_AWAITED;
    return key.moment.frontier() < until && waitsUntil(until);
  }

  private boolean waitsUntil(long until) {
    looksAgain = true;
    restsOnOutcome = true;
    long end = Math.min(until, since + Timing.OUTCOME_AWAITED);
    boolean waits = key.moment.frontier() < end;
    holdsBack |= waits;
    holdsBackUntil = waits ? Math.min(holdsBackUntil, end) : holdsBackUntil;
    return waits;
  }

  /** Call it when a trigger has been judged. It takes and returns the time at which that is due. */
  long end(Check check, int use, long due) {
    if (hasDecided()) {
      clearRefutedSuspects(check, use);
    } else if (noted != Notes.ABSENT && !looksAgain) {
      takeSuspects(check, use).forEach(key.scope.keptSuspects::remove);
    }
    if (!looksAgain) {
      if (noted != Notes.ABSENT) {
        put(check, use, 0, Notes.ABSENT);
      }
      return due;
    }
    put(check, use, 0, holdsBack ? since : restsOnOutcome ? -since : 0);
    long next = nextLook(restsOnOutcome ? since : key.undecidedSince, key.moment.frontier());
    // What it finds after a rest must not lie in time that has read as healthy.
    boolean rests =
        key.rounds() >= ROUNDS_OF_A_COSTLY_LOOK
            && mayRest(check)
            && (holdsBack || TriggerState.of(row.use(use)).isUnderGap());
    if (rests) {
      next = key.moment.frontier() + Timing.RETRY;
      next = holdsBack ? Math.min(next, holdsBackUntil) : next;
    }
    next = due == TriggerLifecycle.DONE ? next : Math.min(due, next);
    if (rests || get(check, use, RESTS_UNTIL) != Notes.ABSENT) {
      put(check, use, RESTS_UNTIL, rests ? next : Notes.ABSENT);
    }
    return next;
  }

  /**
   * Until when a trigger is passed over after a costly look, or 0. Each look begins its searches
   * anew, so one in every slice could keep its key from catching up.
   */
  long restsUntil(Check check, int use) {
    return waits(check, use) && mayRest(check) ? Math.max(0, get(check, use, RESTS_UNTIL)) : 0;
  }

  /** The others must see each step, or each event while it is new. */
  private boolean mayRest(Check check) {
    return !check.hasSteps && key.busyIndex(check) == null;
  }

  /** A trigger that is given up under a gap holds nothing back any more. */
  void letGo(Check check, int use) {
    long note = note(check, use);
    if (note > 0) {
      put(check, use, 0, -note);
    }
  }

  /** Keeps a suspect if an outcome may decide it. Two notes have its id. */
  void keepSuspect(Trial trial, Report suspect, long grounds) {
    if (looksAgain) {
      key.scope.keptSuspects.add(suspect, grounds);
      noteSuspect(trial.check, trial.use, suspect.id());
    }
  }

  private void noteSuspect(Check check, int use, String id) {
    int at = 1;
    while (get(check, use, at) != Notes.ABSENT) {
      at += 2;
    }
    put(check, use, at, HexFormat.fromHexDigitsToLong(id, 0, ID_DIGITS_IN_A_NOTE));
    put(check, use, at + 1, HexFormat.fromHexDigitsToLong(id, ID_DIGITS_IN_A_NOTE, id.length()));
  }

  /** For a trigger that proves to be no event. */
  void clearSuspects(Check check, int use) {
    takeSuspects(check, use).forEach(this::clear);
  }

  private void clearRefutedSuspects(Check check, int use) {
    for (String id : takeSuspects(check, use)) {
      if (!mayReport.contains(id)) {
        clear(id);
        continue;
      }
      noteSuspect(check, use, id);
      if (!looksAgain) {
        key.scope.keptSuspects.remove(id);
      }
    }
  }

  /** Clearing one that has become a report does nothing. */
  private void clear(String id) {
    key.scope.keptSuspects.remove(id);
    key.scope.output.cleared.add(id);
  }

  private List<String> takeSuspects(Check check, int use) {
    List<String> ids = new ArrayList<>();
    HexFormat hex = HexFormat.of();
    for (int at = 1; get(check, use, at) != Notes.ABSENT; at += 2) {
      ids.add(hex.toHexDigits(get(check, use, at)) + hex.toHexDigits(get(check, use, at + 1)));
      put(check, use, at, Notes.ABSENT);
    }
    return ids;
  }

  private long note(Check check, int use) {
    return row.notes.isEmpty() ? Notes.ABSENT : get(check, use, 0);
  }

  private long get(Check check, int use, int number) {
    return row.notes.get(code(check, use, number));
  }

  private void put(Check check, int use, int number, long value) {
    row.notes.put(row.id(row.cellOf(use)), code(check, use, number), value);
  }

  private long code(Check check, int use, int number) {
    return Trial.code(check, row.id(row.cellOf(use)), Trial.NoteKind.AWAITS_OUTCOME, number);
  }
}
