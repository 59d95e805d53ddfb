package io.causeline.engine.judge;

import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.partition.TriggerState;
import io.causeline.engine.plan.Check;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Notes;
import io.causeline.engine.state.Row;

/**
 * Keeps the triggers that have given way under a gap, so that they get their reports once there is
 * time. A note holds the time until which one is kept, negated while it is being judged again.
 */
final class Postponements {
  private static final long RETRY_EVERY = 2 * Timing.RETRY;

  private final Key key;
  private final Row row;
  private final ClauseAllowances limits;

  Postponements(Key key, ClauseAllowances limits) {
    this.key = key;
    this.limits = limits;
    row = key.row;
  }

  /** Whether a trigger is put off, and must not be judged now. */
  boolean holds(Check check, int use) {
    long until =
        TriggerState.of(row.use(use)).isUnderGap() ? row.notes.get(code(check, use)) : Notes.ABSENT;
    if (until <= 0) {
      return false;
    } else if (!mayKeep(check, until)
        || !limits.takeRetry(check, key.scope, key.moment.frontier())) {
      return true;
    }
    row.notes.put(row.id(row.cellOf(use)), code(check, use), -until);
    return false;
  }

  /** Puts off a trigger that lies under a gap. Returns when it is due, or that it is done with. */
  long postpone(Check check, int use) {
    long frontier = key.moment.frontier();
    long noted = row.notes.get(code(check, use));
    long until = noted == Notes.ABSENT ? frontier + limits.postponedMicrosMax : Math.abs(noted);
    if (!mayKeep(check, until)) {
      return TriggerLifecycle.DONE;
    }
    row.notes.put(row.id(row.cellOf(use)), code(check, use), until);
    // It will not see the events and steps that come meanwhile, so it must begin afresh.
    row.setUseFlag(use, Use.UNMATCHED, false);
    row.setUseFlag(use, Use.WATCHING, false);
    return frontier + RETRY_EVERY;
  }

  /** A hot key would fill up with them, and thins out the events that they need. */
  private boolean mayKeep(Check check, long until) {
    return key.moment.frontier() < until
        && row.useCount < limits.busyKeyEvents
        && key.busyIndex(check) == null;
  }

  private long code(Check check, int use) {
    return Trial.code(check, row.id(row.cellOf(use)), Trial.NoteKind.POSTPONED, 0);
  }
}
