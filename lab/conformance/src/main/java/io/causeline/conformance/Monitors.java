package io.causeline.conformance;

import io.causeline.conformance.Agents.Arrival;
import io.causeline.engine.host.EndedRule;
import io.causeline.engine.Engine;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.InstalledRule;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Times;
import io.causeline.rules.RuleSet;
import io.causeline.verifier.Claims;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Drives the real engine in simulated time. */
final class Monitors {
  private static final long SILENT_AFTER_MICROS = 5_000_000;
  private static final long BACK_WITHIN_MICROS = 2_000_000;
  private static final long IDLE_STRIDE_MICROS = 2_000_000;

  /** Longer than the time for which a report grows. The longest window is added to it. */
  private static final long RUN_OUT_MICROS = 20_000_000;

  final Ledger ledger = new Ledger();

  private final Agents agents;
  private final Set<Twist> twists;
  private final Dice dice;

  /** The first acts. A second reads every batch, and waits for the hand-over. */
  private final List<Engine> engines = new ArrayList<>();

  private final EngineConfig config = new EngineConfig(64 << 20);
  private final @Nullable Crashes crashes;
  private final List<InstalledRule> rules = new ArrayList<>();
  private final long rulesEndAt;
  private List<InstalledRule> installed = List.of();
  private List<EndedRule> ended = List.of();
  private final Map<String, Instant> installedAt = new HashMap<>();
  private final boolean standsBy;
  private final long longestWindow;
  private final long[] watermarks;
  private List<NodeState> roster = new ArrayList<>();
  private long now = Agents.JOINED_AT;
  private final long handOverAt;
  private long shedFrom;
  private long shedUntil;

  Monitors(
      RuleSet ruleSet, Agents agents, int nodes, Set<Twist> twists, Dice dice, long tickMicros) {
    this.agents = agents;
    this.twists = twists;
    this.dice = dice;
    longestWindow = RandomRules.WINDOW_TICKS_MAX * tickMicros;
    // A flood of reports is overload, which only a twist may bring.
    config.chainEventsPerSecond = Integer.MAX_VALUE;
    if (twists.contains(Twist.SMALL_BUDGET)) {
      config.searchBudget = dice.pick(2, 8, 30);
      config.chainEventsPerSecond = 20 * config.searchBudget;
    }
    if (twists.contains(Twist.SHORT_STEP_LOG) || twists.contains(Twist.EXPIRED_IDS)) {
      config.stepLogMicros = tickMicros * dice.pick(10, 50);
    }
    for (var rule : ruleSet.rules()) {
      installedAt.put(rule.name(), Times.instant(agents.rulesInstalledAt));
      rules.add(
          new InstalledRule(rule, rules.size() + 1, Agents.PLAN_VERSION, agents.rulesInstalledAt));
    }
    engines.add(new Engine(config));
    engines.get(0).actForAll();
    if (twists.contains(Twist.HAND_OVER)) {
      engines.add(new Engine(config));
    }
    standsBy = engines.size() > 1 && dice.percent(50);
    if (standsBy) {
      engines.get(1).actForAll();
    }
    for (int node = 1; node <= nodes; node++) {
      roster.add(new NodeState(node, "n" + node, Agents.JOINED_AT, Status.LIVE, 0));
    }
    watermarks = new long[nodes];
    Arrays.fill(watermarks, Agents.JOINED_AT);
    handOverAt = dice.between(RandomRun.START_MICROS, agents.end + 500_000);
    shedFrom = twists.contains(Twist.SHEDDING) ? dice.between(now, agents.end) : Long.MAX_VALUE;
    shedUntil = Long.MAX_VALUE;
    rulesEndAt =
        twists.contains(Twist.REMOVED_RULES)
            ? dice.between(Math.max(agents.rulesInstalledAt, RandomRun.START_MICROS), agents.end)
            : Long.MAX_VALUE;
    crashes = twists.contains(Twist.CRASHES) ? crashes() : null;
  }

  private Crashes crashes() {
    while (engines.size() <= Crashes.COUNT) {
      engines.add(new Engine(config));
      engines.get(engines.size() - 1).actForAll();
    }
    return new Crashes(engines, () -> withRules(new Engine(config)), ledger, dice, agents.end);
  }

  private Engine withRules(Engine engine) {
    engine.install(installed, ended);
    return engine;
  }

  Claims run() {
    List<byte[]> waiting = new ArrayList<>();
    long lastTurn = now;
    for (Arrival arrival : agents.arrivals) {
      while (nextIdleTurn() < arrival.at()) {
        now = nextIdleTurn();
        turn(waiting);
      }
      now = Math.max(now, arrival.at());
      waiting.add(arrival.batch());
      BatchHeader header = BatchHeader.read(arrival.batch());
      watermarks[arrival.node() - 1] = header.watermark();
      if (header.last()) {
        setStatus(arrival.node(), Status.EXITED, header.watermark());
      } else if (now - header.watermark() < BACK_WITHIN_MICROS) {
        setStatus(arrival.node(), Status.LIVE, 0);
      }
      if (dice.percent(50) || now > lastTurn + 500_000) {
        lastTurn = now;
        turn(waiting);
      }
    }
    long until = Math.max(now, agents.end) + longestWindow + RUN_OUT_MICROS;
    for (; now < until; now = nextIdleTurn()) {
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
        List.copyOf(ledger.gaps.values()),
        ledger.sightings,
        cut,
        installedAt);
  }

  /** A stride past a crash would keep its heir waiting for no reason of the engine's. */
  private long nextIdleTurn() {
    long crash = crashes == null ? Long.MAX_VALUE : crashes.diesAt();
    return Math.min(now + IDLE_STRIDE_MICROS, Math.max(now, crash));
  }

  private void setStatus(int id, Status status, long since) {
    NodeState old = roster.get(id - 1);
    if (old.status() != status && old.status() != Status.GONE) {
      roster = new ArrayList<>(roster);
      roster.set(id - 1, new NodeState(id, old.name(), old.joinedAt(), status, since));
    }
  }

  private void turn(List<byte[]> batches) {
    // As in a monitor, silence goes by the age of a node's watermark, so an old batch ends none.
    for (NodeState node : roster) {
      if (node.status() == Status.LIVE && now - watermarks[node.id() - 1] >= SILENT_AFTER_MICROS) {
        setStatus(node.id(), Status.SILENT, watermarks[node.id() - 1]);
      }
    }
    if (now > agents.removedAt && dice.percent(30)) {
      setStatus(roster.size(), Status.GONE, agents.removedAt);
    }
    changeRules();
    var turn = new Turn(now, List.copyOf(batches));
    batches.clear();
    if (crashes == null) {
      takeOrHandOver(turn);
    } else {
      crashes.take(turn, roster);
    }
    if (now >= shedFrom) {
      shed(true);
      shedFrom = Long.MAX_VALUE;
      shedUntil = now + dice.between(1, 500_000);
    } else if (now >= shedUntil) {
      shed(false);
      shedUntil = Long.MAX_VALUE;
    }
  }

  private void changeRules() {
    if (now >= agents.rulesInstalledAt - agents.clockError
        && installed.isEmpty()
        && ended.isEmpty()) {
      installed = rules;
      engines.forEach(this::withRules);
    }
    if (now >= rulesEndAt && ended.isEmpty()) {
      installed = List.of();
      ended = rules.stream().map(rule -> new EndedRule(rule, rulesEndAt)).toList();
      engines.forEach(this::withRules);
      // The verifier knows no end of a rule, so later triggers are excused in this way.
      List<String> names = List.copyOf(installedAt.keySet());
      Instant from = Times.instant(rulesEndAt + 1);
      ledger.store(
          new Gap("removed", names, from, null, "removed", null, null, null, List.of()), now);
    }
  }

  private void takeOrHandOver(Turn turn) {
    if (standsBy && engines.size() > 1) {
      ledger.standBy(engines.get(1));
    }
    engines.forEach(each -> ledger.store(turn.take(each, roster, ledger), now));
    if (engines.size() > 1 && now >= handOverAt && shedUntil == Long.MAX_VALUE) {
      handOver();
    }
  }

  private void handOver() {
    Engine first = engines.remove(0);
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      if (!standsBy) {
        engines.get(0).adopt(partition, first.export(partition), ledger.checkedThrough[partition]);
      }
      engines.get(0).act(partition);
    }
  }

  private void shed(boolean shed) {
    for (int partition = 0; partition < Keys.PARTITIONS; partition += 2) {
      engines.get(0).shed(partition, shed);
    }
  }
}
