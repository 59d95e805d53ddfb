package io.causeline.engine.gap;

import io.causeline.engine.host.NodesById;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.loss.Loss;
import io.causeline.report.Gap;
import io.causeline.report.HangsOn;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one rule's triggers that are unchecked for one cause into gaps. Each new statement of a
 * gap makes the ledger and its clients handle all of it again, so only small gaps grow.
 */
final class TriggerGaps {
  private static final long SECOND = 1_000_000;

  /** A round with more keys, or with keys from more seconds, lists them in gaps that never grow. */
  private static final int TRICKLE_KEYS = 200;

  private static final int TRICKLE_SECONDS = 8;
  private static final int KEYS_PER_LIST = 5_000;

  /** Past this many keys that trickle in for one second, another gap takes the rest. */
  private static final int KEYS_PER_GROWING_GAP = 1_000;

  private static final int SPANS_PER_ROUND = 16;
  private static final long GROWS_FOR = 10 * SECOND;

  /** A gap is read whole, so further suspects go in parts of their own. */
  private static final int SUSPECTS_MAX = 20;

  /**
   * What the triggers have in common.
   *
   * @param node the lost node, for its own triggers. Others of their keys and times may be checked
   * @param lateCheck tells apart the late passes that will check them again; 0 if none will
   * @param unknownNames for {@link Doubt#UNKNOWN_CLASS}, those of the rule
   */
  record Subject(
      String rule,
      Doubt doubt,
      Incidents.@Nullable Head incident,
      @Nullable String node,
      long lateCheck,
      List<String> unknownNames) {
    Reason reason() {
      if (!unknownNames.isEmpty()) {
        return new Reason(doubt.cause, Gap.reasonOfUnknown(unknownNames));
      }
      String loss = incident == null ? "" : " (latest loss: " + incident.reason() + ")";
      return new Reason(doubt.cause, doubt.text + loss);
    }
  }

  private final Subject subject;
  private final @Nullable String incident;
  private final Progress progress;
  private final Gaps gaps;
  private final NodesById roster;
  private final List<Unchecked> round = new ArrayList<>();
  private final List<Unchecked> furtherSuspects = new ArrayList<>();
  private final Map<Long, Tally> keysBySecond = new LinkedHashMap<>();

  /** Gaps that name key ranges instead of keys. */
  private final List<Tally> spans = new ArrayList<>();

  private final Set<Tally> changed = new LinkedHashSet<>();

  /** One gap. The keys and suspects are only those that have not been said yet. */
  private final class Tally {
    final String id;
    final long openedAt = progress.reached();
    final @Nullable Set<Map<String, Object>> keys;
    final BitSet ranges = new BitSet();
    final List<Report> suspects = new ArrayList<>();
    long from = Long.MAX_VALUE;
    long to;
    int triggers;
    int suspectCount;

    Tally(boolean keyed, Object name) {
      String cause =
          incident + " " + subject.node + (subject.lateCheck == 0 ? "" : " " + subject.lateCheck);
      id = Ids.of(subject.rule, subject.doubt, cause, keyed, name);
      keys = keyed ? new LinkedHashSet<>() : null;
    }

    void add(Unchecked trigger) {
      from = Math.min(from, trigger.clock());
      to = Math.max(to, trigger.clock());
      triggers++;
      ranges.set(trigger.partition());
      if (keys != null) {
        keys.add(trigger.key());
      }
      if (trigger.suspect() != null && suspectCount++ < SUSPECTS_MAX) {
        suspects.add(trigger.suspect().hangingOn(hangsOn(trigger.culprit())));
      } else if (trigger.suspect() != null) {
        furtherSuspects.add(trigger);
      }
      changed.add(this);
    }

    private HangsOn hangsOn(@Nullable Loss loss) {
      return new HangsOn(
          incident == null ? id : incident,
          subject.reason().text(),
          loss == null || !loss.isOfKnownNode() ? null : roster.nameOf(loss.node()),
          loss == null ? null : Times.instant(loss.from()),
          loss == null || loss.cause() == null ? null : Reason.causeOf(loss.cause()));
    }

    boolean isWithin(long distance, long clock) {
      return clock >= from - distance && clock - distance <= to;
    }

    void state() {
      List<String> nodes = subject.node == null ? null : List.of(subject.node);
      var extent =
          keys == null
              ? new Gaps.Extent(nodes, null, ranges.stream().boxed().toList())
              : new Gaps.Extent(nodes, List.copyOf(keys), null);
      gaps.state(
          id,
          incident,
          List.of(subject.rule),
          from,
          to,
          subject.reason(),
          extent,
          List.copyOf(suspects));

      suspects.clear();
      if (keys != null) {
        keys.clear();
      }
    }
  }

  TriggerGaps(Subject subject, Progress progress, Gaps gaps, NodesById roster) {
    this.roster = roster;
    this.subject = subject;
    incident = subject.incident == null ? null : subject.incident.id();
    this.progress = progress;
    this.gaps = gaps;
  }

  void add(Unchecked trigger) {
    round.add(trigger);
  }

  /** States the gaps that are new or have grown. Returns false if none can grow any more. */
  boolean state() {
    long oldest = progress.reached() - GROWS_FOR;
    spans.removeIf(span -> span.openedAt < oldest);
    keysBySecond.values().removeIf(tally -> tally.openedAt < oldest);
    if (!round.isEmpty()) {
      round.sort(Comparator.comparingLong(Unchecked::clock));
      addToSpans(round.stream().filter(trigger -> trigger.key() == null).toList());
      addKeys(round.stream().filter(trigger -> trigger.key() != null).toList());
      round.clear();
      listFurtherSuspects();
      changed.forEach(Tally::state);
      changed.clear();
    }
    return !spans.isEmpty() || !keysBySecond.isEmpty();
  }

  private void listFurtherSuspects() {
    for (int at = 0; at < furtherSuspects.size(); at += SUSPECTS_MAX) {
      List<Unchecked> some =
          furtherSuspects.subList(at, Math.min(furtherSuspects.size(), at + SUSPECTS_MAX));
      boolean keyed = some.stream().allMatch(trigger -> trigger.key() != null);
      some.forEach(new Tally(keyed, Objects.requireNonNull(some.get(0).suspect()).id())::add);
    }
    furtherSuspects.clear();
  }

  private void addKeys(List<Unchecked> keyed) {
    List<Unchecked> left = new ArrayList<>();
    for (Unchecked trigger : keyed) {
      Tally span = spanNear(trigger.clock(), 0);
      if (span != null && span.ranges.get(trigger.partition())) {
        span.add(trigger);
      } else {
        left.add(trigger);
      }
    }
    long seconds = left.stream().mapToLong(trigger -> trigger.clock() / SECOND).distinct().count();
    if (left.size() > TRICKLE_KEYS || seconds > TRICKLE_SECONDS) {
      list(left);
      return;
    }
    for (Unchecked trigger : left) {
      Tally tally =
          keysBySecond.computeIfAbsent(trigger.clock() / SECOND, second -> new Tally(true, second));
      if (tally.triggers >= KEYS_PER_GROWING_GAP) {
        tally = new Tally(true, List.of(trigger.clock(), trigger.partition()));
        keysBySecond.put(trigger.clock() / SECOND, tally);
      }
      tally.add(trigger);
    }
  }

  private void list(List<Unchecked> keyed) {
    for (int at = 0; at < keyed.size(); at += KEYS_PER_LIST) {
      Unchecked first = keyed.get(at);
      // Every monitor flags its own keys for one loss, and short lists can share a gap.
      Object name =
          keyed.size() <= TRICKLE_KEYS
              ? List.of(progress.reached() / SECOND)
              : List.of(first.clock(), first.partition());
      Tally tally = new Tally(true, name);
      keyed.subList(at, Math.min(keyed.size(), at + KEYS_PER_LIST)).forEach(tally::add);
    }
  }

  /** Triggers less than a second apart share a gap, and further apart if there would be many. */
  private void addToSpans(List<Unchecked> unkeyed) {
    long distance = SECOND;
    while (pauses(unkeyed, distance) > SPANS_PER_ROUND) {
      distance *= 2;
    }
    for (Unchecked trigger : unkeyed) {
      Tally span = spanNear(trigger.clock(), distance);
      if (span == null) {
        span = new Tally(false, trigger.clock() / SECOND);
        spans.add(span);
      }
      span.add(trigger);
    }
  }

  private @Nullable Tally spanNear(long clock, long distance) {
    for (int at = spans.size() - 1; at >= 0; at--) {
      if (spans.get(at).isWithin(distance, clock)) {
        return spans.get(at);
      }
    }
    return null;
  }

  /** How often triggers, in order of time, are further apart than this. */
  private static int pauses(List<Unchecked> triggers, long distance) {
    int pauses = 0;
    for (int at = 1; at < triggers.size(); at++) {
      pauses += triggers.get(at).clock() - triggers.get(at - 1).clock() > distance ? 1 : 0;
    }
    return pauses;
  }
}
