package io.causeline.monitor;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.Member;
import io.causeline.ledger.View;
import io.causeline.ledger.migration.OldGaps;
import io.causeline.monitor.leader.Resignation;
import io.causeline.monitor.leader.RuleReaches;
import io.causeline.monitor.leader.Silence;
import io.causeline.monitor.leader.Staffing;
import io.causeline.monitor.leader.UnheardRaces;
import io.causeline.monitor.leader.UnknownClasses;
import io.causeline.monitor.leader.UnreadJoins;
import io.causeline.monitor.leader.WallClocks;
import io.causeline.monitor.leader.WholeCopies;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.monitor.peer.Heartbeat;
import io.causeline.monitor.peer.Listening;
import io.causeline.monitor.peer.Load;
import io.causeline.monitor.peer.MajorityWord;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.monitor.peer.Overload;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.StartingTime;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.monitor.peer.UnreachableMembers;
import io.causeline.monitor.placement.OwnShare;
import io.causeline.monitor.store.PieceStore;
import io.causeline.report.NodeState;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The regular work of the thread on which messages arrive: heartbeats, the time, acknowledgements
 * and the leader's duties. It never waits for the disk or the engine, so a monitor that lags in
 * checking is still a good intake.
 */
public final class Exchange {
  public static final long TICK_MICROS = 100_000;

  private static final int TICKS_PER_DETAILS = 9;
  private static final int TICKS_PER_IDLE_HEARTBEAT = 3;

  /** A batch on this disk may be on no other, so after a restart agents go back by so many. */
  private static final int BATCHES_IN_DOUBT = 30;

  private static final long STARVING_REMEMBERED_MICROS = Timing.PROMISE;

  private final Stages stages;
  private final Machine machine;
  private final Surroundings around;
  private final Peers peers;
  private final ClusterClock clock;
  private final Staffing staffing = new Staffing();
  private final OwnShare share = new OwnShare();
  private final UnreachableMembers unreachableMembers = new UnreachableMembers();
  private final Silence silence;
  private final OldGaps oldGaps;
  private final UnheardRaces unheardRaces;
  private final UnknownClasses unknownClasses;
  private final UnreadJoins unreadJoins;
  private final RuleReaches ruleReaches;
  private final WholeCopies wholeCopies;
  private final Resignation resignation;
  private final WallClocks wallClocks;
  private long ticks;
  private long starvedAt;
  private long touchWasAtRiskAt;

  /** The longest time that a heartbeat has taken to be echoed, since the last tick. */
  private long slowestEcho;

  private boolean storing;
  private volatile MonitorState standing = MonitorState.STARTING;
  private volatile Listening listening = Listening.NEVER;
  private volatile MajorityWord word = MajorityWord.NONE;
  private volatile Map<Integer, String> agents = Map.of();

  Exchange(Stages stages, Machine machine) {
    this.stages = stages;
    this.machine = machine;
    around = stages.around;
    peers = around.peers();
    clock = around.clock();
    unheardRaces = new UnheardRaces(around.ledger());
    silence =
        new Silence(
            around.ledger(),
            stages.marks,
            peers,
            node -> stages.store.index().newest(node),
            node -> connectedNodes().anyMatch(it -> it == node),
            stages.intake::flagTimeBeforeJoining);
    unknownClasses = new UnknownClasses(around.ledger(), stages.marks, machine.compilerThread());
    oldGaps = new OldGaps(around.ledger(), machine.compilerThread());
    unreadJoins = new UnreadJoins(around.ledger(), stages.marks);
    ruleReaches = new RuleReaches(around.ledger());
    wholeCopies = new WholeCopies(around.ledger());
    around.ledger().askBeforeOneLeaves(stages.old::canSpare);
    around.ledger().askWhoRuns(name -> around.peers().live(name) != null);
    wallClocks = new WallClocks(around.ledger());
    resignation = new Resignation(around.ledger(), machine.monotonic());
  }

  /** Any thread may ask, as for the details. */
  MonitorState standing() {
    return standing;
  }

  /** Any thread may ask. */
  long listeningSince() {
    return listening.sinceAsOf(clock.now());
  }

  /** Any thread may ask. */
  MajorityWord word() {
    return word;
  }

  private void noteWord() {
    long checked = around.ledger().view().overallCheckedThrough();
    if (clock.known() && checked > 0) {
      word = word.with(peers.majoritySpokeAt(clock.now()), checked);
    }
  }

  Heartbeat.Details details() {
    Map<String, Long> figures = around.counters().snapshot();
    figures.putAll(machine.figures());
    figures.put("messagesCheckedTotal", stages.slices.messages());
    figures.put("recordsCheckedTotal", stages.slices.records());
    figures.put("logBytes", stages.store.bytes());
    figures.put(PieceStore.REACH_FIGURE, stages.store.retentionMicros() / 1_000_000);
    figures.put("archiveBytes", stages.old.bytes());
    figures.put("logAddedBytesTotal", stages.store.bytesAdded());
    figures.put("archiveSlicesTotal", stages.old.turnover().slicesStored());
    figures.put("archiveDroppedBytesTotal", stages.old.turnover().bytesDropped());
    figures.put("archiveSeconds", stages.old.reachMicros() / 1_000_000);
    figures.put(Figures.ARCHIVE_STOPPED, stages.old.isStopped() ? 1L : 0L);
    figures.put("heapHeldBytes", stages.heap.held());
    figures.put("stateBytes", stages.keys.stateBytes());
    figures.put("partitionsCheckedLate", (long) stages.partitionsCheckedLate());
    figures.put("workLagMs", stages.keys.workLagMicros() / 1_000);
    long ledgerTime = around.ledger().view().rosterTime();
    if (clock.known() && ledgerTime != 0) {
      figures.put("ledgerLagMs", Math.max(0, clock.now() - ledgerTime) / 1_000);
    }
    figures.put("clockErrorMicros", clock.error());
    if (clock.known()) {
      figures.put(WallClocks.AHEAD, wallClockAheadMillis());
    }
    return new Heartbeat.Details(agents, figures, stages.keys.costs());
  }

  private long wallClockAheadMillis() {
    return (machine.systemClock() - clock.now()) / 1_000;
  }

  private void compareWallClocks(boolean leads) {
    if (!leads) {
      wallClocks.follow();
      return;
    }
    LongStream others =
        peers.live().stream()
            .map(peer -> peer.details().figures().get(WallClocks.AHEAD))
            .filter(Objects::nonNull)
            .mapToLong(Long::longValue);
    wallClocks.lead(LongStream.concat(LongStream.of(wallClockAheadMillis()), others).toArray());
  }

  void tick() {
    View view = around.ledger().view();
    if (!peers.worksIn(view.lineageId())) {
      // All that these stages hold is of a history that is lost. New ones take their place.
      return;
    }
    if (!view.members().isEmpty()) {
      List<String> members = view.members().stream().map(Member::name).toList();
      List<String> voters = view.health().voters();
      peers.setMembers(members, voters.isEmpty() ? members : voters);
    }
    peers.tick();
    boolean leads = peers.self().equals(view.health().leader());
    if (!storing && stages.store.isOpen() && stages.keeper.isLoaded()) {
      storing = true;
      markStoredBatches(view);
    }
    keepTime(view, leads);
    stages.rulebook.follow(view);
    standing = stand(view);
    Map<String, MonitorState> live = new HashMap<>(Map.of(peers.self(), standing));
    peers.live().forEach(peer -> live.put(peer.name(), peer.standing()));
    // After a pause every peer looks dead, until its heartbeats have been read.
    if (!peers.justPaused()) {
      unreachableMembers.follow(peers.members(), live, oneMayLeave(live), machine.monotonic());
      stages.reassign(view, live, unreachableMembers.givenUp(), awaitsNewLeader(view, live));
      wholeCopies.follow(view, live, unreachableMembers, machine.monotonic());
    }
    String leader = view.health().leader();
    if (leader != null && !live.containsKey(leader) && isSurelyDown(leader)) {
      around.ledger().missLeader(leader);
    }
    stages.relay.tick();
    // A monitor that has lost its disk learns from the others where the agents should go on.
    stages.intake.tick(view, storing && majorityStores(live));
    if (stages.intake.takesAgents(view)) {
      long now = clock.now();
      listening = listening.with(new Listening(now, now));
    }
    noteWord();
    lead(view, live, leads && view.health().ready() && clock.known());
    resignation.tick(leads, peers.inTouchFor(0), peers.justPaused(), machine.monotonic());
    sendHeartbeats(view);
    protectFromStarving();
  }

  /**
   * Overloaded checking takes all the processor time that it can get, and the monitors would lose
   * touch. Its priority is low only then, since that also favours the compilers, the archive and
   * the machine's other programs.
   */
  private void protectFromStarving() {
    long now = clock.now();
    MonitorState.Judging judging = standing.judging();
    boolean behind = judging.frontier() > 0 && now - judging.frontier() > Timing.RETRY;
    long delay = !behind ? 0 : peers.justPaused() ? Long.MAX_VALUE : slowestEcho;
    slowestEcho = 0;
    starvedAt = delay > Timing.QUICK_RETRY ? now : starvedAt;
    touchWasAtRiskAt = delay > Timing.MONITOR_SILENT / 2 ? now : touchWasAtRiskAt;
    boolean staysStarved = judging.isFarBehind() && now - starvedAt < STARVING_REMEMBERED_MICROS;
    machine.lowerPriority(now - touchWasAtRiskAt < Timing.NODE_SILENT || staysStarved);
  }

  /**
   * Whether checking stands still here for want of a leader. Monitors that are starting or starved
   * also fail to hear each other, and then it would only add to their work to act on that.
   */
  private boolean awaitsNewLeader(View view, Map<String, MonitorState> live) {
    String leader = view.health().leader();
    return (leader == null || !live.containsKey(leader))
        && standing.judging().held() != 0
        && view.workers().stream().allMatch(it -> live.containsKey(it) || isSurelyDown(it))
        && around.isLatest(view);
  }

  /**
   * Of a monitor that is not heard. A pause or a want of processor time here would explain that.
   */
  private boolean isSurelyDown(String monitor) {
    return peers.hasStopped(monitor) || (!peers.justPaused() && !isStarved());
  }

  private boolean isStarved() {
    return starvedAt > 0 && clock.now() - starvedAt < Timing.NODE_SILENT;
  }

  void heard(String peer, Heartbeat heartbeat) {
    boolean echoes = peers.heard(peer, heartbeat);
    if (peers.isForeign(peer)) {
      return;
    }
    Heartbeat.Times times = heartbeat.times();
    slowestEcho = Math.max(slowestEcho, echoes ? machine.monotonic() - times.echo() : 0);
    clock.hear(peer, times, echoes, peer.equals(around.ledger().view().health().leader()));
    listening = listening.with(heartbeat.listening());
    if (!peers.inTouchFor(Timing.QUICK_RETRY)) {
      noteWord();
    }
    heartbeat.marks().forEach(stages.marks::merge);
  }

  /** Of three that are a bare majority none can be removed, but one can be replaced. */
  private boolean oneMayLeave(Map<String, MonitorState> live) {
    return peers.majority() < MonitorState.COPIES
        || live.values().stream().filter(MonitorState::storing).count() > MonitorState.COPIES
        || !around.ledger().successors().isEmpty();
  }

  private boolean majorityStores(Map<String, MonitorState> live) {
    return live.values().stream().filter(MonitorState::storing).count() >= peers.majority();
  }

  private MonitorState stand(View view) {
    boolean able =
        storing
            && view.health().ready()
            && clock.known()
            && peers.inTouchFor(0)
            && stages.intake.hasStarted()
            && !stages.keys.isStuck();
    Load load = stages.load();
    followShare(view, stages.movableLoad());
    return new MonitorState(
        storing,
        able,
        stages.keeper.diskFails(),
        stages.hasItsShare(),
        load,
        share.get(),
        peers.longUnheard(),
        stages.keys.judging(),
        stages.keeper.tips());
  }

  private void followShare(View view, Load load) {
    List<MonitorState> others =
        peers.live().stream()
            .filter(peer -> view.workers().contains(peer.name()))
            .map(Peers.Peer::standing)
            .toList();
    if (!others.isEmpty() && others.stream().allMatch(it -> it.judging().frontier() == 0)) {
      share.allAreStarting(machine.monotonic());
    }
    if (!view.workers().contains(peers.self())) {
      share.standBy(others, Surroundings.isIdle(view), machine.monotonic());
    } else if (!peers.justPaused()) {
      LongSummaryStatistics frontiers =
          Stream.concat(
                  Stream.of(stages.keys.judging()), others.stream().map(MonitorState::judging))
              .mapToLong(MonitorState.Judging::frontier)
              .filter(time -> time > 0)
              .summaryStatistics();
      long now = view.rosterTime();
      boolean isLate =
          frontiers.getMin() < stages.marks.allSentThrough(view, now) - Timing.WELL_IN_TIME;
      long nextSlice =
          Math.min(
              Slices.of(Math.max(0, frontiers.getMax())) + stages.slicesAhead(),
              Slices.of(now + Timing.RETRY / 2));
      share.follow(load, others, isLate, nextSlice, machine.monotonic());
    }
  }

  private void lead(View view, Map<String, MonitorState> live, boolean leads) {
    long monotonic = machine.monotonic();
    // Monitors are heard seconds before they take pieces, and until then nothing is confirmed.
    if (!stages.intake.hasStarted() || !peers.inTouchFor(0) || !majorityStores(live)) {
      silence.couldNotListen(monotonic);
    }
    if (Overload.holds(live.values())) {
      silence.excuse(
          isStarved() ? view.roster().stream().map(NodeState::id) : connectedNodes(), monotonic);
    }
    if (!peers.justPaused()) {
      var signs = new Staffing.Signs(Surroundings.isIdle(view), isStarved(), peers::hasStopped);
      staffing.tick(around.ledger(), live, leads && peers.inTouchFor(0), signs, monotonic);
    }
    compareWallClocks(leads);
    if (leads) {
      silence.judge(view, clock.now(), monotonic);
      oldGaps.close(view, clock.now());
      unknownClasses.flag(view, stages.rulebook.current(), clock.now());
      ruleReaches.tell(view, stages.rulebook.current().rules());
    }
    if (peers.self().equals(view.health().leader()) && clock.known()) {
      unheardRaces.flag(view, stages.rulebook.current().rules());
      unreadJoins.flag(view, stages.rulebook.current().rules(), clock.now());
    }
  }

  private Stream<Integer> connectedNodes() {
    return Stream.concat(Stream.of(agents), peers.live().stream().map(it -> it.details().agents()))
        .flatMap(each -> each.keySet().stream());
  }

  /** After a restart of all monitors, this is all that tells the agents where to go on. */
  private void markStoredBatches(View view) {
    for (NodeState node : view.roster()) {
      BatchHeader newest = stages.store.index().newest(node.id());
      if (newest != null) {
        long next = Math.max(0, newest.number() - BATCHES_IN_DOUBT);
        long watermark = Math.max(0, newest.watermark());
        stages.marks.merge(new NodeMarks.Mark(node.id(), next, watermark, false, 0));
      }
    }
  }

  private void keepTime(View view, boolean leads) {
    clock.lead(leads);
    if (!leads || !peers.inTouchFor(0) || !storing) {
      return;
    }
    if (!clock.known()) {
      // No live peer knows the time, or its heartbeat would have set it here.
      long newest = view.rosterTime();
      for (NodeMarks.Mark mark : stages.marks.ofRunningNodes(view)) {
        newest = Math.max(newest, mark.watermark());
      }
      long stored = newest;
      StartingTime starting = stages.intake.startingTime();
      boolean nodesRan = !Surroundings.isIdle(view);
      boolean restarts = !view.storage().founding();
      clock.startFrom(
          machine::wallClock,
          own ->
              starting.choose(
                  peers.medianWallClock(own), peers.wallClocks(own), stored, nodesRan, restarts));
    } else if (clock.now() + clock.error() + TICK_MICROS < view.rosterTime()) {
      clock.startAt(view.rosterTime());
    }
  }

  private void sendHeartbeats(View view) {
    ticks++;
    if (ticks % TICKS_PER_IDLE_HEARTBEAT != 0 && Surroundings.isIdle(view) && standing.able()) {
      return;
    }
    // A peer that is starting needs every node's mark before it welcomes an agent.
    boolean detailed =
        ticks % TICKS_PER_DETAILS == 0
            || peers.live().stream().anyMatch(peer -> !peer.standing().able());
    agents = stages.intake.agents();
    List<NodeMarks.Mark> marks =
        detailed
            ? stages.marks.ofRunningNodes(view)
            : agents.keySet().stream().map(stages.marks::of).toList();
    ByteWriter common =
        Heartbeat.common(
            peers.lineage(),
            view.rosterTime(),
            view.overallCheckedThrough(),
            stages.logState(),
            listening,
            standing,
            marks,
            detailed ? details() : null);
    for (String member : peers.members()) {
      if (!member.equals(peers.self())) {
        Heartbeat.Times times = peers.timesFor(member, clock, machine.wallClock());
        around.links().send(member, Topic.HEARTBEAT, Heartbeat.encode(times, common));
      }
    }
  }
}
