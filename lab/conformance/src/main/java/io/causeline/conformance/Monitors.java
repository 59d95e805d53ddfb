package io.causeline.conformance;

import io.causeline.conformance.Agents.Arrival;
import io.causeline.engine.Engine;
import io.causeline.engine.host.EndedRule;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Timing;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.RuleSet;
import io.causeline.verifier.Claims;
import io.causeline.wire.BatchHeader;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Drives the real engine, as one to five monitors, in simulated time. */
final class Monitors {
  private static final long BACK_WITHIN_MICROS = 2_000_000;
  private static final long IDLE_STRIDE_MICROS = 2_000_000;
  private static final long RETRYING_STRIDE_MICROS = 200_000;

  /** Longer than the time for which a report grows. The longest window is added to it. */
  private static final long RUN_OUT_MICROS = 13_000_000;

  /** With these, waits can add up until only the overdue gap keeps the promise of ten seconds. */
  private static final Set<Twist> MAY_RUN_LATE = Set.of(Twist.SLOW_NETWORK, Twist.LOST_MESSAGES);

  /** With these a slice can be seconds late, which adds to the wait for a slow step's outcome. */
  private static final Set<Twist> DELAY_SLICES =
      Set.of(
          Twist.LATE_NODES,
          Twist.SILENT_NODE,
          Twist.LONG_SILENCE,
          Twist.FROZEN_NODES,
          Twist.LOST_BATCHES,
          Twist.KILLED_NODE,
          Twist.REMOVED_NODE,
          Twist.RUNS_ON,
          Twist.UNRELATED_DEATH,
          Twist.NEIGHBOUR_DEATH);

  final Ledger ledger = new Ledger();
  final GivenUp givenUp = new GivenUp();
  Consumer<Monitors> afterTurn = monitors -> {};

  /** The batches that no intake would refuse. */
  final List<Arrival> taken = new ArrayList<>();

  final Agents agents;
  private final Set<Twist> twists;
  private final Dice dice;
  private final int monitors;
  final Engine engine;
  final Network network;
  private final Crashes crashes;
  private final List<InstalledRule> rules = new ArrayList<>();
  private final long rulesEndAt;
  private List<InstalledRule> installed = List.of();
  private RuleEdition edition = RuleEdition.NONE;
  private List<EndedRule> ended = List.of();
  private final Map<String, Instant> installedAt = new HashMap<>();

  private final long awaitedMicros;
  private final long longestWindow;
  private final long[] watermarks;
  private List<NodeState> roster = new ArrayList<>();
  private long now = Agents.JOINED_AT;

  /** In between the monitors take no turn, as if overloaded. With a full log, some then skip. */
  private final long stalledFrom;

  private long stalledUntil;

  /** How far checking has come since the run ended, and when it got there. */
  private long reached;

  private long reachedAt;

  Monitors(
      RuleSet ruleSet,
      Agents agents,
      int nodes,
      Set<Twist> twists,
      Dice dice,
      long tickMicros,
      boolean judgesQuickly) {
    this.agents = agents;
    this.twists = twists;
    this.dice = dice;
    awaitedMicros = twists.contains(Twist.LATE_NODES) ? Timing.NODE_AWAITED : Timing.NODE_SILENT;
    longestWindow =
        ruleSet.rules().stream()
            .flatMap(rule -> rule.clauses().stream())
            .filter(clause -> !clause.relation().backward())
            .mapToLong(Clause::withinMicros)
            .map(window -> Math.min(window, RandomRun.AFTERMATH_MICROS))
            .max()
            .orElse(0);
    monitors = dice.pick(1, 2, 3, 3, 5);
    EngineConfig config = config(tickMicros);
    config.judgesQuickly = judgesQuickly;
    config.onUnchecked = givenUp::add;
    engine = new Engine(config, monitors);
    network = new Network(twists, dice, agents.end);
    engine.useNetwork(network);
    crashes = new Crashes(engine, monitors, ledger, twists, dice, agents.end);
    for (var rule : ruleSet.rules()) {
      installedAt.put(rule.name(), Times.instant(agents.rulesInstalledAt));
      rules.add(
          new InstalledRule(rule, rules.size() + 1, Agents.PLAN_VERSION, agents.rulesInstalledAt));
    }
    for (int node = 1; node <= nodes; node++) {
      roster.add(
          new NodeState(node, "n" + node, Agents.JOINED_AT, Status.LIVE, 0)
              .deployedAs(agents.services.of(node), null));
    }
    watermarks = new long[nodes];
    Arrays.fill(watermarks, Agents.JOINED_AT);
    boolean stalls = twists.contains(Twist.FULL_LOG) || twists.contains(Twist.BACKLOG);
    stalledFrom = stalls ? dice.between(now + 1, agents.end) : Long.MAX_VALUE;
    stalledUntil =
        stalledFrom == Long.MAX_VALUE ? stalledFrom : stalledFrom + dice.between(1, 1_000_000);
    rulesEndAt =
        twists.contains(Twist.REMOVED_RULES)
            ? dice.between(Math.max(agents.rulesInstalledAt, RandomRun.START_MICROS), agents.end)
            : Long.MAX_VALUE;
  }

  private EngineConfig config(long tickMicros) {
    var config = new EngineConfig(twists.contains(Twist.EXPIRED_IDS) ? 1 << 10 : 64 << 20);
    config.slicesAhead = 1 + dice.below(4);
    // A real log keeps what late checking needs only as far as it has room.
    boolean logsHaveRoom = config.slicesAhead % 2 == 0;
    config.logKeeps = slice -> logsHaveRoom;
    config.allLogsReach = slice -> logsHaveRoom;
    config.witnessesWorthAsking = config.slicesAhead % 2 == 0 ? 1 : config.witnessesWorthAsking;
    config.missesTolerated = config.slicesAhead > 1 ? 0 : config.missesTolerated;
    config.stepCountsInVain = config.slicesAhead > 2 ? 0 : config.stepCountsInVain;
    if (twists.contains(Twist.CROWDED)) {
      config.busyKeyEvents = List.of(1, 2, 8).get((config.slicesAhead + monitors) % 3);
    }
    // A flood of reports is overload, which only a twist may bring.
    config.chainEventsPerSecond = Integer.MAX_VALUE;
    if (twists.contains(Twist.SMALL_BUDGET)) {
      config.searchBudget = dice.pick(2, 8, 30);
      config.chainEventsPerSecond = 20 * config.searchBudget;
    }
    if (twists.contains(Twist.SHORT_SEARCH) || twists.contains(Twist.EXPIRED_IDS)) {
      config.searchMicros = tickMicros * dice.pick(10, 50);
    }
    return config;
  }

  Claims run() {
    List<byte[]> waiting = new ArrayList<>();
    turn(waiting);
    long lastTurn = now;
    for (Arrival arrival : agents.arrivals) {
      while (nextIdleTurn() < arrival.at()) {
        now = nextIdleTurn();
        turn(waiting);
      }
      now = Math.max(now, arrival.at());
      // A gone node's batch is refused, so nothing is owed for it. But an engine may still get
      // it, from an intake that has not yet heard of that end.
      waiting.add(arrival.batch());
      if (roster.get(arrival.node() - 1).status() != Status.GONE) {
        take(arrival);
      }
      if (dice.percent(50) || now > lastTurn + 500_000) {
        lastTurn = now;
        turn(waiting);
      }
    }
    long until = Math.max(now, agents.end + longestWindow) + RUN_OUT_MICROS;
    for (; now < until || isStillCatchingUp(until); now = nextIdleTurn()) {
      for (NodeState node : roster) {
        if (node.status() == Status.SILENT && now > agents.end && dice.percent(20)) {
          setStatus(node.id(), Status.GONE, now);
        }
      }
      turn(waiting);
    }
    if (ledger.allCheckedThrough() < agents.end) {
      ledger.faults.add("checkedThrough stalled: at " + Times.instant(ledger.allCheckedThrough()));
    }
    boolean cut = twists.stream().anyMatch(twist -> twist.cutsChains);
    return new Claims(
        List.copyOf(ledger.reports.values()),
        List.copyOf(ledger.gaps.all()),
        ledger.sightings,
        cut,
        installedAt);
  }

  private void take(Arrival arrival) {
    taken.add(arrival);
    BatchHeader header = BatchHeader.read(arrival.batch());
    watermarks[arrival.node() - 1] = header.watermark();
    if (header.last()) {
      setStatus(arrival.node(), Status.EXITED, header.watermark());
    } else if (now - header.watermark() < BACK_WITHIN_MICROS) {
      setStatus(arrival.node(), Status.LIVE, 0);
    }
  }

  /**
   * On a slow network the monitors may work on after the run for as long as they get further.
   * Nothing may be missed in the end.
   */
  private boolean isStillCatchingUp(long until) {
    long through = ledger.allCheckedThrough();
    if (through > reached) {
      reached = through;
      reachedAt = now;
    }
    return !Collections.disjoint(twists, MAY_RUN_LATE)
        && through < until - BACK_WITHIN_MICROS
        && now < reachedAt + RUN_OUT_MICROS;
  }

  /**
   * A stride past a crash or a delivery would keep the monitors waiting for no reason of theirs.
   */
  private long nextIdleTurn() {
    long stride = network.mayHaveLost() ? RETRYING_STRIDE_MICROS : IDLE_STRIDE_MICROS;
    long due = Math.min(Math.min(crashes.diesAt(), network.nextDue()), stalledUntil);
    if (twists.contains(Twist.LATE_NODES)) {
      due = Math.min(due, nextEndOfAWait());
    }
    return agents.leaps.turn(Math.min(now + stride, Math.max(now + 1, due)));
  }

  /** A node is awaited for so long that a stride past the end would pass the 10 seconds. */
  private long nextEndOfAWait() {
    return roster.stream()
        .filter(node -> node.status() == Status.LIVE)
        .mapToLong(node -> watermarks[node.id() - 1] + awaitedMicros)
        .filter(end -> end > now)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void setStatus(int id, Status status, long since) {
    NodeState old = roster.get(id - 1);
    if (old.status() != status && old.status() != Status.GONE) {
      roster = new ArrayList<>(roster);
      roster.set(
          id - 1,
          new NodeState(id, old.name(), old.joinedAt(), status, since)
              .deployedAs(old.service(), null));
    }
  }

  private void turn(List<byte[]> batches) {
    boolean sliceIsLate =
        roster.stream()
            .anyMatch(
                it ->
                    it.status() == Status.LIVE
                        && now - watermarks[it.id() - 1] > BACK_WITHIN_MICROS);
    // As in a monitor, silence goes by the age of a node's watermark, so an old batch ends none.
    for (NodeState node : roster) {
      if (node.status() == Status.LIVE
          && !agents.leaps.excusesSilence(now)
          && now - watermarks[node.id() - 1] >= awaitedMicros) {
        setStatus(node.id(), Status.SILENT, watermarks[node.id() - 1]);
      }
    }
    int killed = agents.container.node();
    if (killed != 0
        ? watermarks[killed - 1] == agents.container.vouchedThrough()
        : now > agents.removedAt && dice.percent(30)) {
      setStatus(roster.size(), Status.GONE, agents.removedAt);
    }
    changeRules();
    engine.roster(roster, now);
    engine.ingest(List.copyOf(batches));
    batches.clear();
    ledger.inform(engine);
    network.advanceTo(now);
    crashes.strikeIfDue(now);
    if (now >= stalledUntil) {
      IntStream.range(0, monitors)
          .filter(monitor -> monitor == 0 || dice.percent(50))
          .filter(monitor -> twists.contains(Twist.FULL_LOG))
          .forEach(monitor -> engine.skip(monitor, now));
      stalledUntil = Long.MAX_VALUE;
    } else if (now >= stalledFrom && stalledUntil != Long.MAX_VALUE) {
      return;
    }
    // A write's position is awaited as a slow step's outcome is, and so is the slice after a skip
    // or a lost batch.
    boolean waitsAddUp =
        twists.contains(Twist.SLOW_STEPS)
            || twists.containsAll(Set.of(Twist.LATE_NODES, Twist.LOST_BATCHES))
            || ((twists.contains(Twist.CROSSINGS) || twists.contains(Twist.FULL_LOG))
                && sliceIsLate);
    if (!Collections.disjoint(twists, MAY_RUN_LATE)
        || (!Case.STRICT && waitsAddUp && !Collections.disjoint(twists, DELAY_SLICES))) {
      rules.forEach(it -> ledger.flagIfOverdue(it.rule().name(), it.rule().reachMicros(), now));
    }
    Findings findings = engine.advance();
    if (crashes.stores(now)) {
      ledger.store(findings, engine, now);
      crashes.maybeCheckpoint();
      afterTurn.accept(this);
    }
  }

  private void changeRules() {
    if (agents.edits != null) {
      for (Edits.Edition next : agents.edits.editions) {
        if (next.version() > edition.version() && now >= next.at() - agents.clockError) {
          edition = edition.next(next.rules().rules(), next.version(), next.at());
          engine.install(edition);
        }
      }
      return;
    }
    if (now >= agents.rulesInstalledAt - agents.clockError
        && installed.isEmpty()
        && ended.isEmpty()) {
      installed = rules;
      engine.install(installed, ended);
    }
    if (now >= rulesEndAt && ended.isEmpty()) {
      installed = List.of();
      ended = rules.stream().map(rule -> new EndedRule(rule, rulesEndAt)).toList();
      engine.install(installed, ended);
      // The verifier knows no end of a rule, so later triggers are excused in this way.
      List<String> names = List.copyOf(installedAt.keySet());
      Instant from = Times.instant(rulesEndAt + 1);
      ledger.store(
          new Gap("removed", names, from, null, "removed", null, null, null, List.of()), now);
    }
  }
}
