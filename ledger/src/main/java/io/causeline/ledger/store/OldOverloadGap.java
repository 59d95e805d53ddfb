package io.causeline.ledger.store;

import io.causeline.ledger.View;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.StoredGap;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * The open gap that the leader asked for under overload, up to format 10. Entries of those formats
 * still move it as they did, and the first later one closes it.
 *
 * @param ids its parts, since rules reach back by different times
 * @param rulesVersion the rules that it names
 * @param behindAt when it opened, or checking was last far behind
 * @param promisedBefore {@link View#promisedThrough} as it was before the latest entry
 * @param lateThrough what was settled after this time had its report, or another gap, in time
 */
public record OldOverloadGap(
    List<String> ids, int rulesVersion, long behindAt, long promisedBefore, long lateThrough) {

  /** In place of a time, in a {@code Flag} that opens it. */
  public static final long UNTIL_CAUGHT_UP = Long.MAX_VALUE;

  /** While it is open, the time that readers are told is this far behind the ledger's. */
  private static final long TOLD_BEHIND_MICROS = 4_500_000;

  /** Checking that is less behind than this has caught up. */
  private static final long CAUGHT_UP_MICROS = 3_000_000;

  /** Waiting for a silent node does not put checking this far behind. */
  private static final long FAR_BEHIND_MICROS = 7_300_000;

  /** After a skip the monitors are up to date for a moment, and as overloaded as before. */
  private static final long STAYS_OPEN_MICROS = 8_000_000;

  /** The rest of the promised 10 seconds is for storing the answer. */
  private static final long LATE_MICROS = 9_500_000;

  /** Stores these open gaps, in place of any earlier ones, which start further back. */
  public static void open(List<Gap> parts, State state, Database.Writing writing) {
    Head head = state.head;
    List<String> named = parts.stream().flatMap(part -> part.rules().stream()).toList();
    // The rules may have changed while the leader's write was on its way. It then asks again.
    boolean namesAll =
        state.rules.current().rules().stream()
            .allMatch(it -> !it.on() || named.contains(it.name()));
    OldOverloadGap earlier = head.overloadGap;
    if (!namesAll || (earlier == null && lag(head.time, head) < CAUGHT_UP_MICROS)) {
      return;
    }
    List<String> ids = parts.stream().map(Gap::id).toList();
    int version = state.rules.current().version();
    parts.forEach(new GapWriter(head, writing)::add);
    if (earlier == null) {
      head.overloadGap = new OldOverloadGap(ids, version, head.time, head.promisedThrough(), 0);
    } else {
      earlier.close(earlier.lateThrough, head, writing);
      head.overloadGap =
          new OldOverloadGap(ids, version, earlier.behindAt, earlier.promisedBefore, 0);
    }
    head.advance(View.UNDER_OPEN_GAP, head.time - TOLD_BEHIND_MICROS);
  }

  /** Call it before an entry's commands. Its time is about when the entry before it was stored. */
  public static void follow(long time, State state, Database.Writing writing) {
    Head head = state.head;
    OldOverloadGap before = head.overloadGap;
    if (before == null) {
      return;
    }
    long lag = lag(time, head);
    var now =
        new OldOverloadGap(
            before.ids,
            before.rulesVersion,
            lag >= FAR_BEHIND_MICROS ? time : before.behindAt,
            head.promisedThrough(),
            time - before.promisedBefore > LATE_MICROS ? time - LATE_MICROS : before.lateThrough);
    long told = head.cursors.getOrDefault(View.UNDER_OPEN_GAP, 0L);
    boolean mayGoOn =
        time - now.behindAt < STAYS_OPEN_MICROS
            && state.roster.list().stream().anyMatch(it -> it.status() == NodeState.Status.LIVE);
    head.overloadGap = now;
    if (now.rulesVersion != state.rules.current().version()
        || (lag < CAUGHT_UP_MICROS && !mayGoOn)) {
      head.overloadGap = null;
      long end = told > now.promisedBefore ? Math.max(told, now.lateThrough) : now.lateThrough;
      now.close(end, head, writing);
    } else {
      head.advance(View.UNDER_OPEN_GAP, time - TOLD_BEHIND_MICROS);
    }
  }

  /** It keeps all the time that readers were told of on its strength. */
  public static void end(Head head, Database.Writing writing) {
    OldOverloadGap open = head.overloadGap;
    if (open != null) {
      head.overloadGap = null;
      open.close(head.cursors.getOrDefault(View.UNDER_OPEN_GAP, 0L), head, writing);
    }
  }

  private static long lag(long time, Head head) {
    return time - Collections.min(head.checkedThrough);
  }

  private void close(long end, Head head, Database.Writing writing) {
    for (String id : ids) {
      Gap part = Objects.requireNonNull(writing.get(Layout.gap(id), StoredGap.class)).gap();
      long to = Math.max(Times.micros(part.from()), end);
      new GapWriter(head, writing).add(part.endingAt(Times.instant(to)));
    }
  }
}
