package io.causeline.monitor;

import io.causeline.api.Status;
import io.causeline.api.Switch;
import io.causeline.engine.host.InstalledRule;
import io.causeline.ledger.Format;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.monitor.checkpoint.CopyCounts;
import io.causeline.monitor.net.PeerNetwork;
import io.causeline.monitor.peer.ChainTip;
import io.causeline.monitor.peer.Heartbeat;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Share;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.report.NodeState;
import io.causeline.report.RuleCost;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.wire.Release;
import io.causeline.wire.protocol.AgentMessages;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts together this monitor's view of the cluster, without waiting for anything. */
final class StatusPage {
  private static final long BEHIND_MICROS = 2_500_000;

  private final Surroundings around;
  private final Peers peers;
  private final Stages stages;
  private final PeerNetwork network;
  private final @Nullable RenewedCredentials credentials;

  StatusPage(Stages stages, PeerNetwork network, @Nullable RenewedCredentials credentials) {
    this.credentials = credentials;
    this.stages = stages;
    this.network = network;
    around = stages.around;
    peers = around.peers();
  }

  Status status() {
    View view = around.ledger().view();
    long now = around.clock().known() ? around.clock().now() : Times.micros(Instant.now());
    ShownOverdue overdue = stages.overdue(view);
    long openGaps = view.openGaps() + (overdue.isOnlyShown() ? 1 : 0);
    return new Status(
        peers.self(),
        Release.NAME,
        Map.of(
            "ledger",
            Format.CURRENT,
            "monitors",
            Topic.PROTOCOL_VERSION,
            "agents",
            AgentMessages.VERSION),
        Times.instant(now),
        view.clusterId() == 0 ? null : Times.instant(overdue.checkedThrough()),
        problem(view),
        warning(view),
        view.reports(),
        Math.max(view.gaps(), openGaps),
        openGaps,
        view.rules().version(),
        view.rules().rules().stream().map(rule -> rule(rule, view)).toList(),
        peers.members().stream().map(name -> monitor(name, view, now)).toList(),
        nodes(view),
        switchedOff(view),
        stages.rulebook.current().rules().rules().stream()
            .map(InstalledRule::rule)
            .filter(rule -> rule.clauses().get(0).isNever())
            .map(rule -> rule.name())
            .toList(),
        view.storage().deletedThrough() == 0
            ? null
            : Times.instant(view.storage().deletedThrough()));
  }

  private @Nullable String problem(View view) {
    if (!view.health().ready()) {
      return view.health().problem();
    }
    if (!peers.inTouchFor(0) || !around.clock().known()) {
      return "this monitor exchanges records with %d of the other %d, and needs %d"
          .formatted(peers.live().size(), peers.members().size() - 1, peers.majority() - 1);
    }
    return Staleness.problem(view, around.clock().now());
  }

  private @Nullable String warning(View view) {
    List<MonitorState> live = new ArrayList<>(List.of(stages.standing()));
    peers.live().forEach(peer -> live.add(peer.standing()));
    String shortage = CopyCounts.shortage(view, live, peers.members().size());
    return Stream.of(
            stages.rulebook.problem(),
            view.health().warning(),
            around.clock().known() ? Staleness.warning(view, around.clock().now()) : null,
            credentials == null ? null : credentials.warning(),
            idlers(view),
            stoppedArchives(),
            view.mayLackNodes()
                ? "the restored list of nodes may lack some, so verdicts across calls, topics and"
                    + " journals stay unchecked until you run `causeline nodes all-back`"
                : null,
            shortage != null ? shortage : replacements())
        .filter(Objects::nonNull)
        .reduce((one, other) -> one + "; " + other)
        .orElse(null);
  }

  /** With no majority every monitor is one, and the problem says why. */
  private @Nullable String idlers(View view) {
    List<String> names =
        peers.live().stream().filter(it -> !it.standing().able()).map(Peers.Peer::name).toList();
    return names.isEmpty() || !view.health().ready()
        ? null
        : "some monitors run but take no part, and their own status says why: "
            + String.join(", ", names);
  }

  private @Nullable String stoppedArchives() {
    List<String> names =
        new ArrayList<>(stages.old.isStopped() ? List.of(peers.self()) : List.of());
    peers.live().stream()
        .filter(peer -> peer.details().figures().getOrDefault(Figures.ARCHIVE_STOPPED, 0L) != 0)
        .forEach(peer -> names.add(peer.name()));
    names.sort(null);
    return CopyCounts.stoppedArchives(names, peers.members().size(), stages.old.copies());
  }

  private @Nullable String replacements() {
    long waiting =
        around.ledger().successors().entrySet().stream()
            .filter(pair -> isUp(pair.getKey()) && isUp(pair.getValue()))
            .count();
    return waiting == 0
        ? null
        : "%d monitors have yet to hand over to their successors: %s"
            .formatted(waiting, Status.STOP_NO_MONITOR);
  }

  private boolean isUp(String monitor) {
    return monitor.equals(peers.self()) || peers.live(monitor) != null;
  }

  private Status.Rule rule(StoredRules.Installed installed, View view) {
    String name = installed.name();
    RuleCounts counts = view.counts().getOrDefault(name, RuleCounts.NONE);
    List<Rule> compiled =
        stages.rulebook.current().rules().rules().stream()
            .map(InstalledRule::rule)
            .filter(rule -> rule.name().equals(name))
            .toList();
    List<String> errors =
        counts.errors().stream()
            .filter(error -> compiled.stream().allMatch(rule -> rule.hasPlaceOf(error)))
            .map(view.storage().agentNotes()::explain)
            .toList();
    List<String> neverMatched =
        compiled.stream()
            .flatMap(rule -> rule.patterns().stream())
            .filter(pattern -> !pattern.isAmong(counts.matched()))
            .map(pattern -> pattern.text())
            .distinct()
            .toList();
    RuleCost costHere = stages.keys.costs().getOrDefault(name, RuleCost.NONE);
    RuleCost cost =
        peers.live().stream()
            .map(peer -> peer.details().costs().getOrDefault(name, RuleCost.NONE))
            .reduce(costHere, RuleCost::plus);
    long deleted = view.storage().deletions().through(name);
    return new Status.Rule(
        name,
        Times.instant(installed.installedAt()),
        installed.clauses().stream().map(clause -> Times.instant(clause.installedAt())).toList(),
        new RuleCounts(
            counts.triggers(),
            counts.held(),
            counts.violated(),
            counts.unchecked(),
            counts.matched(),
            errors,
            counts.assumed(),
            counts.suspected(),
            counts.inexact()),
        neverMatched,
        deleted == 0 ? null : Times.instant(deleted),
        compiled.stream().anyMatch(rule -> rule.reachMicros() != Clause.FOREVER),
        cost,
        costHere);
  }

  private Status.Monitor monitor(String name, View view, long now) {
    String release = network.release(name);
    boolean leader = name.equals(view.health().leader());
    boolean voter = view.health().voters().contains(name);
    if (name.equals(peers.self())) {
      MonitorState own = stages.standing();
      var all = figures(own, stages.details(), now);
      return new Status.Monitor(name, release, true, leader, voter, state(own, view, now), all);
    }
    Peers.Peer peer = peers.live(name);
    if (peer == null) {
      return new Status.Monitor(name, release, false, leader, voter, "down", Map.of());
    }
    long then = peer.latest().times().time();
    var all = figures(peer.standing(), peer.details(), then);
    return new Status.Monitor(
        name, release, true, leader, voter, state(peer.standing(), view, then), all);
  }

  private String state(MonitorState standing, View view, long now) {
    MonitorState.Judging judging = standing.judging();
    if (!standing.able() && judging.held() == 0) {
      return "starting";
    }
    if (judging.isFarBehind() && standing.load().isSaturated()) {
      return "overloaded";
    }
    if (judging.held() == 0 && judging.awaited() == 0) {
      return "standing by";
    }
    long sent = stages.marks.allSentThrough(view, now);
    boolean behind = judging.awaited() != 0 || sent - judging.frontier() > BEHIND_MICROS;
    return behind ? "catching up" : "checking";
  }

  private static Map<String, Number> figures(
      MonitorState standing, Heartbeat.Details details, long now) {
    Map<String, Number> all = new TreeMap<>(details.figures());
    all.remove(Figures.CPU_MICROS);
    all.put("cpuSecondsTotal", details.figures().getOrDefault(Figures.CPU_MICROS, 0L) / 1e6);
    if (standing.judging().frontier() > 0) {
      all.put("lagMs", Math.max(0, now - standing.judging().frontier()) / 1_000);
    }
    all.put(Status.Monitor.TAKES_PART, standing.able() ? 1 : 0);
    all.put("loadPercent", standing.load().percent());
    all.put("sharePercent", 100 * standing.share().parts() / Share.PARTS);
    all.put("nodesConnected", details.agents().size());
    all.put("partitionsOwned", Long.bitCount(standing.judging().held()));
    all.put("partitionsStored", standing.chains().stream().filter(ChainTip::exists).count());
    return all;
  }

  private List<Status.Node> nodes(View view) {
    Map<String, Heartbeat.Details> said = new LinkedHashMap<>();
    peers.live().forEach(peer -> said.put(peer.name(), peer.details()));
    said.put(peers.self(), stages.details());
    Map<Integer, String> intakes = new HashMap<>();
    Map<Integer, String> problems = new HashMap<>();
    said.forEach(
        (monitor, details) -> {
          details.agents().keySet().forEach(node -> intakes.put(node, monitor));
          problems.putAll(details.agents());
        });
    problems.values().removeIf(String::isEmpty);
    List<Status.Node> nodes = new ArrayList<>();
    for (NodeState node : view.roster()) {
      long heard = NodeMarks.hasEnded(node) ? 0 : stages.marks.of(node.id()).watermark();
      boolean live = node.status() == NodeState.Status.LIVE;
      nodes.add(
          new Status.Node(
              node.id(),
              node.name(),
              node.isLate() ? "silent" : node.status().name().toLowerCase(Locale.ROOT),
              Times.instant(
                  node.isLate() ? node.lateSince() : live ? node.joinedAt() : node.since()),
              intakes.get(node.id()),
              heard == 0 ? null : Times.instant(heard),
              problems.get(node.id()),
              node.origin(),
              node.service(),
              node.version()));
    }
    return nodes;
  }

  private static List<Switch> switchedOff(View view) {
    List<Switch> off = new ArrayList<>();
    if (view.fleetOff()) {
      off.add(Switch.FLEET);
    }
    view.nodesOff().stream().sorted().forEach(name -> off.add(new Switch(Switch.Scope.NODE, name)));
    for (StoredRules.Installed rule : view.rules().rules()) {
      if (!rule.on()) {
        off.add(new Switch(Switch.Scope.RULE, rule.name()));
      }
    }
    return off;
  }
}
