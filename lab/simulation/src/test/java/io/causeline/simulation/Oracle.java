package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;

import io.causeline.monitor.ShownOverdue;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.causeline.simulation.Workload.Shipment;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Holds what the ledger says against what really happened, after every write. */
final class Oracle {
  private static final long WINDOW = 2 * SECOND;
  private static final long LONG_WINDOW = 25 * SECOND;

  /** More than the nodes' clocks differ by. */
  private static final long SLACK = 50 * MILLI;

  private final World world;
  private final Map<Violation, String> reportIds = new HashMap<>();
  private final Set<Violation> known = new HashSet<>();
  private final List<Violation> open = new ArrayList<>();

  /** The violations that have a gap and no report. */
  private final List<Violation> unreported = new ArrayList<>();

  /** For each of those, the version of a gap that last left it unchecked. */
  private final Map<Violation, Gap> standing = new HashMap<>();

  private final List<Shipment> undecided = new ArrayList<>();
  private int shipmentsSeen;
  int violations;

  /** What is settled after the rules were removed is no violation. */
  long rulesEndAt = Long.MAX_VALUE;

  /** The longest that a violation has waited for its report or gap. */
  long longestWait;

  /** The oldest that {@code checkedThrough} has been. */
  long longestLag;

  final NavigableMap<Long, Integer> spareFormSince = new TreeMap<>(Map.of(0L, 0));

  /**
   * How many new gaps have begun in time that had long been passed, and was under a gap already.
   */
  int repeatedGaps;

  private final HealthyTime healthy = new HealthyTime();
  private long checkedThrough;

  /** The latest {@code checkedThrough} that any monitor has shown. */
  private long told;

  private final Set<Violation> answered = new HashSet<>();

  /** The ids of the gaps that a monitor has shown before the ledger had them. */
  final Set<String> shownUnstored = new HashSet<>();

  private record Violation(String rule, Shipment shipment) {
    int partition() {
      return Keys.partition(rule, List.of(shipment.id));
    }

    long settlesAfter() {
      return switch (rule) {
        case "confirmed" -> WINDOW;
        case "billed-soon" -> LONG_WINDOW;
        case "billed" -> shipment.doneAt - shipment.releasedAt;
        default -> 0;
      };
    }

    @Override
    public String toString() {
      return "%s for shipment %d, released at %s on %s"
          .formatted(rule, shipment.id, Timeline.show(shipment.releasedAt), shipment.releasedOn);
    }
  }

  Oracle(World world) {
    this.world = world;
  }

  void stored(List<Report> reports) {
    reports.forEach(this::checkIsTrue);
    world.ledger.view().counts().forEach(this::checkCounts);
    noteNewViolations();
    long now = world.timeline.now();
    noteTold(world.ledger.checkedThrough());
    checkedThrough = world.ledger.checkedThrough();
    healthy.told(checkedThrough, now);
    for (Violation violation : List.copyOf(open)) {
      if (reportIds.containsKey(violation) || isUnderGap(violation)) {
        open.remove(violation);
        unreported.add(violation);
        noteAnswer(violation);
      } else if (violation.shipment().releasedAt + violation.settlesAfter() + SLACK
          < checkedThrough) {
        throw new AssertionError("silent miss: " + violation);
      }
    }
    unreported.removeIf(reportIds::containsKey);
    unreported.forEach(this::checkAGapStillStands);
  }

  /** Takes what a monitor shows its readers ahead of the ledger. */
  void shown(ShownOverdue overdue) {
    if (overdue.checkedThrough() <= told && overdue.unstored().isEmpty()) {
      return;
    }
    noteNewViolations();
    noteTold(overdue.checkedThrough());
    overdue.unstored().forEach(part -> shownUnstored.add(part.id()));
    for (Violation violation : open) {
      if (overdue.after(0).stream().anyMatch(part -> covers(part, violation))) {
        noteAnswer(violation);
      } else if (violation.shipment().releasedAt + violation.settlesAfter() + SLACK
              < overdue.checkedThrough()
          // A match may have had its gap before it was broken, with no write since.
          && world.ledger.gaps.values().stream().noneMatch(it -> leavesUnchecked(it, violation))) {
        throw new AssertionError("silent miss, ahead of the ledger: " + violation);
      }
    }
  }

  private void noteTold(long through) {
    longestLag = Math.max(longestLag, told == 0 ? 0 : world.timeline.now() - told);
    told = Math.max(told, through);
  }

  private void noteAnswer(Violation violation) {
    if (answered.add(violation)) {
      long settledAt = violation.shipment().trueReleasedAt + violation.settlesAfter();
      longestWait = Math.max(longestWait, world.timeline.now() - settledAt);
    }
  }

  /**
   * Takes a gap before it is stored. Only a JVM that joins late, or a write that the ledger cannot
   * read, may put old time in doubt.
   */
  void checkSparesHealthyTime(Gap gap) {
    long now = world.timeline.now();
    if (!healthy.isEnteredBy(gap, now)
        || gap.cause() == Cause.RAN_UNHEARD
        || gap.cause() == Cause.NOT_STORED) {
      return;
    }
    repeatedGaps += world.ledger.gaps.containsKey(gap.id()) ? 0 : 1;
    long end = healthy.endsAt(now);
    for (Shipment shipment : world.workload.shipments) {
      if (shipment.releasedAt != 0
          && shipment.releasedAt < end
          && spans(gap, shipment.releasedAt)) {
        gap.rules().forEach(rule -> checkWasInDoubt(new Violation(rule, shipment), gap));
      }
    }
  }

  private void checkWasInDoubt(Violation trigger, Gap gap) {
    boolean isTrigger =
        Workload.RULE_NAMES.contains(trigger.rule())
            || spareFormSince.floorEntry(trigger.shipment().releasedAt).getValue() != 0;
    if (isTrigger && covers(gap, trigger) && !isUnderGap(trigger)) {
      throw new AssertionError(
          "read as healthy, and now has a gap: %s: %s".formatted(trigger, gap.reason()));
    }
  }

  /** A reader takes a trigger for held if late checking has left nothing under all its gaps. */
  @SuppressWarnings("ReferenceEquality") // It is only a shortcut.
  private void checkAGapStillStands(Violation violation) {
    Gap last = standing.get(violation);
    if (violation.shipment().releasedAt + violation.settlesAfter() + SLACK >= checkedThrough
        || (last != null && last == world.ledger.gaps.get(last.id()))) {
      return;
    }
    standing.put(
        violation,
        world.ledger.gaps.values().stream()
            .filter(gap -> leavesUnchecked(gap, violation))
            .findAny()
            .orElseThrow(
                () ->
                    new AssertionError(
                        "no report, but checked late with none left: " + violation)));
  }

  private static boolean leavesUnchecked(Gap gap, Violation trigger) {
    return covers(gap, trigger) && gap.checkedLate().getOrDefault(trigger.partition(), 1L) > 0;
  }

  List<String> unreported() {
    return unreported.stream().map(Violation::toString).toList();
  }

  /** The share of the shipments booked in this time that a gap leaves unchecked. */
  double uncheckedShare(long from, long to) {
    return share(from, to, this::isUnderGap);
  }

  /**
   * The same, without those whose gaps all say that late checking has left none. The gaps of single
   * nodes are left out.
   */
  double neverCheckedShare(long from, long to) {
    return share(
        from,
        to,
        trigger ->
            world.ledger.gaps.values().stream()
                .anyMatch(
                    gap ->
                        covers(gap, trigger)
                            && gap.nodes() == null
                            && gap.checkedLate().getOrDefault(trigger.partition(), 1L) > 0));
  }

  private double share(long from, long to, Predicate<Violation> counts) {
    // A look-back with no history rightly stays in doubt for as long as it reaches over a loss.
    List<String> rules = List.of("paid", "confirmed");
    return world.workload.shipments.stream()
        .filter(it -> it.bookedAt >= from && it.bookedAt <= to && it.releasedAt != 0)
        .flatMap(it -> rules.stream().map(rule -> new Violation(rule, it)))
        .mapToInt(trigger -> counts.test(trigger) ? 1 : 0)
        .average()
        .orElse(0);
  }

  /** Whether a gap has all the triggers of this time on a JVM that never joined. */
  boolean coversUnheardJvm(long at) {
    return world.ledger.gaps.values().stream()
        .filter(gap -> gap.nodes() == null && gap.keys() == null && gap.keyRanges() == null)
        .anyMatch(gap -> gap.rules().containsAll(Workload.RULE_NAMES) && spans(gap, at));
  }

  static boolean spans(Gap gap, long at) {
    return Times.micros(gap.from()) <= at && (gap.to() == null || Times.micros(gap.to()) >= at);
  }

  private void checkCounts(String rule, RuleCounts counts) {
    if (counts.unchecked() < 0
        || counts.held() + counts.violated() + counts.unchecked() > counts.triggers()) {
      throw new AssertionError("miscounted: " + rule + " has " + counts);
    }
  }

  private void checkIsTrue(Report report) {
    long id = (Long) report.bindings().getOrDefault("s", 0L);
    var violation = new Violation(report.rule(), world.workload.shipments.get((int) id - 1));
    if (!broke(violation)) {
      throw new AssertionError("false report: " + violation + ": " + report.summary());
    }
    if (!reportIds.computeIfAbsent(violation, unused -> report.id()).equals(report.id())) {
      throw new AssertionError("two ids for " + violation);
    }
  }

  private void noteNewViolations() {
    List<Shipment> all = world.workload.shipments;
    undecided.addAll(all.subList(shipmentsSeen, all.size()));
    shipmentsSeen = all.size();
    List<String> rules = world.workload.ruleNames();
    for (Shipment shipment : undecided) {
      for (String rule : shipment.releasedAt == 0 ? List.<String>of() : rules) {
        var violation = new Violation(rule, shipment);
        boolean inForce = shipment.releasedAt + violation.settlesAfter() + SLACK < rulesEndAt;
        if (inForce && broke(violation) && known.add(violation)) {
          open.add(violation);
          violations++;
        }
      }
    }
    undecided.removeIf(
        it ->
            world.workload.hasLongFlows
                ? it.doneAt != 0 && isPast(LONG_WINDOW, it)
                : isPast(WINDOW, it));
  }

  private boolean broke(Violation violation) {
    Shipment shipment = violation.shipment();
    return shipment.releasedAt != 0
        && switch (violation.rule()) {
          case "paid" -> shipment.racesAck;
          case "kept" -> shipment.cancelled;
          case "billed" -> shipment.unbilled && shipment.doneAt != 0;
          case "billed-soon" ->
              shipment.unbilled || shipment.doneAt == 0
                  ? isPast(LONG_WINDOW, shipment)
                  : shipment.doneAt - shipment.releasedAt > LONG_WINDOW;
          default ->
              shipment.confirmedAt == 0
                  ? isPast(WINDOW, shipment)
                  : shipment.confirmedAt - shipment.releasedAt > WINDOW;
        };
  }

  private boolean isPast(long window, Shipment shipment) {
    return shipment.releasedAt != 0
        && world.timeline.now() > shipment.trueReleasedAt + window - SLACK;
  }

  private boolean isUnderGap(Violation violation) {
    return world.ledger.gaps.values().stream().anyMatch(gap -> covers(gap, violation));
  }

  private static boolean covers(Gap gap, Violation violation) {
    Shipment shipment = violation.shipment();

    // The workload runs only on nodes that have joined.
    return !gap.beforeJoining()
        && gap.rules().contains(violation.rule())
        && spans(gap, shipment.releasedAt)
        && fits(gap.nodes(), shipment.releasedOn::equals)
        && fits(
            gap.keys(), key -> key.values().stream().allMatch(Long.valueOf(shipment.id)::equals))
        && fits(gap.keyRanges(), range -> range == violation.partition());
  }

  private static <T> boolean fits(@Nullable List<T> any, Predicate<T> test) {
    return any == null || any.stream().anyMatch(test);
  }
}
