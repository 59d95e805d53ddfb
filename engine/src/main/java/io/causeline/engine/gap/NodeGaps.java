package io.causeline.engine.gap;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.host.PastRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.protocol.Announcement;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.InstalledClause;
import io.causeline.report.NodeState;
import io.causeline.report.PeerGaps;
import io.causeline.report.Times;
import io.causeline.rules.Rule;
import io.causeline.wire.LossCause;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The gaps for triggers that no monitor could have seen. Every monitor works out the same ones from
 * the slices' outlines and the roster, with the same ids.
 */
final class NodeGaps {
  private static final long SECOND = 1_000_000;
  private static final int REMEMBERED_MAX = 20_000;

  /** Late words of a peer share a gap for each such span, so that all monitors give it one id. */
  private static final long LATE_PEER_GAP_MICROS = 60 * SECOND;

  private final Gaps gaps;
  private final Progress progress;
  private final NodesById roster;
  private final DeclaredLosses declared;
  private final UnmonitoredPeers peers;
  private final Map<String, Gap> latest = new LinkedHashMap<>();

  /** For those of them that one service's node has lost. */
  private final Map<String, String> serviceOfGap = new HashMap<>();

  private final Incidents incidents;
  private final Map<Integer, Silence> silences = new HashMap<>();

  /** By node, the start and the end of the latest run of pieces that are missing. */
  private final Map<Integer, long[]> holes = new HashMap<>();

  private RuleEdition edition = RuleEdition.NONE;
  private List<String> rules = List.of();
  private List<NodeState> followed = List.of();

  /** Null once the roster has changed. Dead nodes can make them thousands. */
  private @Nullable Set<String> followedOpen;

  private long present;

  /** A silence as the ledger has it. {@code to} is {@code Long.MAX_VALUE} while it lasts. */
  private record Silence(long since, long to) {}

  NodeGaps(Gaps gaps, Progress progress, NodesById roster, Incidents incidents) {
    this.incidents = incidents;
    this.gaps = gaps;
    this.progress = progress;
    this.roster = roster;
    declared = new DeclaredLosses(progress::reached);
    peers = new UnmonitoredPeers(declared);
  }

  /** A gap that keeps growing is stated a little ahead, so that it changes once a second. */
  static long roundUp(long time) {
    return (time / SECOND + 1) * SECOND;
  }

  void rules(RuleEdition next) {
    edition = next;
    rules = next.rules().stream().map(rule -> rule.rule().name()).toList();
    // A gap that is still open concerns the new rules too.
    latest.replaceAll(
        (id, gap) -> {
          List<String> names = concerned(serviceOfGap.get(id));
          return gap.to() == null && !names.isEmpty() ? gaps.restate(gap, names) : gap;
        });
    followed = List.of();
  }

  /** Opens and closes the gap of each silence as the ledger says, so that all monitors agree. */
  @SuppressWarnings("ReferenceEquality") // It is only a shortcut.
  void followRoster(long rosterTime) {
    present = rosterTime;
    if (followed == roster.all()) {
      return;
    }
    followed = roster.all();
    followedOpen = null;
    holes.keySet().removeIf(id -> roster.get(id) == null);
    silences.keySet().removeIf(id -> roster.get(id) == null);
    for (NodeState node : followed) {
      boolean silent = node.status() == NodeState.Status.SILENT;
      Silence known = silences.get(node.id());
      if (known != null && known.to == Long.MAX_VALUE && !(silent && known.since == node.since())) {
        stateSilence(node, new Silence(known.since, endOfSilence(node)));
      }
      if (silent) {
        stateSilence(node, new Silence(node.since(), Long.MAX_VALUE));
      }
    }
  }

  /** Closes a silence's gap if the monitors that opened it were gone when it ended. */
  private void closeIfOver(int id, long since) {
    NodeState node = roster.get(id);
    if (node == null || node.status() != NodeState.Status.SILENT || node.since() != since) {
      long end = Math.max(since + 1, node == null ? present : endOfSilence(node));
      silences.putIfAbsent(id, new Silence(since, end));
      close(Gap.idOfSilence(id, since), since + 1, end);
    }
  }

  private long endOfSilence(NodeState node) {
    // Any monitor, living or not, may have vouched up to now on the strength of the open gap.
    return node.status() == NodeState.Status.GONE ? node.since() : Math.max(node.since(), present);
  }

  /** The ledger keeps all else of a gap as it was. */
  private void close(String id, long from, long to) {
    gaps.state(
        id, List.of(), from, to, Reason.AS_STORED, Gaps.Extent.ofNodes(List.of()), List.of());
  }

  private void stateSilence(NodeState node, Silence silence) {
    silences.put(node.id(), silence);
    Reason reason = Reason.ofSilence(node.name());
    stateLoss(
        node.id(),
        Gap.idOfSilence(node.id(), silence.since),
        silence.since + 1,
        Math.max(silence.since + 1, silence.to),
        reason,
        List.of(node.name()));
  }

  void add(Announcement announcement) {
    for (Loss loss : Loss.of(announcement)) {
      LossGaps.of(loss, describe(announcement.node()), edition)
          .forEach(part -> add(part, announcement));
    }
    if (announcement.kind() == Announcement.Kind.PLAN_USED && announcement.node() != 0) {
      String node = roster.nameOf(announcement.node());
      for (InstalledRule rule : edition.rules()) {
        rule.clauses().stream()
            .filter(
                clause ->
                    clause.since() > announcement.number()
                        && announcement.to() >= clause.installedAt())
            .forEach(clause -> addOldPlan(List.of(rule.rule().name()), clause, node, announcement));
      }
    }
  }

  /** Its gap is closed, and apart from any that the same peer has at present. */
  void addLateWordOfPeer(Announcement word) {
    Reason reason = Reason.of(word.lossCause());
    if (word.lossCause().kind() != LossCause.Kind.PEER_WITHOUT_AGENT
        || isOfSilence(word)
        || declared.covers(reason, word.from(), word.to())) {
      return;
    }
    String id = Ids.of("late", reason.text(), word.from() / LATE_PEER_GAP_MICROS);
    stateDeclaredLoss(Loss.PEER, id, word.from(), roundUp(word.to()), reason, null);
  }

  /** The ledger has stated the gap for what a silent node says of a peer. */
  private boolean isOfSilence(Announcement word) {
    Silence silence = silences.get(word.node());
    NodeState node = roster.get(word.node());
    return silence != null
        && node != null
        && word.from() > silence.since
        && word.to() < Math.min(silence.to, node.since()) - Timing.AGENT_RESENDS;
  }

  private LossGaps.Node describe(int id) {
    NodeState node = roster.get(id);
    return new LossGaps.Node(
        roster.nameOf(id),
        roster.serviceOf(id),
        node == null ? 0 : node.joinedAt(),
        roster.endedAt(id) != Long.MAX_VALUE);
  }

  private void add(LossGaps.Part part, Announcement word) {
    String id = part.id();
    if (id != null) {
      String incident =
          part.nodes() == null
              ? null
              : incidents.add(word.node(), id, part.from(), part.to(), part.reason().text());
      state(id, incident, part.rules(), part.from(), part.to(), part.reason(), part.nodes());
    } else if (word.kind() == Announcement.Kind.MISSING_PIECES) {
      addHole(word, part);
      peers.addHole(word);
    } else if (word.kind() == Announcement.Kind.UNMONITORED_PEER) {
      peers.add(word);
    } else {
      declared.add(word.node(), part.reason(), part.nodes(), part.from(), part.to());
    }
  }

  /** Whether a slice that begins at this time, and lacks the node, changes no gap. */
  boolean knowsAllOfSilence(int node, long time) {
    Silence silence = silences.get(node);
    return silence != null
        && silence.since < time
        && silence.to == Long.MAX_VALUE
        && !peers.wereNamedBy(node);
  }

  private void addHole(Announcement hole, LossGaps.Part part) {
    NodeState node = roster.get(hole.node());
    if (node != null
        && node.hasEnded()
        && node.lateSince() != 0
        && hole.from() > node.lateSince()) {
      // It was declared gone before this monitor saw it as silent.
      stateSilence(node, new Silence(node.lateSince(), node.since()));
    }
    Silence silence = silences.get(hole.node());
    if (silence != null && hole.from() > silence.since && hole.to() <= silence.to) {
      return;
    }
    long[] run = holes.get(hole.node());
    if (run == null || hole.from() < run[0] || hole.from() > run[1] + 1) {
      run = new long[] {hole.from(), hole.to()};
      holes.put(hole.node(), run);
    }
    run[1] = Math.max(run[1], hole.to());
    boolean ended = roster.endedAt(hole.node()) != Long.MAX_VALUE;
    long to =
        ended
            ? Math.max(run[1], Math.min(roundUp(run[1]), roster.endedAt(hole.node())))
            : run[1] - run[0] > SECOND ? roundUp(run[1]) : run[1];
    stateLoss(
        hole.node(),
        ended
            ? Gap.idOfSilence(hole.node(), run[0] - 1)
            : Ids.of("missing", hole.node(), run[0] / SECOND),
        run[0],
        to,
        part.reason(),
        part.nodes());
  }

  /** Flags the time that a node took to start capturing for a new rule. */
  private void addOldPlan(
      List<String> name, InstalledClause clause, String node, Announcement used) {
    if (used.to() > clause.installedAt() + SECOND || mayHaveComeLate(used)) {
      var reason =
          new Reason(Cause.RULE_CHANGED, node + " did not yet run this version of the rule");
      state(
          Ids.of("blind", clause.since(), used.node()),
          null,
          name,
          clause.installedAt(),
          used.to(),
          reason,
          List.of(node));
    } else {
      var reason = new Reason(Cause.RULE_CHANGED, "the rule was being installed or switched on");
      state(
          Ids.of("blind", clause.since()),
          null,
          name,
          clause.installedAt(),
          used.to(),
          reason,
          List.of(node));
    }
  }

  /** Such news must not widen the gap that the other nodes share, whose time has been passed. */
  private boolean mayHaveComeLate(Announcement word) {
    NodeState node = roster.get(word.node());
    return node != null && node.since() > word.to() && present - word.to() > Timing.NODE_SILENT;
  }

  /** Opens and closes the gaps of the losses that nodes have declared. */
  void stateDeclared(Set<String> openInLedger) {
    if (!openInLedger.equals(followedOpen)) {
      followOpenGaps(openInLedger);
    }
    declared.state(
        this::stateDeclaredLoss, (node, nodes) -> !concerned(serviceOf(node, nodes)).isEmpty());
    declared.takeAbandoned().forEach(id -> close(id, progress.reached(), progress.reached()));
  }

  private void followOpenGaps(Set<String> openInLedger) {
    followedOpen = openInLedger;
    Set<String> others = new HashSet<>();
    for (String id : openInLedger) {
      if (id.startsWith(PeerGaps.PREFIX)) {
        continue;
      }
      if (!id.startsWith(Gap.SILENCE)) {
        others.add(id);
      } else if (!latest.containsKey(id)) {
        String[] parts = id.substring(Gap.SILENCE.length()).split("-", 2);
        closeIfOver(Integer.parseInt(parts[0]), Long.parseLong(parts[1]));
      }
    }
    declared.stored(others);
  }

  /** A node may declare a loss long afterwards, when other rules are on. */
  private void stateDeclaredLoss(
      int node, String id, long from, long to, Reason reason, @Nullable List<String> nodes) {
    List<String> past = edition.pastDuring(from, to).stream().map(PastRule::name).toList();
    List<String> present = concerned(serviceOf(node, nodes));
    List<String> names =
        edition.concernedBy(from, to).keySet().stream()
            .filter(name -> present.contains(name) || past.contains(name))
            .toList();
    stateLoss(node, id, names, from, to, reason, nodes);
  }

  private void stateLoss(
      int node, String id, long from, long to, Reason reason, @Nullable List<String> nodes) {
    stateLoss(node, id, concerned(serviceOf(node, nodes)), from, to, reason, nodes);
  }

  private void stateLoss(
      int node,
      String id,
      List<String> names,
      long from,
      long to,
      Reason reason,
      @Nullable List<String> nodes) {
    String service = serviceOf(node, nodes);
    if (names.isEmpty() && !rules.isEmpty() && !latest.containsKey(id)) {
      // An incident is named after its first gap, so it must not begin with one that is not stated.
      return;
    }
    state(id, incidents.add(node, id, from, to, reason.text()), names, from, to, reason, nodes);
    if (service != null && latest.containsKey(id)) {
      serviceOfGap.put(id, service);
    }
  }

  /** Null for a loss that is not the node's own, such as that of a peer with no agent. */
  private @Nullable String serviceOf(int node, @Nullable List<String> nodes) {
    return nodes == null ? null : roster.serviceOf(node);
  }

  /** The rules that can have a trigger on a node of this service. */
  private List<String> concerned(@Nullable String service) {
    return service == null
        ? rules
        : edition.rules().stream()
            .map(InstalledRule::rule)
            .filter(rule -> rule.services().include(service))
            .map(Rule::name)
            .toList();
  }

  private void state(
      String id,
      @Nullable String incident,
      List<String> names,
      long from,
      long to,
      Reason reason,
      @Nullable List<String> nodes) {
    Gap known = latest.get(id);
    // The skew changes from slice to slice, which alone is no reason to state the gap again.
    boolean covered =
        known != null
            && known.rules().containsAll(names)
            && !known.from().isAfter(Times.instant(from))
            && (nodes == null || (known.nodes() != null && known.nodes().containsAll(nodes)))
            && (to == Long.MAX_VALUE
                || (known.to() != null && !known.to().isBefore(Times.instant(to))));
    // While no rule is on no gap opens, but one that is open must still close.
    List<String> stated =
        names.isEmpty() && known != null && known.to() == null ? known.rules() : names;
    if (!covered && !stated.isEmpty()) {
      latest.merge(
          id,
          gaps.state(id, incident, stated, from, to, reason, Gaps.Extent.ofNodes(nodes), List.of()),
          Gap::mergedWith);
      if (latest.size() > REMEMBERED_MAX) {
        String oldest = latest.keySet().iterator().next();
        latest.remove(oldest);
        serviceOfGap.remove(oldest);
      }
    }
  }
}
