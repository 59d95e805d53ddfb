package io.causeline.monitor;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Phase;
import io.causeline.engine.host.Post;
import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.RecentStates;
import io.causeline.engine.owner.KeyOwner;
import io.causeline.engine.slice.SliceOwner;
import io.causeline.engine.slice.stored.ArchiveKeeper;
import io.causeline.ledger.View;
import io.causeline.monitor.check.KeyStage;
import io.causeline.monitor.check.Rulebook;
import io.causeline.monitor.check.SliceStage;
import io.causeline.monitor.checkpoint.Keeper;
import io.causeline.monitor.intake.Intake;
import io.causeline.monitor.intake.Relay;
import io.causeline.monitor.leader.Pulse;
import io.causeline.monitor.peer.Calm;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Heartbeat;
import io.causeline.monitor.peer.Load;
import io.causeline.monitor.peer.LogState;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.monitor.peer.Overload;
import io.causeline.monitor.peer.PeerLinks;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.monitor.placement.Assignment;
import io.causeline.monitor.runaway.Lookout;
import io.causeline.monitor.runaway.Runaways;
import io.causeline.monitor.store.Fetch;
import io.causeline.monitor.store.FetchServer;
import io.causeline.monitor.store.Fetcher;
import io.causeline.monitor.store.PieceStore;
import io.causeline.monitor.store.Refill;
import io.causeline.monitor.store.Rescue;
import io.causeline.monitor.story.Stories;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Slices;
import io.causeline.wire.protocol.AgentMessage.Busyness;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Joins a monitor's stages, and routes the messages of other monitors to them. */
public final class Stages {
  private static final long STORE_TICK_MICROS = 200_000;

  /** With fewer agents, reading in rounds would save next to nothing. */
  private static final int AGENTS_WORTH_ROUNDS = 8;

  /** These carry nearly all the bytes, and touch nothing that is the exchange thread's own. */
  private static final Set<Topic> FOR_ANY_THREAD =
      EnumSet.of(
          Topic.PIECE,
          Topic.FETCHED_PIECE,
          Topic.FOR_SLICE_OWNER,
          Topic.FOR_KEY_OWNER,
          Topic.FOR_ARCHIVE,
          Topic.CHAIN_PART_WANTED,
          Topic.CHAIN_PART,
          Topic.TIME_ASKED);

  final Surroundings around;
  final NodeMarks marks = new NodeMarks();
  final Rulebook rulebook;
  final PieceStore store;
  final Relay relay;
  final Intake intake;
  final SliceStage slices;
  final ArchiveKeeper old;
  final KeyStage keys;
  final Keeper keeper;
  final Lookout lookout;
  final Runaways runaways;

  final HeapPool heap;
  private final EngineConfig engineLimits;
  private final ShownParts shownParts = new ShownParts();
  private final HeapPool.Share pieceIndex;
  private final Machine machine;
  private final Exchange exchange;
  private final Fetcher fetcher;
  private final FetchServer fetchServer;
  private final Refill refill;
  private final Rescue rescue;
  private final ArchiveStage archive;
  private final Machine.Loop sliceLoop;
  private final Machine.Loop keyLoop;
  private final Machine.Loop keeperLoop;
  private final Machine.Loop storeLoop;
  private final Machine.Loop archiveLoop;
  private final LoadMeter load = new LoadMeter();
  private final long searchMicros;
  private final RecentStates recentStates;

  /** What each peer's latest heartbeat says, which the exchange thread may not have read yet. */
  private final Map<String, Long> lineages = new ConcurrentHashMap<>();

  private volatile Assignment assignment;
  private volatile boolean calm;
  private volatile BiConsumer<String, byte[]> storyMail = (peer, body) -> {};

  /**
   * How much the stages may hold.
   *
   * @param bufferBytes the most for each of the queues between stages
   */
  public record Limits(PieceStore.Limits store, long bufferBytes, HeapPool heap) {}

  /** Nothing runs until {@link #start}. {@code outside} need only reach the other monitors. */
  public Stages(Surroundings outside, Machine machine, Limits limits) {
    this.machine = machine;
    around =
        new Surroundings(
            outside.monotonic(),
            outside.clock(),
            outside.ledger(),
            outside.peers(),
            new LinksWithSelf(outside.peers().self(), outside.links()),
            outside.counters());
    assignment = Assignment.initial(around.peers().self(), around.peers().members());
    Supplier<Assignment> assigned = () -> assignment;
    heap = limits.heap();
    pieceIndex = heap.share(HeapPool.Use.PIECE_INDEX, Long.MAX_VALUE);
    Function<HeapPool.Use, HeapPool.Share> queues = use -> heap.share(use, limits.bufferBytes());
    sliceLoop = machine.loop("slices");
    keyLoop = machine.loop("keys");
    keeperLoop = machine.loop("checkpoints");
    storeLoop = machine.loop("store");
    archiveLoop = machine.loop("archive");
    runaways = new Runaways(around, machine.warningStore());
    lookout = new Lookout(around, runaways);
    searchMicros = engineConfig(false).searchMicros;
    engineLimits = engineConfig(false);
    recentStates = new RecentStates(engineConfig(false));
    rulebook = new Rulebook(machine.compilerThread(), around.counters());
    store = new PieceStore(machine.segmentFiles(), limits.store(), around.counters());
    relay =
        new Relay(
            around,
            assigned,
            marks,
            this::holdForAgent,
            queues.apply(HeapPool.Use.RELAYED_BATCHES));
    intake =
        new Intake(
            around, machine.exchangeThread(), machine.compilerThread(), rulebook, relay, marks);
    fetcher = new Fetcher(around, store, marks, assigned);
    refill = new Refill(around, store, fetcher, assigned, this::keepsUp);
    rescue = new Rescue(around, store, fetcher, marks, assigned);
    fetchServer = new FetchServer(around, store, intake, machine.readerThread());
    keeper = new Keeper(around, machine.chainFiles(), assigned, keeperLoop::wake, queues);
    Post post = new EnginePost();
    old =
        new ArchiveKeeper(
            engineConfig(false),
            store.index(),
            () -> machine.archiveFiles(around.peers().lineage()),
            post,
            archiveLoop::wake,
            problem -> around.counters().warn(Counters.Count.DISK_ERRORS, problem));
    archive = new ArchiveStage(around, machine, engineConfig(false), post, old, archiveLoop::wake);
    slices =
        new SliceStage(
            around,
            rulebook,
            assigned,
            () -> newSliceOwner(post),
            () -> calm,
            queues.apply(HeapPool.Use.MAIL_FOR_SLICES));
    keys =
        new KeyStage(
            around,
            rulebook,
            assigned,
            () -> newKeyOwner(post),
            keeper,
            machine.compilerThread(),
            () -> standing().load().percent(),
            () -> calm,
            queues);
    exchange = new Exchange(this, machine);
  }

  /** Starts every stage but the exchange, whose thread must call {@link #tick}. */
  public void start() {
    sliceLoop.start(slices::tick);
    keyLoop.start(keys::tick);
    keeperLoop.start(keeper::tick);
    storeLoop.start(this::keepStore);
    archiveLoop.start(archive::tick);
    machine.loop("pulse").start(new Pulse(around, () -> calm)::tick);
  }

  /** Call it every {@link Exchange#TICK_MICROS}, on the exchange thread. */
  public void tick() {
    exchange.tick();
    runaways.tick();
    List<MonitorState> live = new ArrayList<>(List.of(standing()));
    around.peers().live().forEach(peer -> live.add(peer.standing()));
    calm = Calm.holds(around.ledger().view(), live, around.clock().now());
    intake.monitorsAre(
        calm ? Busyness.CALM : Overload.holds(live) ? Busyness.OVERLOADED : Busyness.USUAL);
  }

  /** Whether a recovery has begun another history than theirs. Any thread may ask. */
  public boolean areSuperseded() {
    long lineage = around.peers().lineage();
    // The rules are read first, so that only a ledger that has gone back has earlier ones.
    int rules = rulebook.current().version();
    View view = around.ledger().view();
    return lineage != 0 && (lineage != view.lineageId() || rules > view.rules().version());
  }

  /** Says that the ledger's view has changed. Any thread may call it. */
  public void ledgerChanged() {
    sliceLoop.wake();
  }

  public Intake intake() {
    return intake;
  }

  /** Any thread may ask. */
  public MonitorState standing() {
    return exchange.standing();
  }

  /** For the ledger, which may ask on any thread. */
  public long listeningSince() {
    return exchange.listeningSince();
  }

  /** Any thread may ask. */
  public ShownOverdue overdue(View view) {
    ShownOverdue shown = ShownOverdue.of(around, view, listeningSince(), exchange.word());
    shownParts.keep(shown, view, around.ledger());
    return shownParts.orEarlier(shown, view);
  }

  /** It is fresher than the standing. Any thread may ask. */
  public MonitorState.Judging judging() {
    return keys.judging();
  }

  /** How many messages this process has linked. Any thread may ask. */
  public long messages() {
    return slices.messages();
  }

  /**
   * Whether a few milliseconds' delay of each message is worth the processor time that it saves.
   */
  boolean mayReadInRounds() {
    long checked = around.ledger().view().overallCheckedThrough();
    return intake.agentCount() >= AGENTS_WORTH_ROUNDS
        && (calm || around.clock().now() - checked < Timing.GIVING_WAY);
  }

  /** As {@link #received}, on any thread. Returns false if the message must be left to that. */
  public boolean takeAtOnce(String peer, Topic topic, byte[] body) {
    if (topic == Topic.HEARTBEAT) {
      lineages.put(peer, Heartbeat.lineageOf(body));
    }
    boolean may =
        FOR_ANY_THREAD.contains(topic)
            && lineages.getOrDefault(peer, -1L) == around.peers().lineage();
    if (may) {
      received(peer, topic, body);
    }
    return may;
  }

  /** Call it on the exchange thread. It throws {@link WireException} if the body is malformed. */
  public void received(String peer, Topic topic, byte[] body) {
    if (topic != Topic.HEARTBEAT && around.peers().isForeign(peer)) {
      return;
    }
    switch (topic) {
      case HEARTBEAT -> exchange.heard(peer, Heartbeat.decode(body));
      case PIECE -> relay.received(peer, body);
      case PIECES_HELD -> relay.confirmed(peer, body);
      case FETCH -> fetchServer.serve(peer, Fetch.decode(body));
      case FETCHED_PIECE -> hold(BatchHeader.read(body), body);
      case FETCH_ANSWERED -> fetcher.answered(peer, body);
      case FOR_SLICE_OWNER -> {
        slices.receive(peer, body);
        wakeSlicesUnlessCalm();
      }
      case FOR_KEY_OWNER -> {
        keys.receive(peer, body);
        if (!keys.rests()) {
          keyLoop.wake();
        }
      }
      case FOR_ARCHIVE -> archive.received(peer, body);
      case CHAIN_PART_WANTED -> keeper.partWanted(peer, body);
      case CHAIN_PART -> keeper.partReceived(body);
      case STORY -> storyMail.accept(peer, body);
      case WARNINGS -> runaways.received(peer, body);
      case TIME_ASKED -> intake.time().asked(peer, body);
      case TIME_TOLD -> intake.time().answered(peer, body);
    }
  }

  /** Stories wait for other threads, so they need threads of their own that take no turns. */
  Stories tellStories(Executor tellers, Executor answering) {
    var parts =
        new Stories.Parts(
            rulebook, () -> assignment, fetcher, old, keys, keyLoop::wake, runaways, lookout);
    var stories = new Stories(around, parts, tellers, answering);
    storyMail = stories::received;
    return stories;
  }

  Heartbeat.Details details() {
    return exchange.details();
  }

  void reassign(
      View view, Map<String, MonitorState> live, Set<String> givenUp, boolean isElecting) {
    Assignment before = assignment;
    assignment =
        before
            .next(around.peers().members(), view.workers(), live)
            .givingUp(givenUp)
            .replacingUnheard(live.keySet(), isElecting);
    if (!assignment.equals(before)) {
      keyLoop.wake();
    }
  }

  int slicesAhead() {
    return engineLimits.slicesAhead(assignment);
  }

  private boolean keepsUp() {
    return keys.workLagMicros() < Timing.AGENT_RESENDS;
  }

  LogState logState() {
    return rescue.logState();
  }

  /** Whether it has the copies of records that it should, recent and archived. */
  boolean hasItsShare() {
    return refill.isDone() && old.hasItsShare();
  }

  Load load() {
    return load.measure(
        machine.monotonic(),
        sliceLoop.busyMicros() + machine.linkingMicros(),
        keyLoop.busyMicros(),
        keys.judging().frontier());
  }

  /** The last {@link #load}, as far as moving partitions could spread it. */
  Load movableLoad() {
    return load.without(keys.hotPart());
  }

  /** A piece that is not held stays with its intake and its agent, and comes again. */
  private boolean holdForAgent(BatchHeader header, byte[] batch) {
    return !store.shouldWait(header, around.ledger().view().rosterTime()) && hold(header, batch);
  }

  private boolean hold(BatchHeader header, byte[] batch) {
    boolean own = assignment.ofSlice(header.slice()).equals(around.peers().self());
    long rosterTime = around.ledger().view().rosterTime();
    boolean held = store.add(header, batch, own);
    if (held) {
      around.counters().phases().noteSlice(Phase.HELD, header.node(), header.slice());
    }
    if (store.hasBacklog()) {
      storeLoop.wake();
    }
    // The ledger's next change wakes the loop for a slice whose end it has not yet passed.
    if (Slices.lastMicro(header.slice()) <= rosterTime && own) {
      wakeSlicesUnlessCalm();
    }
    return held;
  }

  private void wakeSlicesUnlessCalm() {
    if (!calm) {
      sliceLoop.wake();
    }
  }

  private EngineConfig engineConfig(boolean forKeys) {
    EngineConfig config = machine.engineConfig(forKeys, lookout);
    config.heap = heap;
    config.onPhase = around.counters().phases()::noteSlice;
    return config;
  }

  private SliceOwner newSliceOwner(Post post) {
    SliceOwner owner = new SliceOwner(engineConfig(false), fetcher, old, post);
    owner.onLinked(sliceLoop::wake);
    return owner;
  }

  private KeyOwner newKeyOwner(Post post) {
    EngineConfig config = engineConfig(true);
    config.lostThrough = around.ledger().view().lineage().lostThrough();
    config.lostFrom = around.ledger().view().lineage().lostFrom();
    config.checkedThrough = () -> around.ledger().view().promisedThrough();
    config.logKeeps = slice -> !store.hasExpired(slice);
    config.allLogsReach = slice -> logBeginnings().allMatch(first -> first <= slice);
    // A log that is still being read says 0.
    config.firstLogged = () -> logBeginnings().filter(it -> it > 0).min().orElse(Long.MAX_VALUE);
    config.rescued = rescue::ofAll;
    config.heardThrough =
        node -> {
          BatchHeader newest = store.index().newest(node);
          return newest == null ? 0 : newest.watermark();
        };
    return new KeyOwner(config, post, recentStates);
  }

  private LongStream logBeginnings() {
    return LongStream.concat(
        LongStream.of(store.firstSlice()),
        around.peers().live().stream().mapToLong(peer -> peer.latest().log().begins()));
  }

  private long keepStore() {
    View view = around.ledger().view();
    long lineage = around.peers().lineage();
    if (lineage == 0) {
      return STORE_TICK_MICROS / 4;
    }
    List<MonitorState.Judging> all = new ArrayList<>(List.of(keys.judging()));
    around.peers().live().forEach(peer -> all.add(peer.standing().judging()));
    LogNeeds needs = LogNeeds.of(view, all, store.retentionMicros());
    long keptFrom = store.hasRoomToSpare() ? needs.wantedFrom() : needs.neededFrom();
    long checked = view.overallCheckedThrough();
    view.checkedThrough().forEach(store::noteReached);
    all.forEach(judging -> store.noteReached(judging.frontier()));
    store.mayTakeFromArchive(old.bytes());
    boolean more = store.upkeep(lineage, view.rosterTime(), keptFrom - searchMicros, checked);
    pieceIndex.hold(store.heapBytes());
    old.lend(store.borrowedBytes(), store.backlogBytes());
    boolean refilling = refill.tick(view, needs.neededFrom() - searchMicros);
    refilling |= rescue.tick(view);
    return more
        ? 0
        : refilling
            ? STORE_TICK_MICROS / 10
            : Surroundings.isIdle(view) ? Timing.RETRY : STORE_TICK_MICROS;
  }

  private final class LinksWithSelf implements PeerLinks {
    private final String self;
    private final PeerLinks others;

    LinksWithSelf(String self, PeerLinks others) {
      this.self = self;
      this.others = others;
    }

    @Override
    public void send(String peer, Topic topic, byte[] body) {
      if (!peer.equals(self)) {
        others.send(peer, topic, body);
      } else if (topic == Topic.FOR_SLICE_OWNER || topic == Topic.FOR_KEY_OWNER) {
        // These two only queue the message, so they need no change of thread.
        received(peer, topic, body);
      } else {
        machine.exchangeThread().execute(() -> received(peer, topic, body));
      }
    }

    @Override
    public boolean isBackedUp(String peer) {
      return others.isBackedUp(peer);
    }
  }

  private final class EnginePost implements Post {
    @Override
    public boolean isBackedUp(String monitor) {
      return around.links().isBackedUp(monitor);
    }

    @Override
    public void toSliceOwner(String monitor, byte[] message) {
      around.links().send(monitor, Topic.FOR_SLICE_OWNER, message);
    }

    @Override
    public void toArchive(String monitor, byte[] message) {
      archive.send(monitor, message);
    }

    @Override
    public void toKeyOwner(String monitor, byte[] message) {
      around.links().send(monitor, Topic.FOR_KEY_OWNER, message);
    }
  }

  public int partitionsCheckedLate() {
    return keys.partitionsCheckedLate();
  }
}
