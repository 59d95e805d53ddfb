package io.causeline.conformance;

import io.causeline.conformance.Agents.Arrival;
import io.causeline.engine.Engine;
import io.causeline.engine.EngineConfig;
import io.causeline.engine.InstalledRule;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.RuleSet;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Sighting;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Drives the real engine in simulated time, and plays the parts of the ledger and of a watcher. */
final class Monitors {
  private static final long SILENT_AFTER_MICROS = 5_000_000;
  private static final long BACK_WITHIN_MICROS = 2_000_000;
  private static final long IDLE_STRIDE_MICROS = 2_000_000;

  /** Longer than the time for which a report grows. The longest window is added to it. */
  private static final long RUN_OUT_MICROS = 20_000_000;

  /** Broken promises that the verifier cannot see. */
  final List<String> faults = new ArrayList<>();

  private final Agents agents;
  private final Set<Twist> twists;
  private final Dice dice;

  /** The first acts. A second reads every batch, and waits for the hand-over. */
  private final List<Engine> engines = new ArrayList<>();

  private final Map<String, Report> reports = new LinkedHashMap<>();
  private final Map<String, Gap> gaps = new LinkedHashMap<>();
  private final List<Sighting> sightings = new ArrayList<>();
  private final List<InstalledRule> installed = new ArrayList<>();
  private final Map<String, Instant> installedAt = new HashMap<>();
  private final boolean standsBy;
  private final long longestWindow;
  private final long[] checkedThrough = new long[Keys.PARTITIONS];
  private final long[] watermarks;
  private OpenSince openSince = OpenSince.UNKNOWN;
  private List<NodeState> roster = new ArrayList<>();
  private long now = Agents.JOINED_AT;
  private final long handOverAt;
  private long shedFrom;
  private long shedUntil;

  Monitors(RuleSet rules, Agents agents, int nodes, Set<Twist> twists, Dice dice, long tickMicros) {
    this.agents = agents;
    this.twists = twists;
    this.dice = dice;
    longestWindow = RandomRules.WINDOW_TICKS_MAX * tickMicros;
    var config = new EngineConfig(64 << 20);
    // A flood of reports is overload, which only a twist may bring.
    config.chainEventsPerSecond = Integer.MAX_VALUE;
    if (twists.contains(Twist.SMALL_BUDGET)) {
      config.searchBudget = dice.pick(2, 8, 30);
      config.chainEventsPerSecond = 20 * config.searchBudget;
    }
    if (twists.contains(Twist.SHORT_STEP_LOG)) {
      config.stepLogMicros = tickMicros * dice.pick(10, 50);
    }
    for (var rule : rules.rules()) {
      installedAt.put(rule.name(), Times.instant(agents.rulesInstalledAt));
      installed.add(
          new InstalledRule(
              rule, installed.size() + 1, Agents.PLAN_VERSION, agents.rulesInstalledAt));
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
  }

  Claims run() {
    List<byte[]> waiting = new ArrayList<>();
    long lastTurn = now;
    for (Arrival arrival : agents.arrivals) {
      while (now + IDLE_STRIDE_MICROS < arrival.at()) {
        now += IDLE_STRIDE_MICROS;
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
    for (; now < until; now += IDLE_STRIDE_MICROS) {
      for (NodeState node : roster) {
        if (node.status() == Status.SILENT && now > agents.end && dice.percent(20)) {
          setStatus(node.id(), Status.GONE, now);
        }
      }
      turn(waiting);
    }
    if (allCheckedThrough() < agents.end) {
      faults.add("checkedThrough stalled: at " + Times.instant(allCheckedThrough()));
    }
    boolean cut = twists.stream().anyMatch(twist -> twist.cutsChains);
    return new Claims(
        List.copyOf(reports.values()), List.copyOf(gaps.values()), sightings, cut, installedAt);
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
    if (now >= agents.rulesInstalledAt - agents.clockError && !installed.isEmpty()) {
      engines.forEach(each -> each.install(List.copyOf(installed)));
      installed.clear();
    }
    for (int partition = 0;
        standsBy && engines.size() > 1 && partition < Keys.PARTITIONS;
        partition++) {
      engines.get(1).standBy(partition, checkedThrough[partition]);
    }
    for (Engine each : engines) {
      each.roster(roster, now);
      each.stored(openSince);
      each.ingest(List.copyOf(batches));
      store(each.advance());
    }
    batches.clear();
    if (engines.size() > 1 && now >= handOverAt && shedUntil == Long.MAX_VALUE) {
      handOver();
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

  private void handOver() {
    Engine first = engines.remove(0);
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      if (!standsBy) {
        engines.get(0).adopt(partition, first.export(partition), checkedThrough[partition]);
      }
      engines.get(0).act(partition);
    }
  }

  private void shed(boolean shed) {
    for (int partition = 0; partition < Keys.PARTITIONS; partition += 2) {
      engines.get(0).shed(partition, shed);
    }
  }

  private long allCheckedThrough() {
    return Arrays.stream(checkedThrough).min().orElseThrow();
  }

  private void store(Findings findings) {
    for (Report report : findings.reports()) {
      if (gaps.isEmpty() && !reports.containsKey(report.id()) && wasDeclaredClosed(report)) {
        faults.add("a match was declared closed: that of report " + report.id());
      }
      if (gaps.isEmpty()
          && !reports.containsKey(report.id())
          && Times.micros(report.settledAt()) <= allCheckedThrough()) {
        faults.add("checkedThrough ran ahead: of report " + report.id());
      }
      sightings.add(Sighting.of(now, reports.merge(report.id(), report, Report::grownBy)));
    }
    for (Gap gap : findings.gaps()) {
      sightings.add(Sighting.of(now, gaps.merge(gap.id(), gap, Gap::mergedWith)));
    }
    findings
        .checkedThrough()
        .forEach((p, time) -> checkedThrough[p] = Math.max(checkedThrough[p], time));
    openSince = openSince.mergedWith(findings.openSince());
  }

  private boolean wasDeclaredClosed(Report report) {
    long closedBefore =
        IntStream.range(0, Keys.PARTITIONS)
            .mapToLong(partition -> openSince.get(report.rule(), partition))
            .min()
            .orElseThrow();
    return report.events().stream()
        .anyMatch(
            event ->
                event.id().equals(report.trigger()) && Times.micros(event.time()) < closedBefore);
  }
}
