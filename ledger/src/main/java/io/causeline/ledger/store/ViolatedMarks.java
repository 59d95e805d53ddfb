package io.causeline.ledger.store;

import io.causeline.ledger.StoredRules;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.RuleCounts;
import io.causeline.report.ViolatedCounts;
import io.causeline.report.ViolatedTrigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Counts each violated trigger once, however many passes find it. Each has a mark, which goes when
 * no pass can meet that trigger again. The marks of one command are listed together for that.
 *
 * @param oldestList the number of the oldest list that is still stored
 * @param unmarkedThrough a trigger that was settled by then may have been counted and have no mark
 */
record ViolatedMarks(ViolatedCounts counts, long oldestList, long nextList, long unmarkedThrough) {
  /** By default the records that a pass could go through again are kept for a sixth of this. */
  static final long KEPT_MICROS = Duration.ofHours(1).toNanos() / 1_000;

  /** The head has a count for each second that is not due, so it waits no longer for a laggard. */
  private static final long WAIT_MICROS_MAX = Duration.ofMinutes(1).toNanos() / 1_000;

  /** More than come with a command, and few enough for one entry. */
  private static final int DROPS_PER_COMMAND = 2 * Command.Violated.TRIGGERS_MAX;

  record MarkList(long latestSettledAt, List<Long> codes) {}

  /** Call it before each command. What an earlier format has counted is taken over. */
  static void begin(Command.Entry entry, State state) {
    Head head = state.head;
    if (head.violated != null || !OldEntries.marksViolated(entry)) {
      return;
    }
    List<ViolatedCounts.Count> counts = new ArrayList<>();
    for (StoredRules.Installed rule : state.rules.current().rules()) {
      RuleCounts old = head.counts.getOrDefault(rule.name(), RuleCounts.NONE);
      counts.add(
          new ViolatedCounts.Count(
              rule.name(), rule.installedAt(), 0, old.violated(), old.assumed()));
    }
    long counted = head.checkedThrough.stream().reduce(0L, Math::max);
    head.violated = new ViolatedMarks(new ViolatedCounts(counts), 0, 0, counted);
  }

  /** The counts that readers get. */
  static Map<String, RuleCounts> counts(Head head, RuleBook rules) {
    return head.violated == null
        ? head.counts
        : head.violated.counts.current(rules.installedAt()).raise(head.counts, dueThrough(head));
  }

  static void add(
      List<ViolatedTrigger> triggers, RuleBook rules, Head head, Database.Writing writing) {
    ViolatedMarks known = Objects.requireNonNull(head.violated).withoutOld(head, writing);
    List<ViolatedTrigger> fresh = new ArrayList<>();
    for (ViolatedTrigger trigger : triggers) {
      String mark = Layout.violated(trigger.code());
      if (trigger.settledAt() > known.unmarkedThrough && !writing.has(mark)) {
        writing.mark(mark);
        fresh.add(trigger);
      }
    }
    long next = known.nextList;
    if (!fresh.isEmpty()) {
      long latest = fresh.stream().mapToLong(ViolatedTrigger::settledAt).max().orElseThrow();
      List<Long> codes = fresh.stream().map(ViolatedTrigger::code).toList();
      writing.put(Layout.violatedList(next++), new MarkList(latest, codes));
    }
    ViolatedCounts counts = known.counts.plus(fresh, dueThrough(head)).current(rules.installedAt());
    head.violated = new ViolatedMarks(counts, known.oldestList, next, known.unmarkedThrough);
  }

  /** Age goes by {@code checkedThrough}, since a replay follows an outage of any length. */
  private ViolatedMarks withoutOld(Head head, Database.Writing writing) {
    long cutOff = Collections.min(head.checkedThrough) - KEPT_MICROS;
    if (head.oldestMarksAt >= cutOff) {
      return this;
    }
    long oldest = oldestList;
    long unmarked = unmarkedThrough;
    for (int dropped = 0; oldest < nextList && dropped < DROPS_PER_COMMAND; oldest++) {
      String key = Layout.violatedList(oldest);
      MarkList list = Objects.requireNonNull(writing.get(key, MarkList.class));
      if (list.latestSettledAt >= cutOff) {
        head.oldestMarksAt = list.latestSettledAt;
        break;
      }
      list.codes.forEach(code -> writing.delete(Layout.violated(code)));
      writing.delete(key);
      dropped += list.codes.size();
      unmarked = Math.max(unmarked, list.latestSettledAt);
    }
    return new ViolatedMarks(counts, oldest, nextList, unmarked);
  }

  private static long dueThrough(Head head) {
    return Math.max(Collections.min(head.checkedThrough), head.time - WAIT_MICROS_MAX);
  }
}
