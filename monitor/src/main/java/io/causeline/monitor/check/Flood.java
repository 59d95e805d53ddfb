package io.causeline.monitor.check;

import io.causeline.engine.Engine;
import io.causeline.engine.loss.Ids;
import io.causeline.report.Event;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a rule that is broken all the time from filling the ledger and crowding out the others.
 * Each rule may store 40 reports, and 2,000 chain events, a second. Its further reports become a
 * gap.
 */
final class Flood {
  private static final long MICROS_PER_EVENT = 500;
  private static final long MICROS_PER_REPORT = 25_000;
  private static final long MICROS_PER_SUSPECT = 2_000_000;

  /** A rule that has been quiet may use this much of its allowance at once. */
  private static final long SAVED_UP_MICROS = 25_000_000;

  /** No clock whose records are judged has a larger error. */
  private static final Duration MARGIN = Duration.ofNanos(1_000L * Engine.CLOCK_ERROR_MICROS_MAX);

  private static final long GAP_SECONDS = 10;
  private static final int ADMITTED_REMEMBERED = 20_000;

  private final Set<String> admitted = new LinkedHashSet<>();

  private final Map<String, Long> reportsSpentUntil = new HashMap<>();
  private final Map<String, Long> suspectsSpentUntil = new HashMap<>();

  /** Whether the report's rule may still store it. If so, it is charged. */
  boolean admits(Report report, long now) {
    // A report that was stored must be let grow, or it would lack the other half of its race.
    if (!admitted.contains(report.id())
        && !charge(reportsSpentUntil, report, MICROS_PER_REPORT, now)) {
      return false;
    }
    if (admitted.add(report.id()) && admitted.size() > ADMITTED_REMEMBERED) {
      admitted.remove(admitted.iterator().next());
    }
    return true;
  }

  /** Suspects have a small allowance of their own. Their gap stands with or without them. */
  boolean admitsSuspect(Report suspect, long now) {
    return charge(suspectsSpentUntil, suspect, MICROS_PER_SUSPECT, now);
  }

  private static boolean charge(Map<String, Long> spentUntil, Report report, long least, long now) {
    long spent = Math.max(spentUntil.getOrDefault(report.rule(), now), now);
    if (spent - now >= SAVED_UP_MICROS) {
      return false;
    }
    long cost = Math.max(least, report.events().size() * MICROS_PER_EVENT);
    spentUntil.put(report.rule(), spent + cost);
    return true;
  }

  /** The gap that stands for a report. Those of one rule and time merge, on all monitors. */
  static Gap instead(Report report) {
    // Of a concurrent pair, either event may count as the trigger.
    List<Instant> times =
        report.events().stream()
            .filter(it -> it.id().equals(report.trigger()) || report.matches().contains(it.id()))
            .map(Event::time)
            .sorted()
            .toList();
    Instant last = times.get(times.size() - 1);
    return new Gap(
        Ids.of("flood", report.rule(), last.getEpochSecond() / GAP_SECONDS),
        List.of(report.rule()),
        times.get(0).minus(MARGIN),
        last.plus(MARGIN),
        "the rule is broken too often for every report to be stored",
        null,
        null,
        null,
        List.of());
  }
}
