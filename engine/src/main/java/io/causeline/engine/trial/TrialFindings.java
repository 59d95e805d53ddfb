package io.causeline.engine.trial;

import io.causeline.engine.GrowingReports;
import io.causeline.engine.past.Window;
import io.causeline.report.Cause;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.report.study.Tried;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Keeps a bounded summary of what a trial's engine finds. */
final class TrialFindings {
  private static final int IDS_MOST = 100_000;
  private static final int VIOLATIONS_MOST = 10_000;
  private static final int GROUPS_OF_A_RULE_MOST = 100;
  private static final int GAPS_MOST = 5_000;
  private static final int REASONS_OF_A_RULE_MOST = 10;
  private static final int EVENT_BYTES = 500;

  private final Function<Report, String> groupOf;
  private final long eventsMost;
  private final GrowingReports growing;
  private final LongLinkedOpenHashSet latestIds = new LongLinkedOpenHashSet();
  private final Map<String, Map<String, Tried.Group>> groups = new HashMap<>();
  private final Map<String, List<Tried.Violation>> violations = new HashMap<>();
  private final Map<String, Report> suspects = new HashMap<>();
  private final Map<String, Gap> gaps = new LinkedHashMap<>();
  private final Map<String, Set<String>> errors = new HashMap<>();
  private final long[] checkedThrough = new long[Keys.PARTITIONS];
  private long settledBy = Long.MAX_VALUE;
  private long eventsKept;
  private int violationsKept;

  TrialFindings(Function<Report, String> groupOf, long heapBytes) {
    this.groupOf = groupOf;
    eventsMost = heapBytes / 2 / EVENT_BYTES;
    growing = new GrowingReports(eventsMost, this::keep);
  }

  void add(Findings findings, long time) {
    for (Report report : findings.reports()) {
      boolean isNew = latestIds.add(Keys.code(report.id()));
      if (!report.events().isEmpty()) {
        growing.add(report, isNew, time);
      } else if (isNew) {
        list(report, null);
      }
      if (latestIds.size() > IDS_MOST) {
        latestIds.removeFirstLong();
      }
    }
    growing.advance(time);
    findings.gaps().forEach(this::add);
    findings.reports().forEach(report -> clear(report.id()));
    findings.cleared().forEach(this::clear);
    findings.checkedThrough().forEach((partition, through) -> checkedThrough[partition] = through);
    findings
        .counts()
        .forEach(
            (rule, counts) ->
                errors.computeIfAbsent(rule, unused -> new TreeSet<>()).addAll(counts.errors()));
  }

  private void clear(String suspect) {
    suspects.values().removeIf(it -> it.id().equals(suspect));
  }

  @Nullable Report suspectOf(String rule) {
    return suspects.get(rule);
  }

  /** Past the limit, gaps with one cause become one. */
  void add(Gap gap) {
    for (Report suspect : gap.suspects()) {
      if (eventsKept < eventsMost && suspects.putIfAbsent(suspect.rule(), suspect) == null) {
        eventsKept += suspect.events().size();
      }
    }
    boolean hasRoom = gaps.size() < GAPS_MOST || gaps.containsKey(gap.id());
    gaps.merge(
        hasRoom ? gap.id() : gap.cause() + " " + gap.isOfMissingRecords(),
        gap.withSuspects(List.of()).withKeys(null),
        Gap::widenedBy);
  }

  long checkedThrough() {
    return LongStream.of(checkedThrough).min().orElseThrow();
  }

  /** The counts end where checking does, so a report that is ahead of that is left out. */
  void finish() {
    settledBy = Slices.lastMicro(Slices.endedBy(checkedThrough()));
    growing.advance(Long.MAX_VALUE);
  }

  private void keep(Report report) {
    Instant at = report.settledAt();
    if (Times.micros(at) > settledBy) {
      return;
    }
    String id = groupOf.apply(report);
    Map<String, Tried.Group> own = groups.computeIfAbsent(report.rule(), unused -> new HashMap<>());
    Tried.Group old = own.get(id);
    if (old != null) {
      Instant first = at.isBefore(old.first()) ? at : old.first();
      Instant last = at.isAfter(old.last()) ? at : old.last();
      own.put(id, new Tried.Group(id, old.clause(), old.count() + 1, first, last, old.example()));
    } else if (own.size() < GROUPS_OF_A_RULE_MOST) {
      boolean hasRoom = eventsKept < (own.isEmpty() ? eventsMost : eventsMost / 2);
      eventsKept += hasRoom ? report.events().size() : 0;
      own.put(id, new Tried.Group(id, report.clause(), 1, at, at, hasRoom ? report : null));
    }
    list(report, id);
  }

  private void list(Report report, @Nullable String group) {
    if (violationsKept < VIOLATIONS_MOST) {
      violationsKept++;
      violations
          .computeIfAbsent(report.rule(), unused -> new ArrayList<>())
          .add(new Tried.Violation(report.id(), group, report.settledAt(), report.bindings()));
    }
  }

  /** The largest first. */
  List<Tried.Group> groupsOf(String rule) {
    return groups.getOrDefault(rule, Map.of()).values().stream()
        .sorted(
            Comparator.comparingLong(Tried.Group::count)
                .reversed()
                .thenComparing(Tried.Group::first))
        .toList();
  }

  List<Tried.Violation> violationsOf(String rule) {
    return violations.getOrDefault(rule, List.of()).stream()
        .filter(it -> Times.micros(it.settledAt()) <= settledBy)
        .sorted(Comparator.comparing(Tried.Violation::settledAt))
        .toList();
  }

  Set<String> errorsOf(String rule) {
    return errors.getOrDefault(rule, Set.of());
  }

  /** Those that hide triggers come first. The others matter only if some trigger is unchecked. */
  List<Tried.Unseen> gapsOf(String rule, Window window, boolean anyIsUnchecked) {
    Map<String, Tried.Unseen> byReason = new LinkedHashMap<>();
    for (Gap gap : gaps.values()) {
      long from = Math.max(window.from(), Times.micros(gap.from()));
      long to = gap.to() == null ? window.to() : Math.min(window.to(), Times.micros(gap.to()));
      boolean hides = hidesTriggers(gap);
      if (from <= to && gap.rules().contains(rule) && (hides || anyIsUnchecked)) {
        var part = new Tried.Unseen(reasonOf(gap), Times.instant(from), Times.instant(to), hides);
        byReason.merge(part.reason(), part, TrialFindings::joined);
      }
    }
    return byReason.values().stream()
        .sorted(Comparator.comparing(it -> !it.hidesTriggers()))
        .limit(REASONS_OF_A_RULE_MOST)
        .toList();
  }

  /** The engine words these for a rule that is installed, on monitors that have read all. */
  private static String reasonOf(Gap gap) {
    if (gap.cause() == Cause.RULE_CHANGED) {
      return "agents did not yet record what the rule needs";
    }
    return gap.cause() == Cause.NEAR_SKIP
        ? "events that could change the verdict are older than what the trial read or could keep"
        : gap.reason();
  }

  private static boolean hidesTriggers(Gap gap) {
    Cause cause = gap.cause();
    return cause == null || cause.compareTo(Cause.NEAR_LOSS) < 0 || cause == Cause.NEVER_RECORDED;
  }

  private static Tried.Unseen joined(Tried.Unseen one, Tried.Unseen other) {
    return new Tried.Unseen(
        one.reason(),
        Collections.min(List.of(one.from(), other.from())),
        Collections.max(List.of(one.to(), other.to())),
        one.hidesTriggers() || other.hidesTriggers());
  }
}
