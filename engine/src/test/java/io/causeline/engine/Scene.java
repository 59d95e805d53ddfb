package io.causeline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.Checkpoint;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.RuleEdition;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.JournalState;
import io.causeline.recorder.Read;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.report.CountBook;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Judged;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.causeline.report.coverage.LeftTriggers;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.Keys;
import io.causeline.wire.LossCause;
import io.causeline.wire.Mark;
import io.causeline.wire.Notice;
import io.causeline.wire.Stamp;
import io.causeline.wire.Transport;
import io.causeline.wire.batch.BatchWriter;
import io.causeline.wire.batch.FinishedBatch;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Two real recorders and two monitors on a clock that the test moves. It plays the ledger too. */
final class Scene {
  /** The code of every actor's parent. */
  private static final long PARENT = 1;

  private static final int MONITORS = 2;
  private static final long START = 1_000_000_000;
  private static final long ROUND_MICROS = 100_000;
  private static final long ROUND_MICROS_MAX = 1_200_000_000;
  private static final long CLOCKS_SET_EVERY = 20_000_000;

  final Engine engine;
  final Node east;
  final Node west;

  /** As for a monitor that dies before the ledger has them. */
  boolean findingsAreLost;

  /** As for an engine that is too busy reading. */
  boolean judgesNothing;

  private final List<Node> nodes;
  private final Context context = new Context();
  private RuleEdition edition = RuleEdition.NONE;
  private final Map<String, Report> reports = new LinkedHashMap<>();
  private final GapsInMemory gaps = new GapsInMemory();
  private final Set<String> cleared = new HashSet<>();
  private final CountBook counts = new CountBook();
  private final long[] checkedThrough = new long[Keys.PARTITIONS];
  private final Map<Integer, List<byte[]>> checkpoints = new HashMap<>();
  private final Map<Integer, Judged> coverage = new HashMap<>();
  private OpenSince openSince = OpenSince.UNKNOWN;
  private CapturePlan plan = CapturePlan.EMPTY;
  private long now = START;
  private final Queue<InTransit> inTransit = new ArrayDeque<>();

  /** That of the nodes which join from now on. */
  long cluster;

  private record InTransit(long arrivesAt, Runnable delivery) {}

  /** A message on its way, with its stamp. */
  record Sent(Object message, long id, long bits, boolean followsNoRead) {
    Sent(Object message, long id, long bits) {
      this(message, id, bits, false);
    }
  }

  Scene(String rules) throws RuleException {
    this(new EngineConfig(256 << 20), rules);
  }

  Scene(EngineConfig config, String rules) throws RuleException {
    this(config, rules, 1);
  }

  /** Its actors have the identities that they had before 0.8.0. */
  static Scene withNoSecret(EngineConfig config, String rules) throws RuleException {
    return new Scene(config, rules, 0);
  }

  private Scene(EngineConfig config, String rules, long cluster) throws RuleException {
    this.cluster = cluster;
    engine = new Engine(config, MONITORS);
    apply(rules, START - 1);
    east = new Node(1, "east");
    west = new Node(2, "west");
    nodes = new ArrayList<>(List.of(east, west));
  }

  Node join(String name) {
    nodes.add(new Node(nodes.size() + 1, name));
    return nodes.get(nodes.size() - 1);
  }

  /** Installs a new file. A node records under it only after {@link Node#takePlan}. */
  void apply(String rules) throws RuleException {
    apply(rules, now);
  }

  private void apply(String text, long at) throws RuleException {
    RuleSet rules = RuleCompiler.compile("test.rules", text);
    plan = rules.capturePlan(plan.version() + 1);
    edition = edition.next(rules.rules(), plan.version(), at);
    engine.install(edition);
  }

  Sent fromOutside(Object message) {
    return fromOutside(east, message);
  }

  Sent fromOutside(Node on, Object message) {
    now++;
    on.agent.recorder().root(context, "gateway", message);
    return new Sent(message, context.stampId(), context.stampBits());
  }

  private Sent record(BiConsumer<Recorder, Context> crossing, Recorder recorder, Context in) {
    now++;
    crossing.accept(recorder, in);
    return new Sent(crossing, in.stampId(), in.stampBits());
  }

  /** A send whose past is unknown, and grows no more from now on. */
  Sent unknownNow(Object message) {
    return new Sent(message, east.agent.recorder().unknownNow(), 0);
  }

  /** A handshake comes before the first message between two nodes. */
  private void associate(Recorder receiver, Sent sent) {
    if (Stamp.isRecord(sent.id()) && Stamp.node(sent.id()) != receiver.nodeId()) {
      receiver.associated(Stamp.node(sent.id()));
      nodes.get(Stamp.node(sent.id()) - 1).agent.recorder().associated(receiver.nodeId());
    }
  }

  /** Lets time pass, in rounds that grow so that a day costs few of them. */
  void pass(Duration time) {
    long end = now + time.toNanos() / 1_000;
    for (long passed = 0; now < end; ) {
      long round =
          Math.min(end - now, Math.max(ROUND_MICROS, Math.min(ROUND_MICROS_MAX, passed / 20)));
      long left = round;
      for (; left > CLOCKS_SET_EVERY; left -= CLOCKS_SET_EVERY) {
        now += CLOCKS_SET_EVERY;
        nodes.forEach(node -> node.agent.setClock());
      }
      now += left;
      passed += round;
      round();
    }
  }

  private void round() {
    List<byte[]> batches = new ArrayList<>();
    for (Node node : nodes) {
      if (!node.paused) {
        node.agent.flush();
      }
      node.agent.setClock();
      if (node.byHand != null) {
        node.unsent.clear();
        node.unsent.add(node.byHand.finish(now - 1, 0, plan.version(), false));
      }
      if (node.state.status() == Status.LIVE && !node.delayed) {
        batches.addAll(node.unsent);
        node.unsent.forEach(batch -> node.watermark = BatchHeader.read(batch).watermark());
        node.unsent.clear();
      }
    }
    engine.roster(
        nodes.stream().filter(node -> !node.isDeleted).map(node -> node.state).toList(), now);
    engine.ingest(batches);
    if (judgesNothing) {
      return;
    }
    while (!inTransit.isEmpty() && inTransit.element().arrivesAt() <= now) {
      inTransit.remove().delivery().run();
    }
    Findings findings = engine.advance();
    if (!findingsAreLost) {
      store(findings);
    }
  }

  private void store(Findings findings) {
    findings
        .reports()
        .forEach(report -> reports.merge(report.id(), report, Report::grownWhileStored));
    findings.gaps().forEach(gaps::add);
    gaps.review(findings.coverageBeyond(partition -> checkedThrough[partition]), engine);
    coverage.putAll(findings.coverage());
    counts.add(findings);
    cleared.addAll(findings.cleared());
    openSince = openSince.after(findings, partition -> checkedThrough[partition]);
    findings
        .checkedThrough()
        .forEach(
            (partition, through) ->
                checkedThrough[partition] = Math.max(checkedThrough[partition], through));
    engine.stored(
        openSince,
        counts.byRule(),
        gaps.all().stream()
            .filter(gap -> gap.to() == null && gap.isOfDeclaredLoss())
            .map(Gap::id)
            .collect(Collectors.toSet()));
  }

  /** From now on each message between the monitors takes this long. */
  void delayMessages(Duration delay) {
    engine.useNetwork(
        (from, to, delivery) ->
            inTransit.add(new InTransit(now + delay.toNanos() / 1_000, delivery)));
  }

  /** Lets the monitors see how far the ledger has their partitions. */
  void showCheckedThrough() {
    IntStream.range(0, Keys.PARTITIONS).forEach(at -> engine.stored(at, checkedThrough[at]));
  }

  void loseMessagesBetweenMonitors() {
    engine.useNetwork(
        (from, to, delivery) -> {
          if (from == to) {
            delivery.run();
          }
        });
  }

  /** Keeps every partition's state, or its changes since the last call. */
  void checkpoint(boolean whole) {
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      Checkpoint checkpoint = engine.checkpoint(partition, whole);
      List<byte[]> kept = checkpoints.computeIfAbsent(partition, unused -> new ArrayList<>());
      if (checkpoint.whole()) {
        kept.clear();
      }
      kept.add(checkpoint.bytes());
    }
  }

  /** Both monitors start afresh from the checkpoints, and their findings are stored again. */
  void restartMonitors() {
    findingsAreLost = false;
    IntStream.range(0, MONITORS).forEach(engine::restart);
    adoptAll();
  }

  /** The same for one of them. */
  void restartMonitor(int monitor) {
    engine.restart(monitor);
    for (int partition = monitor; partition < Keys.PARTITIONS; partition += MONITORS) {
      assertThat(adopt(partition, checkpoints.getOrDefault(partition, List.of()))).isTrue();
    }
  }

  void renewKeyOwners() {
    IntStream.range(0, MONITORS).forEach(engine::renew);
    adoptAll();
  }

  void adoptAll() {
    Map<Integer, List<byte[]>> all = new LinkedHashMap<>();
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      engine.stored(partition, checkedThrough[partition]);
      all.put(partition, checkpoints.getOrDefault(partition, List.of()));
    }
    assertThat(engine.adopt(all)).isTrue();
  }

  boolean adopt(int partition, List<byte[]> saved) {
    return engine.adopt(partition, saved, checkedThrough[partition]);
  }

  /** Time passes that both monitors are too busy to check. It waits in their logs. */
  void fallBehind(Duration time) {
    judgesNothing = true;
    pass(time);
    judgesNothing = false;
  }

  /** Time passes in which every node is silent. Then they return, and are checked late. */
  void hearLate(Duration time) {
    nodes.forEach(Node::fallsSilent);
    pass(time);
    nodes.forEach(node -> node.becomes(Status.LIVE));
  }

  /** Time passes that both monitors are too busy to check, and that their logs then drop. */
  void skip(Duration time) {
    fallBehind(time);
    IntStream.range(0, MONITORS).forEach(monitor -> engine.skip(monitor, now));
  }

  /** As the ledger has it, for all partitions. */
  Instant checkedThrough() {
    return Times.instant(Arrays.stream(checkedThrough).min().orElseThrow());
  }

  /** The ledger hears this from another monitor. */
  void learn(Gap gap) {
    gaps.add(gap);
  }

  OpenSince openSince() {
    return openSince;
  }

  Instant now() {
    return Times.instant(now);
  }

  List<Report> reports() {
    return List.copyOf(reports.values());
  }

  List<Gap> gaps() {
    return List.copyOf(gaps.all());
  }

  /** Those that have been neither cleared nor reported. */
  List<Report> suspects() {
    return gaps.all().stream()
        .flatMap(gap -> gap.suspects().stream())
        .filter(suspect -> !cleared.contains(suspect.id()) && !reports.containsKey(suspect.id()))
        .toList();
  }

  LeftTriggers leftTriggers() {
    return LeftTriggers.of(coverage.values(), Keys.PARTITIONS);
  }

  RuleCounts counts(String rule) {
    return counts.of(rule);
  }

  boolean isUnderGap(String rule, long shipment, Instant at) {
    return isUnderGap(east, rule, shipment, at);
  }

  /** Whether a gap says that this shipment's trigger, on this node at this time, is unchecked. */
  boolean isUnderGap(Node node, String rule, long shipment, Instant at) {
    return gaps.all().stream()
        .filter(gap -> gap.nodes() == null || gap.nodes().contains(node.state.name()))
        .filter(gap -> gap.rules().contains(rule) && !gap.from().isAfter(at))
        .filter(gap -> gap.to() == null || !gap.to().isBefore(at))
        .filter(gap -> gap.keys() == null || gap.keys().contains(Map.of("s", shipment)))
        .anyMatch(
            gap ->
                gap.keyRanges() == null
                    || gap.keyRanges().contains(Keys.partition(rule, List.of(shipment))));
  }

  /** One JVM. */
  final class Node {
    private final List<byte[]> unsent = new ArrayList<>();
    private final MemoryNode agent;
    private NodeState state;
    private long watermark;
    private @Nullable BatchWriter byHand;

    /** Its batches are on their way, though it is live. */
    boolean delayed;

    /** Its agent makes no batches. */
    boolean paused;

    /** Retention has taken it off the roster. */
    boolean isDeleted;

    private Node(int id, String name) {
      agent = new MemoryNode(cluster, id, plan, 1 << 16, () -> now * 1_000, unsent::add);
      agent.recorder().watchesPeers();
      state = new NodeState(id, name, now, Status.LIVE, 0);
    }

    void deployAs(String service, String version) {
      state = state.deployedAs(service, version);
      agent.setService(service);
    }

    /** The test writes its records, in place of its recorder. Call it before the first round. */
    BatchWriter recordsByHand() {
      byHand = new BatchWriter(state.id());
      return byHand;
    }

    /** What it has recorded since the last round never arrives. */
    void losesItsBatch() {
      agent.flush();
      unsent.clear();
    }

    void associatesWith(Node other) {
      agent.recorder().associated(other.state.id());
      other.agent.recorder().associated(state.id());
    }

    /** Says that it takes no more messages from a peer, which their cluster may have removed. */
    void partsFrom(Node other, boolean removed) {
      agent.recorder().parted(other.state.id(), removed);
    }

    /** Another agent sends what this one had kept. */
    void sendsItsSpool() {
      engine.ingest(List.copyOf(unsent));
      unsent.clear();
    }

    void hasPeerWithNoAgent(boolean present) {
      agent.recorder().unmonitoredPeer("old:2552#1", present);
    }

    void hasSecondPeerWithNoAgent() {
      agent.recorder().unmonitoredPeer("other:2552#2", true);
    }

    void losesSightOfItsPeer() {
      agent.recorder().lostSightOfPeer("old:2552#1");
    }

    void declaresLoss(String reason) {
      agent.recorder().loss(LossCause.Kind.HOOK_FAILED, reason);
    }

    void omitsReceiveOf(Class<?> type) {
      agent.recorder().omit(context, null, EventKind.RECEIVE, type);
    }

    void opensEnvelope(Class<?> envelope, Class<?> content) {
      agent.recorder().omitSendInside(context, envelope, content);
    }

    void canPersist() {
      agent.recorder().canPersist();
    }

    void seesMember(int home, long uid) {
      agent.recorder().memberUp(home, uid);
    }

    void exits() {
      agent.recorder().close();
    }

    /** As a ledger says it, once the last batch has come. */
    void hasExited() {
      state = new NodeState(state.id(), state.name(), state.joinedAt(), Status.EXITED, watermark);
    }

    /** Its container is killed. After some time a successor ships its ring and ends it. */
    void isKilledAndShipped(Duration after, Runnable meanwhile) {
      agent.kill();
      meanwhile.run();
      pass(after);
      agent.finishKilled();
      sendsItsSpool();
      becomes(Status.GONE);
    }

    void owesSteps() {
      agent.recorder().countOwedSteps(1);
    }

    void hasReplyInHand(EventKind earliestOwed) {
      agent.recorder().countOwedReplies(earliestOwed, 1);
    }

    void losesItsHashKey() {
      agent.dropHashKey();
      takePlan();
    }

    void isSwitched(boolean off) {
      agent.use(plan, off);
    }

    /** Its next batch owns up to this error, as after its machine was suspended. */
    void statesClockError(Duration error) {
      agent.flush();
      unsent.replaceAll(
          batch -> FinishedBatch.withClockError(batch, (int) (error.toNanos() / 1_000)));
    }

    /** Its next batch says that cluster time has just stood still for this long. */
    void seesStandstill(Duration time) {
      agent.flush();
      var standstill = new Notice.Standstill(now, now, time.toNanos() / 1_000);
      unsent.set(0, FinishedBatch.withNotice(unsent.get(0), standstill));
    }

    void takePlan() {
      agent.use(plan, false);
    }

    /** A node that is not live keeps its batches until it is again. */
    void becomes(Status status) {
      state =
          new NodeState(state.id(), state.name(), state.joinedAt(), status, now)
              .deployedAs(state.service(), state.version());
    }

    /** As a ledger says it: silent since the watermark of its last batch. */
    void fallsSilent() {
      state =
          new NodeState(state.id(), state.name(), state.joinedAt(), Status.SILENT, watermark)
              .deployedAs(state.service(), state.version());
    }

    /** Begins a new strand of a thread. */
    Strand thread(String name) {
      Strand strand = new Strand(agent.recorder());
      strand.recorder.thread(strand.own, name);
      return strand;
    }

    /** Begins a task that was given to an executor. */
    Strand task(Sent given) {
      Strand strand = new Strand(agent.recorder());
      now++;
      strand.recorder.strand(
          strand.own, null, given.followsNoRead(), BuiltIn.TASK, given.id(), given.bits());
      return strand;
    }

    Entity start(String kind, long id) {
      return start(kind, id, 0);
    }

    Entity start(String kind, long id, int home) {
      return start(kind, Long.toString(id), home);
    }

    Entity start(String kind, String id, int home) {
      now++;
      ActorState actor = new ActorState(kind, id, null, () -> "");
      actor.setHome(home);
      agent.recorder().start(context, actor, 0, 0);
      return new Entity(agent, actor);
    }

    Entity startChild(Entity parent, Class<?> type, String name) {
      now++;
      ActorState actor = new ActorState(null, name, type, () -> "");
      actor.setParent(parent.actor);
      actor.findEntityAbove();
      agent.recorder().start(context, actor, 0, 0);
      return new Entity(agent, actor);
    }

    /** Starts an entity as a shard does, for a message that the entity has not received yet. */
    Entity startFor(String kind, long id, Sent request) {
      now++;
      ActorState actor = new ActorState(kind, Long.toString(id), null, () -> "");
      agent.recorder().waitToStart(context, actor, request.id(), request.bits());
      agent.recorder().start(context, actor, request.id(), request.bits());
      return new Entity(agent, actor);
    }

    /** Begins a task that this actor gave to an executor. */
    Strand task(Entity giver) {
      Sent given = giver.sends(BuiltIn.TASK);
      Strand strand = new Strand(agent.recorder());
      now++;
      strand.recorder.strand(strand.own, giver.actor, BuiltIn.TASK, given.id(), given.bits());
      return strand;
    }

    /** Starts a stream's interpreter, and stays in its first step. */
    Strand streamStep() {
      Sent wake = fromOutside("wake");
      Strand step = streamStart();
      now++;
      step.recorder.step(
          step.own,
          Objects.requireNonNull(step.own.actor()),
          wake.message(),
          wake.id(),
          wake.bits());
      return step;
    }

    /** Starts a stream's interpreter, and stays in its set-up. */
    Strand streamStart() {
      ActorState actor =
          new ActorState(null, "flow", Object.class, () -> "") {
            {
              makeOpaque();
            }
          };
      Strand step = new Strand(agent.recorder());
      now++;
      agent.recorder().start(step.own, actor, 0, 0);
      return step;
    }

    /** Spawns an actor that is not sharded, whose kind is the name of its class. */
    Entity spawn(Class<?> type, String name, long identity, Sent spawn) {
      now++;
      ActorState actor = new ActorState(null, name, type, () -> "");
      actor.makePersistent(identity, 0);
      agent.recorder().start(context, actor, spawn.id(), spawn.bits());
      return new Entity(agent, actor);
    }
  }

  /** A thread's or a task's own order. */
  final class Strand {
    private final Recorder recorder;
    private final Context own = new Context();

    private Strand(Recorder recorder) {
      this.recorder = recorder;
    }

    Sent sends(Object message) {
      now++;
      recorder.send(own, message);
      return new Sent(message, own.stampId(), own.stampBits(), own.followsNoRead());
    }

    /** Reads the result of a future that it made. */
    Strand joins(Sent result) {
      now++;
      recorder.join(own, result.message(), result.id(), result.bits());
      return this;
    }

    /** Reads the result of a future that another made. */
    Strand waitsFor(Sent result) {
      now++;
      recorder.waited(own, result.message(), result.id(), result.bits());
      return this;
    }

    void writes(long state, long writer) {
      now++;
      recorder.journal(own, Mark.WRITING, new JournalState(state, writer));
    }

    /** Begins the next step of a stream's interpreter. */
    Strand takes(Sent sent) {
      now++;
      recorder.step(
          own, Objects.requireNonNull(own.actor()), sent.message(), sent.id(), sent.bits());
      return this;
    }

    Sent exits(Transport transport, long requestClock) {
      now++;
      recorder.crossings().write(own, transport, null, requestClock);
      return new Sent("exit", own.stampId(), own.stampBits());
    }

    Strand enters(Transport transport, long requestClock) {
      now++;
      recorder.crossings().read(own, Read.ofCall(transport, null, requestClock), true);
      return this;
    }

    /** The first part of a request, which dates its call. */
    Strand takesRequest() {
      now++;
      Read request = Read.ofCall(Transport.HTTP_REQUEST, null, 0).within(now);
      recorder.crossings().read(own, request, true);
      return this;
    }

    void hasAnswerTo(Sent request) {
      now++;
      recorder.crossings().answered(own, request.id(), request.bits(), true);
    }

    Strand pollsTheOutside() {
      now++;
      recorder.crossings().outside(own);
      return this;
    }

    Sent records(BiConsumer<Recorder, Context> crossing) {
      return record(crossing, recorder, own);
    }

    Strand findsGone(Sent end) {
      now++;
      recorder.gone().foundGone(own, end.id(), end.bits(), false);
      return this;
    }

    Strand findsFree(String name) {
      recorder.gone().foundFree(own, name.hashCode(), 0, now++, false);
      return this;
    }

    Strand findsNone(String pattern) {
      recorder.gone().foundNone(own, PARENT, pattern, now++, false);
      return this;
    }

    /** Takes a message that has missed this end to dead letters, and returns their notice. */
    Sent loses(Sent letter, Sent end) {
      now++;
      Runnable findGone = () -> recorder.gone().foundGone(own, end.id(), end.bits(), true);
      recorder.deadLetter(own, letter.message(), letter.id(), letter.bits(), findGone);
      return new Sent("lost", own.stampId(), own.stampBits());
    }

    Strand overruns() {
      now++;
      recorder.overrun(own, "pool");
      return this;
    }
  }

  /** One incarnation of a sharded entity. */
  final class Entity {
    private final MemoryNode agent;
    private final ActorState actor;

    private Entity(MemoryNode agent, ActorState actor) {
      this.agent = agent;
      this.actor = actor;
    }

    Entity receives(Sent sent) {
      associate(agent.recorder(), sent);
      now++;
      agent.recorder().step(context, actor, sent.message(), sent.id(), sent.bits());
      return this;
    }

    /** Takes a step for a message from outside. */
    Entity wakes() {
      return receives(fromOutside("wake"));
    }

    /** Reads a future's result in the step that this entity has just begun. */
    Entity waitsFor(Sent result) {
      agent.recorder().waited(context, result.message(), result.id(), result.bits());
      return this;
    }

    /** Sends from the step that this entity has just begun. */
    Sent sends(Object message) {
      agent.recorder().send(context, message);
      return new Sent(message, context.stampId(), context.stampBits());
    }

    Sent records(BiConsumer<Recorder, Context> crossing) {
      return record(crossing, agent.recorder(), context);
    }

    Entity becomesPersistent(long identity) {
      actor.makePersistent(identity, 0);
      now++;
      agent.recorder().startAgain(context, actor);
      return this;
    }

    /** Like those after it, this goes on with what the entity has just begun. */
    Entity writes(long state, long writer) {
      return marks(Mark.WRITING, state, writer);
    }

    Entity recovers(long state, long writer) {
      return marks(Mark.RECOVERED, state, writer);
    }

    Entity recoversEventOfAge(long state, Duration age) {
      now++;
      agent.recorder().journal(context, Mark.RECOVERED, new JournalState(state, 0, age.toMillis()));
      return this;
    }

    Entity leaves(long state, long writer) {
      return marks(Mark.LEAVING, state, writer);
    }

    private Entity marks(Mark mark, long state, long writer) {
      now++;
      agent.recorder().journal(context, mark, new JournalState(state, writer));
      return this;
    }

    /** Stops, and returns its death notice. */
    Sent frees(String name) {
      stops();
      Sent end = sends(BuiltIn.DEATH_NOTICE);
      agent
          .recorder()
          .gone()
          .nameFreed(context, end.id(), end.bits(), name.hashCode(), PARENT, name, 1);
      return end;
    }

    void stops() {
      now++;
      agent.recorder().stop(context, actor);
    }
  }
}
