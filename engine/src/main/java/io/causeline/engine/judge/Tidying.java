package io.causeline.engine.judge;

import io.causeline.engine.host.Timing;
import io.causeline.engine.order.NotYet;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.Rows;
import io.causeline.rules.Clause;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Drops the events of a key that no trigger can need any more. */
final class Tidying {
  /** Tidying is never urgent. Its timers are multiples of this, so that they share few lists. */
  private static final long DELAY = 400_000;

  /** A row with so few uses is tidied once, when the last of them that expires soon has. */
  private static final int FEW_USES = 32;

  private static final long SOON = 70_000_000;
  private static final long RECENT = 1_000_000;

  /** Later than any clock, and safe to add one to. */
  private static final long FAR = Long.MAX_VALUE / 4;

  private final Key key;
  private final Row row;
  final Waypoints waypoints;
  private final int endedHistoriesMax;

  /** Whether nothing is left to do but to drop all the row, at the time that was returned. */
  boolean expiresWhole;

  private int rulesVersion = -1;

  /** By slot, with one for the uses that have been dropped. */
  private OfSlot[] slots = new OfSlot[0];

  /** By check: the clock of its oldest open trigger. The last is for slots with no check. */
  private long[] oldestTriggers = new long[0];

  /** The checks that have an open trigger. */
  private int[] open = new int[0];

  private int openCount;

  /** By slot. */
  boolean[] needsValues = new boolean[0];

  /**
   * @param keptFor how long after an event a new trigger can need it
   * @param history the one whose end frees its events
   * @param endKeptFor for the end of a history, how long that is remembered; otherwise 0
   * @param withPersists its check, if that names a {@code persists}
   */
  private record OfSlot(
      long keptFor,
      int check,
      boolean isEvent,
      boolean needsFirstReceive,
      @Nullable Slot history,
      long endKeptFor,
      @Nullable Check withPersists,
      boolean beginsSequence) {}

  Tidying(Key key, ClauseAllowances limits) {
    this.key = key;
    row = key.row;
    waypoints = new Waypoints(key);
    endedHistoriesMax = limits.endedHistoriesMax;
  }

  /** Call it as a visit begins. */
  void begin() {
    while (openCount > 0) {
      oldestTriggers[open[--openCount]] = FAR;
    }
    if (rulesVersion != key.plan.edition().version()) {
      rulesVersion = key.plan.edition().version();
      open = new int[key.plan.checksEver().size()];
      oldestTriggers = new long[open.length + 1];
      Arrays.fill(oldestTriggers, FAR);
      slots = new OfSlot[key.plan.slots().size() + 1];
      slots[0] = new OfSlot(FAR, open.length, false, false, null, 0, null, false);
      needsValues = new boolean[slots.length];
      for (Slot slot : key.plan.slots()) {
        slots[slot.id] = describe(slot);
        needsValues[slot.id] = slot.needsValues;
      }
    }
  }

  private OfSlot describe(Slot slot) {
    Check check = slot.check;
    if (slot.part == Slot.Part.TRIGGER) {
      return new OfSlot(FAR, open.length, false, slot.needsFirstReceive, null, 0, null, false);
    } else if (slot.retired) {
      return new OfSlot(-FAR, open.length, true, false, null, 0, null, false);
    }
    Slot history = slot.historyFrom;
    return new OfSlot(
        check == null || slot.lookBack == Clause.FOREVER ? FAR : slot.lookBack,
        check == null ? open.length : check.index,
        true,
        slot.needsFirstReceive,
        history,
        history != null && slot.part == Slot.Part.HISTORY_UNTIL ? key.endKeptFor(history) : 0,
        check != null && check.namesPersists ? check : null,
        check != null && check.earlier.contains(slot));
  }

  /** Says that a trigger stays open, and so holds back the events that it may need. */
  void noteOpen(Check check, long clock) {
    if (oldestTriggers[check.index] == FAR) {
      open[openCount++] = check.index;
    }
    oldestTriggers[check.index] = Math.min(oldestTriggers[check.index], clock);
    if (check.historyFrom != null) {
      Key.Lifetime history = key.lifetime(check.historyFrom);
      history.oldestTrigger = Math.min(history.oldestTrigger, clock);
    }
  }

  /**
   * Returns when to tidy again. It throws while it waits for a first receive.
   *
   * @param hasEnd whether the row has the end of any history
   * @param forgetBefore older events are dropped in any case
   */
  long run(boolean hasEnd, long forgetBefore) {
    long frontier = key.moment.frontier();
    long worstSkew = key.skewSince(0);
    // A large error of long ago would cost each flow one more visit, just to drop its last events.
    long recentSkew = key.skewSince(frontier - RECENT - 4 * Timing.CLOCK_ERROR_MAX);
    long recent = frontier - RECENT;
    long first = FAR;
    long lastSoon = 0;
    long last = 0;
    boolean seeksReceive = false;
    boolean keepsEnd = false;
    Slot historyAtHand = null;
    long freedThrough = 0;
    long freedAt = FAR;
    long[] words = row.words;
    int[] useWords = row.useWords();
    int[] useCells = row.useCells();
    for (int use = 0, end = row.useCount; use != end; use++) {
      int id = Use.slot(words[useWords[use]]);
      if (id == 0) {
        continue;
      }
      OfSlot slot = slots[id];
      int cell = useCells[use];
      if (slot.isEvent) {
        long clock = words[cell + Cell.CLOCK];
        long early = readEarlyBy(slot.withPersists, clock);
        // A trigger's clock can be later than that of an event which follows it.
        long expires = clock + slot.keptFor + early + (clock >= recent ? recentSkew : worstSkew);
        long unneededAt = expires < oldestTriggers[slot.check] ? expires : FAR;
        // A trigger after the end still needs the events that make it one.
        if (hasEnd
            && slot.history != null
            && !(slot.beginsSequence && oldestTriggers[slot.check] != FAR)) {
          if (slot.history != historyAtHand || early != 0) {
            Key.Lifetime history = key.lifetime(slot.history);
            freedThrough = history.endedAt;
            freedAt = freedAt(history, early + (freedThrough >= recent ? recentSkew : worstSkew));
            historyAtHand = early == 0 ? slot.history : null;
          }
          unneededAt = clock <= freedThrough && freedAt < unneededAt ? freedAt : unneededAt;
        }
        if (unneededAt < frontier || clock < forgetBefore) {
          if (slot.endKeptFor != 0 && slot.history != null) {
            rememberEnd(slot.history, slot.endKeptFor);
          }
          words[useWords[use]] = 0;
          continue;
        } else if (unneededAt < FAR) {
          first = Math.min(first, unneededAt);
          lastSoon = Math.max(lastSoon, unneededAt < frontier + SOON ? unneededAt : 0);
        }
        keepsEnd |= slot.endKeptFor != 0;
        last = Math.max(last, slot.withPersists == null ? clock + slot.keptFor : FAR);
      }
      seeksReceive |= slot.needsFirstReceive && FirstReceives.isLacking(row, cell);
    }
    long pathsEndAt = waypoints.keep();
    long soughtAt = seeksReceive ? seekFirstReceives() : FAR;
    boolean mayWait = !keepsEnd && row.useCount <= FEW_USES;
    expiresWhole =
        mayWait && openCount == 0 && last < frontier + SOON && soughtAt >= FAR && pathsEndAt >= FAR;
    if (expiresWhole) {
      // The frontier can lie a skew behind its slice's end, and an event is kept for another.
      return (last / DELAY + 1) * DELAY + 4 * Timing.CLOCK_ERROR_MAX;
    }
    long next =
        Math.min(Math.min(soughtAt, pathsEndAt), mayWait ? Math.max(first, lastSoon) : first);
    return next >= FAR ? Rows.NEVER : (next / DELAY + 2) * DELAY;
  }

  private long seekFirstReceives() {
    long soughtAt = FAR;
    NotYet asked = null;
    for (int use = 0; use < row.useCount; use++) {
      // A message that still lies in a mailbox would be sought in vain.
      if (slots[row.slot(use)].needsFirstReceive && !key.inMailbox.contains(row.cellOf(use))) {
        try {
          soughtAt = Math.min(soughtAt, FirstReceives.complete(key, row.cellOf(use)));
        } catch (NotYet question) {
          asked = question;
        }
      }
    }
    if (asked != null) {
      throw asked;
    }
    return soughtAt;
  }

  /** When an end frees the events up to it. While a trigger holds it back, that one is due. */
  private static long freedAt(Key.Lifetime history, long skew) {
    boolean frees =
        history.endedAt != Long.MAX_VALUE
            && history.starts <= 1
            && !history.isUndecided
            && history.endedAt + skew < history.oldestTrigger;
    return frees ? history.endedAt + skew : FAR;
  }

  /** An event must be kept for a {@code persists} that is confirmed later, and yet precedes it. */
  private long readEarlyBy(@Nullable Check check, long clock) {
    return check == null
        ? 0
        : Math.max(key.readEarlyBy(check, clock), key.readEarlyBy(check, key.moment.frontier()));
  }

  /** An end frees its key's events, so a later start must not pass for the first. */
  private void rememberEnd(Slot historyFrom, long keptFor) {
    key.scope.ended.add(
        key.historyCode(historyFrom), key.moment.frontier(), keptFor, endedHistoriesMax);
    for (int use = 0; use < row.useCount; use++) {
      if (row.slot(use) == historyFrom.id) {
        row.setUseFlag(use, Use.FOLLOWS_END, true);
      }
    }
  }
}
