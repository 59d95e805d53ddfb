package io.causeline.monitor;

import io.causeline.api.Status;
import io.causeline.api.Switch;
import io.causeline.engine.InstalledRule;
import io.causeline.ledger.Format;
import io.causeline.ledger.RuleSet;
import io.causeline.ledger.View;
import io.causeline.monitor.check.Checker;
import io.causeline.monitor.check.Surroundings;
import io.causeline.monitor.intake.Exchange;
import io.causeline.monitor.intake.Watchdog;
import io.causeline.monitor.log.NodeLog;
import io.causeline.monitor.net.PeerNetwork;
import io.causeline.monitor.peer.PeerCodec;
import io.causeline.monitor.peer.PeerMessage.Heartbeat;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Standing;
import io.causeline.report.NodeState;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.causeline.wire.Keys;
import io.causeline.wire.Release;
import io.causeline.wire.protocol.Frames;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts together this monitor's view of the cluster, without waiting for anything. */
final class StatusPage {
  private static final long BEHIND_MICROS = 2_000_000;
  private static final long USELESS_LAG_MICROS = 8_000_000;
  private static final long OVERLOADED_SHOWN_MICROS = 10_000_000;

  private final Surroundings around;
  private final Peers peers;
  private final Checker checker;
  private final Exchange exchange;
  private final Figures figures;
  private final PeerNetwork network;

  StatusPage(
      Surroundings around,
      Checker checker,
      Exchange exchange,
      Figures figures,
      PeerNetwork network) {
    this.network = network;
    this.around = around;
    this.peers = around.peers();
    this.checker = checker;
    this.exchange = exchange;
    this.figures = figures;
  }

  Status status() {
    View view = around.ledger().view();
    long now = around.clock().known() ? around.clock().now() : Times.micros(Instant.now());
    return new Status(
        peers.self(),
        Release.NAME,
        Map.of("ledger", Format.CURRENT, "monitors", PeerCodec.VERSION, "agents", Frames.VERSION),
        Times.instant(now),
        view.clusterId() == 0 ? null : Times.instant(Watchdog.checkedThrough(view)),
        problem(view),
        view.health().warning() != null ? view.health().warning() : tooFewCopies(now),
        view.reports(),
        view.gaps(),
        view.openGaps(),
        view.rules().version(),
        view.rules().rules().stream().map(rule -> rule(rule, view)).toList(),
        peers.members().stream().map(name -> monitor(name, view, now)).toList(),
        nodes(view),
        switchedOff(view));
  }

  private @Nullable String problem(View view) {
    if (!view.health().ready()) {
      return view.health().problem();
    }
    if (!peers.inTouchFor(0) || !around.clock().known()) {
      return "this monitor exchanges records with %d of the other %d, and needs %d"
          .formatted(peers.live().size(), peers.members().size() - 1, peers.majority() - 1);
    }
    return null;
  }

  /** A monitor votes again well before it has replayed the log and holds its partitions. */
  private @Nullable String tooFewCopies(long now) {
    List<Standing> current =
        Stream.concat(
                Stream.of(checker.standing()), peers.live().stream().map(Peers.Peer::standing))
            .filter(standing -> now - standing.position() < USELESS_LAG_MICROS)
            .toList();
    int wanted = Math.min(Standing.COPIES, peers.members().size());
    long lacking =
        IntStream.range(0, Keys.PARTITIONS)
            .filter(at -> current.stream().filter(it -> it.holds(at)).count() < wanted)
            .count();
    return lacking == 0
        ? null
        : "%d of %d partitions have fewer than %d current copies: %s"
            .formatted(lacking, Keys.PARTITIONS, wanted, Status.STOP_NO_MONITOR);
  }

  private Status.Rule rule(RuleSet.Installed installed, View view) {
    String name = installed.name();
    RuleCounts counts = view.counts().getOrDefault(name, RuleCounts.NONE);
    List<String> neverMatched =
        around.rulebook().current().rules().stream()
            .map(InstalledRule::rule)
            .filter(rule -> rule.name().equals(name))
            .flatMap(rule -> rule.patterns().stream())
            .map(pattern -> pattern.text())
            .distinct()
            .filter(text -> !counts.matched().contains(text))
            .toList();
    return new Status.Rule(name, Times.instant(installed.installedAt()), counts, neverMatched);
  }

  private Status.Monitor monitor(String name, View view, long now) {
    String release = network.release(name);
    boolean leader = name.equals(view.health().leader());
    boolean voter = view.health().voters().contains(name);
    if (name.equals(peers.self())) {
      Standing own = checker.standing();
      var all = figures(own, exchange.agents().size(), figures.counters(), now);
      return new Status.Monitor(name, release, true, leader, voter, state(own, now), all);
    }
    Peers.Peer peer = peers.live(name);
    if (peer == null) {
      return new Status.Monitor(name, release, false, leader, voter, "down", Map.of());
    }
    Heartbeat said = peer.latest();
    long then = said.timing().time();
    var all = figures(said.standing(), said.agents().size(), said.counters(), then);
    return new Status.Monitor(
        name, release, true, leader, voter, state(said.standing(), then), all);
  }

  private static String state(Standing standing, long now) {
    if (standing.isStarting()) {
      return "starting";
    }
    if (standing.shed() != 0 || now - standing.skippedTo() < OVERLOADED_SHOWN_MICROS) {
      return "overloaded";
    }
    if (now - standing.position() > BEHIND_MICROS || standing.held() == 0) {
      return "catching up";
    }
    return standing.acting() == 0 ? "standing by" : "checking";
  }

  private static Map<String, Number> figures(
      Standing standing, int agents, Map<String, Long> counters, long now) {
    Map<String, Number> all = new TreeMap<>(counters);
    all.remove(Figures.CPU_MICROS);
    all.put("cpuSecondsTotal", counters.getOrDefault(Figures.CPU_MICROS, 0L) / 1e6);
    all.put("messagesCheckedTotal", standing.messages());
    if (!standing.isStarting()) {
      all.put("lagMs", Math.max(0, now - standing.position()) / 1_000);
    }
    all.put("stepLogSeconds", standing.stepLogMicros() / 1_000_000);
    all.put("nodesConnected", agents);
    all.put("partitionsHeld", Long.bitCount(standing.held()));
    all.put("partitionsActing", Long.bitCount(standing.acting()));
    all.put("partitionsShed", Long.bitCount(standing.shed()));
    return all;
  }

  private List<Status.Node> nodes(View view) {
    Map<Integer, String> intakes = new HashMap<>();
    for (Peers.Peer peer : peers.live()) {
      peer.latest().agents().forEach(node -> intakes.put(node, peer.name()));
    }
    exchange.agents().forEach(node -> intakes.put(node, peers.self()));
    List<Status.Node> nodes = new ArrayList<>();
    for (NodeState node : view.roster()) {
      NodeLog log = around.log().find(node.id());
      boolean live = node.status() == NodeState.Status.LIVE;
      nodes.add(
          new Status.Node(
              node.id(),
              node.name(),
              node.status().name().toLowerCase(Locale.ROOT),
              Times.instant(live ? node.joinedAt() : node.since()),
              intakes.get(node.id()),
              log == null || log.watermark() == 0 ? null : Times.instant(log.watermark()),
              exchange.problem(node.id())));
    }
    return nodes;
  }

  private static List<Switch> switchedOff(View view) {
    List<Switch> off = new ArrayList<>();
    if (view.fleetOff()) {
      off.add(Switch.FLEET);
    }
    view.nodesOff().stream().sorted().forEach(name -> off.add(new Switch(Switch.Scope.NODE, name)));
    for (RuleSet.Installed rule : view.rules().rules()) {
      if (!rule.on()) {
        off.add(new Switch(Switch.Scope.RULE, rule.name()));
      }
    }
    return off;
  }
}
