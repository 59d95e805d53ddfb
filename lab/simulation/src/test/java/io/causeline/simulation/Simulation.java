package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static io.causeline.simulation.Timeline.START;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.Calm;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.Share;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One seeded run: a cluster starts, suffers faults, is mended, and must settle. The oracle checks
 * for false reports and silent misses throughout. What else is promised depends on the scenario.
 */
final class Simulation {
  /** The seeds from here on have so many nodes that the cluster is {@link Calm} between faults. */
  static final long FIRST_CALM_SEED = 1_000_000_000_000L;

  private static final long PROMISE = 10 * SECOND;
  private static final long FAULT_MAX = 14 * SECOND;
  private static final long CAUGHT_UP = 3 * SECOND;
  private static final long BURST = 30 * SECOND;
  private static final long STARVING = 20 * SECOND;

  /** About 11 s of checked time, or twice that of unchecked time. */
  private static final int SMALL_LOG_PIECES = 200;

  /** A backlog leaves the index, so only the disk limits it. */
  private static final int SMALL_LOG_BYTES = 64 << 10;

  private static final long CHECKPOINT_ROUND = 15 * SECOND;

  /** The kinds of run. */
  enum Scenario {
    /** Two monitors fail, and later maybe two more: no gap, and no report late. */
    TWO_MONITORS,
    /** Nodes die or are cut off, and monitors fail too: a report or a gap in time. */
    NODES,
    /** All monitors are too slow, or their engines stall: a report or a gap in time. */
    OVERLOAD,
    /** The majority is lost, or all lose power: late, but never wrong. */
    DISASTER,
    /** Judging is too slow for half a minute: the backlog drains, and all get their reports. */
    BURST,
    /** In a burst all threads wait for cores: nobody is given up, and the backlog drains. */
    STARVED,
    /** Two monitors fail in such a burst: all get their reports still. */
    TAKEOVER_BEHIND,
    /** Judging is too slow for longer than the logs reach: only what they drop is given up. */
    FULL_LOG,
    /** Nodes return to monitors that have little time for their backlog: it must drain. */
    BACKLOG,
    /** Two monitors have no room for their partitions' state for a while: no gap. */
    FULL_DISKS,
    /** All monitors restart, two of them wiped or very slow: no gap for a node that had joined. */
    RESTART,
    /** A monitor returns with an empty disk, and soon two others lose theirs: no gap. */
    WIPED_IN_TURN,
    /** Some node is always late, and monitors fail too: a report or a gap in time. */
    LATE_NODES,
    /** The store refuses the writes that hold reports: a gap in time. */
    REFUSED_WRITES
  }

  /** What came of a run. The same seed gives an equal one. */
  record Outcome(int violations, List<String> reports, List<String> gaps, long longestWait) {}

  private final long seed;
  private final Scenario scenario;
  private final World world;
  private final Timeline timeline;
  private final Faults faults;
  private final List<Long> restarts = new ArrayList<>();
  private boolean booking = true;

  private Simulation(long seed, Scenario scenario) {
    this.seed = seed;
    this.scenario = scenario;
    world = new World(seed);
    timeline = world.timeline;
    faults = new Faults(world);
    if (scenario == Scenario.FULL_LOG) {
      world.logPieces = SMALL_LOG_PIECES;
      world.logBytes = SMALL_LOG_BYTES;
    }
  }

  static Scenario scenario(long seed) {
    return switch ((int) (seed % 8)) {
      case 0, 1, 2, 3 -> Scenario.TWO_MONITORS;
      case 4, 5 -> Scenario.NODES;
      case 6 -> Scenario.OVERLOAD;
      default -> Scenario.DISASTER;
    };
  }

  static Outcome run(long seed) {
    return run(seed, scenario(seed));
  }

  static Outcome run(long seed, Scenario scenario) {
    Simulation simulation = new Simulation(seed, scenario);
    try (SimLedger unused = simulation.world.ledger) {
      return simulation.play();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(simulation.describe(e), e);
    }
  }

  private Outcome play() {
    world.lossRate = world.faultDice.chance(0.5) ? 0 : 0.02;
    world.monitors.forEach(it -> timeline.after(world.faultDice.between(0, SECOND), it::start));
    boolean mayBeCalm = seed >= FIRST_CALM_SEED;
    for (int i = 0; i < (mayBeCalm ? Calm.NODES_MIN + 2 : 3); i++) {
      world.addAgent();
    }
    timeline.every(60 * MILLI, this::book);
    if (Boolean.getBoolean("trace")) {
      trace();
    }
    timeline.runUntil(START + world.faultDice.between(7 * SECOND, 24 * SECOND));
    strike();
    if (world.faultDice.chance(0.25)) {
      // Any two monitors may fail at once, but not a third while one of them is still recovering.
      for (int seconds = 0; seconds < 15 && !allHoldTheirShare(); seconds++) {
        pass(SECOND);
      }
      pass(SECOND);
      strike();
    }
    world.lossRate = 0;
    if (scenario == Scenario.BACKLOG) {
      awaitAgents();
      drain(1 - linkingShare());
    }
    long mendedAt = timeline.now();
    pass(
        PROMISE
            + (scenario == Scenario.BACKLOG
                        || scenario == Scenario.FULL_LOG
                        || scenario == Scenario.RESTART
                    ? 8
                    : 2)
                * SECOND);
    booking = false;
    checkSettled(mendedAt);
    checkDrained();
    assertThat(world.ledger.writesInLongRounds > 0).as("long rounds").isEqualTo(mayBeCalm);
    return new Outcome(
        world.oracle.violations,
        List.copyOf(world.ledger.reports.keySet()),
        List.copyOf(world.ledger.gaps.keySet()),
        world.oracle.longestWait);
  }

  private boolean losesMajority() {
    return scenario == Scenario.DISASTER || scenario == Scenario.RESTART;
  }

  private boolean book() {
    world.workload.book();
    return booking;
  }

  private void strike() {
    long lasting = world.faultDice.between(SECOND, FAULT_MAX);
    if (world.storeDice.chance(0.5)) {
      world.ledger.recover();
    }
    if (!losesMajority()) {
      timeline.after(world.faultDice.between(0, lasting), faults::everydayChange);
    }
    switch (scenario) {
      case TWO_MONITORS -> faults.strikeMonitors(2, lasting);
      case NODES -> {
        faults.strikeNode(lasting);
        faults.strikeMonitors(world.faultDice.below(3), lasting);
      }
      case OVERLOAD -> {
        if (seed / 8 % 4 == 3) {
          faults.stallEngines(lasting);
        } else {
          faults.overload(lasting);
        }
      }
      case FULL_DISKS -> {
        lasting = FAULT_MAX;
        faults.fillDisks(lasting);
      }
      case RESTART -> {
        pass(CHECKPOINT_ROUND);
        // A longer backlog overflows the simulated log's small memory, which may cost a gap.
        lasting = Math.min(lasting, 6 * SECOND);
        restarts.add(world.ledger.view().rosterTime() + lasting);
        faults.restartAll(lasting, PROMISE);
      }
      case WIPED_IN_TURN -> {
        pass(CHECKPOINT_ROUND);
        faults.wipe(world.monitors.subList(0, 1), SECOND);
        pass(PROMISE);
        faults.wipe(world.monitors.subList(1, 3), lasting);
      }
      case REFUSED_WRITES -> faults.spoilWrites(lasting);
      case LATE_NODES -> {
        faults.delayNodes(lasting);
        pass(lasting / 2);
        faults.strikeMonitors(world.faultDice.below(3), lasting);
        pass(8 * SECOND);
      }
      case BURST -> burst();
      case STARVED -> starve();
      case TAKEOVER_BEHIND -> {
        faults.burst(BURST);
        pass(world.faultDice.between(BURST / 3, BURST));
        faults.strikeMonitors(2, lasting);
        pass(BURST * 2 / 3);
      }
      case FULL_LOG -> outgrowLog();
      case BACKLOG -> faults.backlog(lasting);
      case DISASTER -> {
        if (world.faultDice.chance(0.5)) {
          faults.losePower(lasting);
        } else {
          faults.strikeMonitors(3 + world.faultDice.below(3), lasting);
        }
      }
    }
    pass(lasting);
  }

  private void burst() {
    world.monitors.forEach(it -> it.slicesJudgedSlowly = 0);
    double capacity = faults.burst(BURST);
    pass(BURST);
    assertThat(world.monitors.stream().mapToLong(it -> it.slicesJudgedSlowly).average().orElse(0))
        .as("slices judged in the burst")
        .isGreaterThan(0.8 * capacity * BURST / Slices.MICROS);
    drainAtTwiceThePace();
  }

  /** Each second then takes one off the backlog. */
  private void drainAtTwiceThePace() {
    world.monitors.forEach(it -> it.microsPerSlice = Slices.MICROS / 2);
    drain(1);
    world.monitors.forEach(SimMonitor::recoverSpeed);
  }

  private void starve() {
    faults.starve(STARVING);
    for (long end = timeline.now() + STARVING + PROMISE / 2; timeline.now() < end; ) {
      pass(Slices.MICROS);
      assertThat(world.ledger.view().workers()).as("workers").hasSameSizeAs(world.monitors);
      assertThat(world.ledger.roster())
          .as("silent nodes")
          .noneMatch(node -> node.status() == NodeState.Status.SILENT);
      assertThat(world.monitors)
          .as("shares")
          .allMatch(it -> standing(it).share().parts() == Share.PARTS);
    }
    drainAtTwiceThePace();
  }

  /** An agent finds out only by its timeout that its old connection is dead. */
  private void awaitAgents() {
    long deadline = timeline.now() + 2 * SECOND;
    while (!world.agents.stream()
        .filter(SimAgent::running)
        .allMatch(agent -> world.monitors.stream().anyMatch(agent::isAt))) {
      assertThat(timeline.now()).as("the agents' return").isLessThan(deadline);
      pass(MILLI);
    }
  }

  /** {@code spare} is the time that the monitors could take off a backlog in each second. */
  private void drain(double spare) {
    long deadline = timeline.now() + (long) ((lag() - CAUGHT_UP) / (0.9 * spare)) + CAUGHT_UP;
    while (lag() >= CAUGHT_UP) {
      assertThat(timeline.now()).as("draining at 90%% of %.2f", spare).isLessThan(deadline);
      pass(Slices.MICROS);
    }
  }

  /** The part of each monitor's time that linking the usual load takes. */
  private double linkingShare() {
    double cost = (double) world.monitors.get(0).microsPerLinkedMessage / world.monitors.size();
    return cost * Workload.MESSAGES_PER_SLICE / Slices.MICROS;
  }

  private long lag() {
    return timeline.now() - world.ledger.view().overallCheckedThrough();
  }

  private void outgrowLog() {
    long start = timeline.now();
    world.monitors.forEach(it -> it.slicesJudgedSlowly = 0);
    world.monitors.forEach(it -> it.microsPerSlice = 4 * Slices.MICROS);
    pass(2 * BURST);
    world.monitors.forEach(SimMonitor::recoverSpeed);
    assertThat(world.ledger.gaps.values())
        .filteredOn(
            gap ->
                gap.cause() == Cause.SKIPPED
                    && Times.micros(Objects.requireNonNull(gap.to())) > start)
        .as("gaps of time that the logs had dropped")
        .isNotEmpty()
        .allMatch(gap -> gap.checkedLate().isEmpty());
    assertThat(world.monitors.stream().mapToLong(it -> it.slicesJudgedSlowly).average().orElse(0))
        .as("slices judged while the logs were full")
        .isGreaterThan(0.8 * 2 * BURST / (4 * Slices.MICROS));
  }

  /** Each of these rules has one report for a violated trigger. The newest may be uncounted. */
  private void checkViolated(String rule) {
    long counted = world.ledger.view().overallCheckedThrough() - SECOND;
    List<Report> reports =
        world.ledger.reports.values().stream().filter(it -> it.rule().equals(rule)).toList();
    assertThat(world.ledger.view().counts().getOrDefault(rule, RuleCounts.NONE).violated())
        .as("violated triggers of %s", rule)
        .isBetween(
            reports.stream().filter(it -> Times.micros(it.settledAt()) < counted).count(),
            // A violation whose report the ledger refuses has only a gap.
            scenario == Scenario.REFUSED_WRITES ? world.oracle.violations : (long) reports.size());
  }

  private void checkSettled(long mendedAt) {
    if (scenario == Scenario.BURST
        || scenario == Scenario.STARVED
        || scenario == Scenario.TAKEOVER_BEHIND) {
      // Whether a node that joins has run unheard is not known until its first batch is read.
      assertThat(world.ledger.gaps.values())
          .map(Gap::cause)
          .as("causes of gaps")
          .isSubsetOf(Cause.BEHIND, Cause.RAN_UNHEARD);
      assertThat(world.oracle.unreported()).as("violations with no report").isEmpty();
      assertThat(world.oracle.neverCheckedShare(0, timeline.now()))
          .as("share that was never checked")
          .isZero();
    }
    assertThat(world.oracle.violations).isPositive();
    assertThat(world.ledger.checkedThrough())
        .as("checkedThrough")
        .isGreaterThan(timeline.now() - PROMISE / 2);
    for (SimMonitor monitor : world.monitors) {
      assertThat(monitor.counters.snapshot()).containsEntry("internalErrorsTotal", 0L);
    }
    long releases = world.workload.shipments.stream().filter(it -> it.releasedAt != 0).count();
    assertThat(world.ledger.view().counts().values())
        .as("counts of %d releases", releases)
        .allMatch(it -> it.triggers() <= releases || it.inexact());
    if (!losesMajority() && scenario != Scenario.FULL_LOG) {
      assertThat(world.ledger.view().counts().values()).as("counts").noneMatch(RuleCounts::inexact);
    }
    Workload.RULE_NAMES.forEach(this::checkViolated);
    if (scenario != Scenario.BACKLOG) {
      assertThat(allHoldTheirShare()).as("three current copies of each partition").isTrue();
    }
    if (scenario == Scenario.TWO_MONITORS
        || scenario == Scenario.FULL_DISKS
        || scenario == Scenario.WIPED_IN_TURN) {
      assertThat(world.ledger.gaps.keySet()).as("gaps").isEmpty();
    }
    if (scenario == Scenario.RESTART) {
      // The overdue gap stands during the replay, and must then keep nothing.
      List<Gap> gaps = world.ledger.gaps.values().stream().filter(it -> !it.isWithdrawn()).toList();
      assertThat(gaps)
          .as("gaps")
          .hasSize(restarts.size())
          .allMatch(gap -> gap.beforeJoining() && gap.to() != null);
      long outage =
          gaps.stream()
              .mapToLong(
                  gap -> Times.micros(Objects.requireNonNull(gap.to())) - Times.micros(gap.from()))
              .max()
              .orElse(0);
      assertThat(world.oracle.longestWait).as("longest wait").isLessThan(Math.max(PROMISE, outage));
      for (long at : restarts) {
        assertThat(world.oracle.coversUnheardJvm(at)).as("a gap at the restart").isTrue();
      }
    }
    if (scenario == Scenario.REFUSED_WRITES) {
      assertThat(world.ledger.gaps.values())
          .as("gaps")
          .allMatch(gap -> gap.reason().startsWith("the ledger could not"));
    }
    if (!losesMajority()) {
      assertThat(world.ledger.gaps.keySet())
          .as("stored gaps, of which some were shown sooner")
          .containsAll(world.oracle.shownUnstored);
      assertThat(world.oracle.longestWait).as("longest wait").isLessThan(PROMISE);
      assertThat(world.oracle.longestLag).as("checkedThrough's lag").isLessThan(PROMISE);
    }
    if (world.ledger.roster().stream().noneMatch(it -> it.status() == NodeState.Status.SILENT)) {
      assertThat(world.ledger.gaps.values())
          .as("gaps that begin long after the faults")
          .noneMatch(gap -> gap.keys() == null && Times.micros(gap.from()) > mendedAt + PROMISE);
      assertThat(world.oracle.uncheckedShare(mendedAt + PROMISE, timeline.now()))
          .as("unchecked share of new keys")
          .isZero();
    }
  }

  private void checkDrained() {
    // A recent checkedThrough may stand on the overdue gap alone.
    assertThat(lag()).as("the backlog that is left").isLessThan(CAUGHT_UP);
    // Late checking gets only spare time, and a node's silence may have ended a wait just now.
    world.monitors.forEach(it -> it.microsPerLinkedMessage = 0);
    long deadline = timeline.now() + PROMISE;
    while (world.monitors.stream().anyMatch(SimMonitor::isCheckingLate)) {
      assertThat(timeline.now()).as("the end of late checking").isLessThan(deadline);
      pass(Slices.MICROS);
    }
  }

  private boolean allHoldTheirShare() {
    List<MonitorState> standings = world.monitors.stream().map(Simulation::standing).toList();
    long recent = Slices.of(timeline.now() - 8 * SECOND);
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      int copies = 0;
      for (MonitorState standing : standings) {
        copies += standing.chains().get(partition).nextSlice() > recent ? 1 : 0;
      }
      if (copies < MonitorState.COPIES) {
        return false;
      }
    }
    return standings.stream()
        .map(MonitorState::judging)
        .allMatch(
            judging ->
                Long.bitCount(judging.held()) == Keys.PARTITIONS / standings.size()
                    && judging.frontier() > timeline.now() - 2 * SECOND);
  }

  private static MonitorState standing(SimMonitor monitor) {
    return Objects.requireNonNull(monitor.process).stages.standing();
  }

  private void pass(long micros) {
    timeline.runUntil(timeline.now() + micros);
  }

  /** Prints how each monitor stands, twice a second. It draws no chance, so the run is the same. */
  private void trace() {
    StringBuilder line = new StringBuilder(Timeline.show(timeline.now()));
    line.append(" checked ").append(Timeline.show(Math.max(START, world.ledger.checkedThrough())));
    for (SimMonitor monitor : world.monitors) {
      line.append(" | ").append(monitor.process == null ? "down" : show(standing(monitor)));
    }
    System.out.println(line);
    timeline.after(500 * MILLI, this::trace);
  }

  private static String show(MonitorState standing) {
    MonitorState.Judging judging = standing.judging();
    return "%.1f holds %d awaits %d load %d parts %d%s"
        .formatted(
            (Math.max(START, judging.frontier()) - START) / 1e6,
            Long.bitCount(judging.held()),
            Long.bitCount(judging.awaited()),
            standing.load().percent(),
            standing.share().parts(),
            standing.able() ? "" : " unable");
  }

  private String describe(Throwable failure) {
    StringBuilder text = new StringBuilder();
    text.append(
        "seed %d (%s) failed at %s: %s%n"
            .formatted(seed, scenario, Timeline.show(timeline.now()), failure));
    faults.story.forEach(line -> text.append("  ").append(line).append('\n'));
    world.ledger.gaps.values().stream()
        .limit(5)
        .forEach(
            gap ->
                text.append(
                    "  gap %s from %s to %s: %s%n"
                        .formatted(
                            gap.rules(),
                            Timeline.show(Times.micros(gap.from())),
                            gap.to() == null ? "now" : Timeline.show(Times.micros(gap.to())),
                            gap.reason())));
    return text.toString();
  }
}
