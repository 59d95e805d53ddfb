package io.causeline.conformance;

import io.causeline.conformance.Recording.Entry;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleSet;
import io.causeline.wire.EventKind;
import io.causeline.wire.Mark;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The death of the last node, whose successor ships all but what it still owed. It owes more than a
 * real one, which has only so many threads.
 *
 * @param shippedThrough its own sender's last batch ends at or before this time
 * @param foundAt when the successor gets its lock
 */
record KilledContainer(int node, long shippedThrough, long foundAt, Set<Entry> owed) {
  static final KilledContainer NONE = new KilledContainer(0, Long.MAX_VALUE, 0, Set.of());

  /** With a batch's length and its delay on top, the node is still not silent. */
  private static final long PROMPT_MICROS = 2_300_000;

  private static final Set<Twist> OWN_TWISTS = Set.of(Twist.REMOVED_NODE, Twist.KILLED_CONTAINER);

  /** A send that is owed stands for a confirmed write or an unhandled message. */
  private static final Set<RecordKind> AFTER_THE_FACT =
      Set.of(RecordKind.START, RecordKind.FAIL, RecordKind.DEAD_LETTER, RecordKind.SEND);

  static KilledContainer draw(Recording recording, long diedBy, long tickMicros, Dice dice) {
    int node = recording.nodes.size();
    List<Entry> entries = recording.nodes.get(node - 1);
    long last = entries.stream().mapToLong(entry -> entry.clock).max().orElseThrow();
    long shippedThrough = last - 1 - tickMicros * dice.pick(0, 10, 40);
    Map<Entry, Integer> names = new HashMap<>();
    recording.nodes.forEach(all -> all.forEach(entry -> count(recording, entry, 1, names)));
    // An agent writes an actor's start before the actor does anything else.
    names.replaceAll((entry, count) -> entry.kind == RecordKind.START ? count + 1 : count);
    Set<Entry> owed = new HashSet<>();
    for (int at = entries.size() - 1; at >= 0; at--) {
      Entry entry = entries.get(at);
      if (entry.clock > shippedThrough
          && names.getOrDefault(entry, 0) == 0
          && mayBeOwed(entry)
          && dice.percent(80)) {
        owed.add(entry);
        count(recording, entry, -1, names);
      }
    }
    long foundAt = diedBy + dice.pick(0, 300, 2_000, 2_000, 8_000, 20_000) * 1_000L;
    return new KilledContainer(node, shippedThrough, foundAt, owed);
  }

  private static void count(Recording recording, Entry by, int change, Map<Entry, Integer> names) {
    for (long named : new long[] {by.cause, by.previous}) {
      if (Stamp.isRecord(named)) {
        names.merge(recording.entry(named), change, Integer::sum);
      }
    }
  }

  /** A write's mark is made before any byte leaves, as a send's record is. */
  private static boolean mayBeOwed(Entry entry) {
    if (entry.shape == null) {
      return entry.kind != RecordKind.STOP;
    }
    Mark mark = entry.shape.mark();
    EventKind event =
        entry.shape.standsFor() != null ? entry.shape.standsFor() : entry.kind.event();
    if (mark == Mark.WRITE || mark.writesJournal() || event == EventKind.SEND) {
      return false;
    }
    return event != EventKind.RECEIVE
        || (entry.shape.types().isEmpty() && entry.kind != RecordKind.TENTATIVE);
  }

  Notice.Scope scope() {
    return owed.stream().allMatch(entry -> entry.onStrand || AFTER_THE_FACT.contains(entry.kind))
        ? Notice.Scope.OWED_EVENTS
        : Notice.Scope.OWED;
  }

  /** If its successor is prompt, no rule on sends and receives may lack an event. */
  boolean isNeedless(Gap gap, RuleSet rules, Set<Twist> twists) {
    return node != 0
        && foundAt - shippedThrough < PROMPT_MICROS
        && twists.stream().allMatch(it -> Twist.HARMLESS.contains(it) || OWN_TWISTS.contains(it))
        && (gap.cause() == Cause.NEAR_LOSS || gap.cause() == Cause.NODE_KILLED)
        && rules.rules().stream()
            .anyMatch(rule -> gap.rules().contains(rule.name()) && !namesOwed(rule));
  }

  private static boolean namesOwed(Rule rule) {
    return rule.patterns().stream().anyMatch(pattern -> pattern.kind().mayBeOwed())
        || rule.clauses().stream().anyMatch(clause -> clause.withinSteps() != Clause.NONE);
  }

  /** Its successor's last batch vouches for the time up to this. */
  long vouchedThrough() {
    return Slices.lastMicro(Slices.of(foundAt + 1));
  }
}
