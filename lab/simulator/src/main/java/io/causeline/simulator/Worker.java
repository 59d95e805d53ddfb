package io.causeline.simulator;

import io.causeline.recorder.Recorder;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.doubles.KillableNode;
import io.causeline.truth.TruthLog;
import io.causeline.truth.WitnessedLoss;
import io.causeline.workload.FreightTruth;
import io.causeline.workload.Generator;
import io.causeline.workload.Kind;
import io.causeline.workload.Message;
import io.causeline.workload.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * One thread that runs some nodes and its share of the load. A message between nodes waits for the
 * next round of its loop, which stands in for the network's delay of about a millisecond.
 */
final class Worker implements Callable<Figures>, Node.Network, Mesh.Listener {
  static final Duration GOODBYE_LIMIT = Duration.ofSeconds(20);
  static final Duration PLAN_LIMIT = Duration.ofMinutes(3);

  /** Longer than any timer of a healthy flow. */
  private static final long QUIET_NANOS = Duration.ofMillis(1_500).toNanos();

  /** With no collector, nothing says that a machine has lost power, since it closes no socket. */
  private static final long GIVE_UP_NANOS = Duration.ofSeconds(60).toNanos();

  /** Bounds a round, so that a worker that is behind still serves its sockets. */
  private static final int EVENTS_PER_ROUND = 500;

  private static final long ROUND_NANOS = 500_000;
  private static final long SKEW_MICROS_MAX = 5_000_000;

  /** An entity's messages wait this long while it moves, as they do in a shard region. */
  private static final long HAND_OFF_MS = 100;

  private static final long LOOK_AGAIN_MS = 20;

  /** {@code turn} keeps timers that are due together in the order in which they were set. */
  private record Timer(long dueNanos, long turn, Runnable task) {}

  /** A node's process, its worker's place in that process, and its own place in that worker. */
  private record Seat(int process, int sibling, int place) {}

  private final Settings settings;
  private final int self;
  private final int process;
  private final int sibling;
  private final Simulation.Host host;
  private final World world;
  private final Placement placement;
  private final Generator generator;
  private final Figures figures;
  private final List<Node> nodes = new ArrayList<>();
  private final Map<Node, KillableNode> killable = new HashMap<>();
  private final Inbox inbox;
  private final Siblings all;
  private final Siblings.Port siblings;

  /** Where each node is, worked out once because every message asks. */
  private final Seat[] seats;

  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::turn));
  private final Senders senders;
  private final Mesh mesh;
  private long turns;
  private int processesLost;
  private int joinsFollowed;
  private int removalsFollowed;
  private int[] firstPeers = {};

  Worker(Settings settings, int self, Simulation.Host host, Siblings all)
      throws IOException, InterruptedException {
    process = self / host.workers();
    sibling = self % host.workers();
    siblings = all.new Port(sibling);
    this.all = all;
    this.host = host;
    this.settings = settings;
    this.self = self;
    senders = new Senders(host.slowLinks());
    figures = new Figures(settings.load());
    int workers = settings.workers().size();
    seats = new Seat[settings.nodes()];
    for (int node = 0; node < seats.length; node++) {
      int worker = settings.workerOf(node);
      seats[node] = new Seat(worker / host.workers(), worker % host.workers(), node / workers);
    }
    world = new World(settings.seed(), settings.load(), settings.actors());
    placement = new Placement(settings.nodes(), settings.load());
    generator = new Generator(world, settings.load(), self, workers);
    for (int number = self; number < settings.nodes(); number += workers) {
      nodes.add(open(number, number));
    }
    inbox = new Inbox(nodes);
    awaitPlans();
    mesh =
        new Mesh(
            settings,
            IntStream.iterate(
                    sibling, worker -> worker < workers, worker -> worker + host.workers())
                .mapToObj(settings.workers()::get)
                .toList(),
            process,
            nodes.stream().mapToInt(node -> node.recorder().nodeId()).toArray(),
            this);
  }

  private Node open(int number, int place) throws IOException {
    String name = Node.name(number);
    // The log comes first, so that a used folder leaves no silent node in the cluster.
    TruthLog truth =
        TruthLog.create(
            host.truth(), number, name, FreightTruth.schema(settings.load()), host.clock());
    host.fleet().ship(number, truth);
    long skewMicros = World.mix(settings.seed() + number) % SKEW_MICROS_MAX;
    RecorderConfig config = host.recorder().apply(name).withClockSkew(skewMicros);
    KillableNode doomed =
        settings.kills(place) ? new KillableNode(senders.of(place), config) : null;
    Recorder recorder = doomed == null ? senders.of(place).open(config) : doomed.recorder();
    Node node = new Node(place, world, recorder, truth, this, figures);
    if (doomed != null) {
      killable.put(node, doomed);
    }
    return node;
  }

  /** A recorder stops waiting when each monitor has failed it once, as a crowd can make them do. */
  private void awaitPlans() throws IOException, InterruptedException {
    long deadline = System.nanoTime() + PLAN_LIMIT.toNanos();
    while (!nodes.stream().allMatch(node -> node.recorder().awaitPlan(Duration.ZERO))) {
      if (System.nanoTime() - deadline > 0) {
        senders.close();
        throw new IOException("no monitor took the simulated nodes in");
      }
      Thread.sleep(10);
    }
  }

  /** Runs to the end, and returns its figures with those of its linked workers. */
  @Override
  public Figures call() throws IOException, InterruptedException {
    try (senders;
        mesh) {
      connect();
      after(millis(settings.load().rampSeconds()), this::planRun);
      run();
      for (Node node : nodes) {
        node.closeTruth();
      }
      senders.close(GOODBYE_LIMIT);
    }
    figures.add(mesh.peerFigures());
    return figures;
  }

  private void connect() throws IOException, InterruptedException {
    noteIds(self, nodes.stream().mapToInt(node -> node.recorder().nodeId()).toArray());
    int ofProcess = siblings.awaitAll(nodes.get(0).recorder().nodeId());
    long deadline = System.nanoTime() + Simulation.START_LIMIT.toNanos();
    var stall = new Stall(host.fleet()::misses);
    while (!mesh.connect()) {
      dropLostProcesses();
      stall.note(mesh.unanswered(), System.nanoTime());
      if (System.nanoTime() - deadline > 0) {
        throw new IOException("these simulators did not answer: " + mesh.awaited());
      }
    }
    // Two associations for each node join the whole fleet, as a real cluster's gossip would.
    firstPeers = new int[] {ofProcess, mesh.lowestMonitorId()};
    for (int other = 0; other < settings.workers().size() / host.workers(); other++) {
      noteIds(other * host.workers() + sibling, mesh.monitorIdsOf(other));
    }
    siblings.awaitIds();
    int[] peers = peers();
    nodes.forEach(node -> node.associateWith(peers));
    host.fleet().started();
  }

  private void noteIds(int worker, int[] ids) {
    for (int place = 0; place < ids.length; place++) {
      all.monitorIds.put(worker + place * settings.workers().size(), ids[place]);
    }
  }

  /** Those with which a new node is associated. */
  private int[] peers() {
    return (settings.allPeers()
            ? all.monitorIds.values().stream().mapToInt(id -> id)
            : IntStream.of(firstPeers))
        .filter(id -> !all.removed.contains(id))
        .toArray();
  }

  /** Tells its nodes of those that any worker of this process has added or removed. */
  private void followMembers() {
    for (; settings.allPeers() && joinsFollowed < all.joined.size(); joinsFollowed++) {
      int id = all.joined.get(joinsFollowed);
      members().forEach(member -> member.associateWith(id));
    }
    for (; removalsFollowed < all.removed.size(); removalsFollowed++) {
      int id = all.removed.get(removalsFollowed);
      for (Node member : members()) {
        member.recorder().peerGone(id);
        member.recorder().parted(id, true);
      }
    }
  }

  private List<Node> members() {
    return nodes.stream().filter(node -> !node.isDead()).toList();
  }

  /** Sets what happens at fixed times from now, the end of the ramp. */
  private void planRun() {
    figures.open();
    settings.faults().forEach(this::plan);
    for (Settings.Deploy deploy : settings.deploys()) {
      if (settings.workerOf(deploy.node()) == self) {
        after(millis(deploy.atSeconds()), () -> join(settings.successor(deploy), deploy.node()));
      }
    }
    if (settings.load().seconds() > World.LONGEST_WAIT_SECONDS) {
      after(millis(World.LONGEST_WAIT_SECONDS), figures::reachSteadyState);
    }
    after(
        millis(settings.load().seconds()),
        () -> figures.close(nodes.stream().mapToLong(Node::liveActors).sum()));
  }

  private void run() throws IOException {
    long start = System.nanoTime();
    long lastBusy = start;
    long cpuAtStart = cpuNanos();
    boolean announced = false;
    while (true) {
      long now = System.nanoTime();
      while (!timers.isEmpty() && timers.element().dueNanos() - now <= 0) {
        timers.remove().task().run();
      }
      generator.advanceTo(
          (now - start) / 1e9 - settings.load().rampSeconds(), EVENTS_PER_ROUND, this::inject);
      figures.behind(self, Math.max(generator.secondsBehind(), mesh.secondsBehind()));
      dropLostProcesses();
      followMembers();
      siblings.receive(this::onEnvelope);
      if (inbox.deliverRound()) {
        lastBusy = now;
      } else if (now - lastBusy > QUIET_NANOS && timers.isEmpty() && generator.isDone()) {
        if (!announced) {
          figures.finish(generator, cpuNanos() - cpuAtStart);
          mesh.announceDone(figures);
          announced = true;
        } else if ((mesh.isDone() && siblings.finish()) || now - lastBusy > GIVE_UP_NANOS) {
          return;
        }
      }
      siblings.flush();
      mesh.poll(System.nanoTime() - now > ROUND_NANOS ? 0 : 1);
      siblings.flush();
    }
  }

  private void dropLostProcesses() throws IOException {
    for (List<Integer> lost = host.fleet().lostProcesses();
        processesLost < lost.size();
        processesLost++) {
      mesh.abandon(lost.get(processesLost));
    }
  }

  private void inject(long key, Message message) {
    int first = Math.floorMod(World.mix(key), nodes.size());
    for (int i = 0; i < nodes.size(); i++) {
      Node node = nodes.get((first + i) % nodes.size());
      if (!node.isDead()) {
        node.inject(message);
        return;
      }
    }
  }

  private void plan(Settings.Fault fault) {
    long atMs = millis(fault.atSeconds());
    boolean here = settings.workerOf(fault.node()) == self;
    if (fault.isKill()) {
      after(atMs, () -> removeLater(new int[] {fault.node()}, here ? kill(fault) : new int[0]));
    } else if (here) {
      after(atMs, () -> pause(node(fault.node()), fault.forSeconds()));
    }
  }

  private void pause(Node node, double seconds) {
    node.pause();
    after(millis(seconds), node::resume);
  }

  /** Returns the id that the node had. */
  private int[] kill(Settings.Fault fault) {
    Node node = node(fault.node());
    int id = node.recorder().nodeId();
    KillableNode dead = Objects.requireNonNull(killable.remove(node));
    node.kill();
    Deaths deaths = Objects.requireNonNullElse(fault.death(), settings.deaths());
    if (deaths.container()) {
      after(millis(deaths.witnessSeconds()), dead::shipRemains);
      after(millis(deaths.witnessSeconds()), () -> join(settings.successor(fault), fault.node()));
    } else if (Double.isFinite(deaths.witnessSeconds())) {
      long lostAt = host.clock().micros();
      after(millis(deaths.witnessSeconds()), dead::witnessEnd);
      after(
          millis(deaths.witnessSeconds()),
          () -> new WitnessedLoss(dead.name(), lostAt, host.clock().micros()).addTo(host.truth()));
    }
    return new int[] {id};
  }

  private void join(int number, int place) {
    Node successor;
    try {
      successor = open(number, place);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // As a real JVM does, it runs unheard rather than wait for monitors that are down.
    long deadline = System.nanoTime() + GOODBYE_LIMIT.toNanos();
    once(
        () ->
            !node(place).isPaused()
                && (successor.recorder().awaitPlan(Duration.ZERO)
                    || System.nanoTime() - deadline > 0),
        () -> replace(place, successor));
  }

  private void replace(int place, Node successor) {
    Node old = nodes.set(seats[place].place, successor);
    int id = successor.recorder().nodeId();
    successor.associateWith(peers());
    if (id != 0) {
      // Both first peers may have gone, and a neighbour must join it to the fleet.
      members().stream()
          .filter(member -> !member.equals(successor))
          .limit(1)
          .forEach(member -> successor.associateWith(member.recorder().nodeId()));
      all.monitorIds.put(place, id);
      all.joined.add(id);
    }
    if (!old.isDead()) {
      old.handOver(successor);
      after(HAND_OFF_MS, successor::resume);
      once(() -> !old.hasTimers(), () -> exit(old));
    }
  }

  private void exit(Node node) {
    killable.remove(node);
    try {
      node.closeTruth();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int id = node.recorder().nodeId();
    senders.beginClosing(id, GOODBYE_LIMIT);
    removeLater(new int[0], new int[] {id});
  }

  private void once(BooleanSupplier condition, Runnable task) {
    if (condition.getAsBoolean()) {
      task.run();
    } else {
      after(LOOK_AGAIN_MS, () -> once(condition, task));
    }
  }

  /** Does what a cluster's failure detector would: tells the monitors, and moves the entities. */
  private void removeLater(int[] deadNodes, int[] monitorIds) {
    after(
        millis(settings.removalSeconds()),
        () -> {
          IntStream.of(monitorIds).filter(id -> id != 0).forEach(all.removed::add);
          IntStream.of(deadNodes).forEach(placement::remove);
        });
  }

  @Override
  public void onDeath(int lost, int[] monitorIds) {
    removeLater(
        IntStream.range(0, settings.nodes()).filter(node -> seats[node].process == lost).toArray(),
        monitorIds);
  }

  /** Takes an envelope for any node of this process. */
  @Override
  public void onEnvelope(Envelope envelope) {
    Seat seat = seats[envelope.node()];
    if (seat.sibling == sibling) {
      inbox.add(seat.place, envelope);
    } else {
      siblings.send(seat.sibling, envelope);
    }
  }

  @Override
  public int locate(Kind kind, long id) {
    return placement.nodeOf(kind, id);
  }

  @Override
  public void post(Envelope envelope) {
    int to = seats[envelope.node()].process;
    if (to == process) {
      onEnvelope(envelope);
    } else {
      mesh.send(to, envelope);
    }
  }

  @Override
  public void after(long delayMs, Runnable task) {
    timers.add(new Timer(System.nanoTime() + delayMs * 1_000_000, turns++, task));
  }

  private Node node(int number) {
    return nodes.get(seats[number].place);
  }

  private static long millis(double seconds) {
    return Math.round(seconds * 1_000);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
