package io.causeline.engine.judge;

import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.partition.TriggerState;
import io.causeline.engine.plan.Check;
import io.causeline.engine.state.Notes;
import io.causeline.engine.state.Row;

/**
 * Keeps a trigger that lacks an event whose class or kind no JVM has had. If a service brings that
 * name later, it was not misspelt, and the trigger is judged again. A note holds the time until
 * which it is kept.
 */
final class NameWait {
  private static final long KEPT_MICROS = 3_600_000_000L;
  private static final long LOOK_EVERY = Timing.NODE_SILENT;

  private final Key key;
  private final Row row;
  private final ClauseAllowances limits;

  NameWait(Key key, ClauseAllowances limits) {
    this.key = key;
    this.limits = limits;
    row = key.row;
  }

  /** Whether a trigger is kept, and must not be judged yet. */
  boolean holds(Check check, int use) {
    return wasKept(row, check, use) && (!check.target.unknownNames.isEmpty() || hasUnreadJoin());
  }

  static boolean wasKept(Row row, Check check, int use) {
    return TriggerState.of(row.use(use)).isUnderGap()
        && row.notes.get(code(row, check, use)) != Notes.ABSENT;
  }

  /** The JVM that brings the name may have run unheard, which only its first batch says. */
  private boolean hasUnreadJoin() {
    long read = key.moment.frontier() - Timing.RETRY;
    return key.graph().roster.all().stream().anyMatch(node -> node.joinedAt() > read);
  }

  /** Returns when such a trigger is due, or that it is done with. */
  long keep(Check check, int use) {
    long frontier = key.moment.frontier();
    long until = row.notes.get(code(row, check, use));
    // Under a rule that is misspelt, every trigger comes here.
    if (until == Notes.ABSENT && limits.of(check).awaitedNames().isRare(frontier)) {
      until = frontier + KEPT_MICROS;
      row.notes.put(row.id(row.cellOf(use)), code(row, check, use), until);
    }
    // It holds its key's later events back, and a hot key would fill up with them.
    return frontier < until && row.useCount < limits.busyKeyEvents
        ? frontier + LOOK_EVERY
        : TriggerLifecycle.DONE;
  }

  private static long code(Row row, Check check, int use) {
    return Trial.code(check, row.id(row.cellOf(use)), Trial.NoteKind.AWAITS_NAME, 0);
  }
}
