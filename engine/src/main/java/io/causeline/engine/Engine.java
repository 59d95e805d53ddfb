package io.causeline.engine;

import io.causeline.engine.archive.MemoryFiles;
import io.causeline.engine.host.ArchiveFiles;
import io.causeline.engine.host.Checkpoint;
import io.causeline.engine.host.EndedRule;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.Owners;
import io.causeline.engine.host.PastSlice;
import io.causeline.engine.host.Post;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.SpareTime;
import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.partition.Counts;
import io.causeline.engine.loss.RecentStates;
import io.causeline.engine.owner.KeyOwner;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.engine.pieces.PieceSource;
import io.causeline.engine.slice.SliceOwner;
import io.causeline.engine.slice.stored.ArchiveKeeper;
import io.causeline.engine.slice.stored.HeldRecords;
import io.causeline.engine.state.SuspectedTriggers;
import io.causeline.engine.story.Respondent;
import io.causeline.engine.story.Sources;
import io.causeline.engine.story.Telling;
import io.causeline.report.Findings;
import io.causeline.report.ForgottenNodes;
import io.causeline.report.Gap;
import io.causeline.report.Judged;
import io.causeline.report.NodeState;
import io.causeline.report.OpenSince;
import io.causeline.report.Outage;
import io.causeline.report.Report;
import io.causeline.report.RuleCost;
import io.causeline.report.RuleCounts;
import io.causeline.report.Story;
import io.causeline.report.StoryQuery;
import io.causeline.report.Totals;
import io.causeline.report.ViolatedTrigger;
import io.causeline.report.coverage.Reviews;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Keys;
import io.causeline.wire.Pages;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A whole cluster's checking in one process, on one thread, with no clock: time is what the roster
 * says. Rule tests, replays and benchmarks use it. Its monitors are the real ones, and talk through
 * the same messages.
 */
public final class Engine {
  private final EngineConfig config;
  private final List<Monitor> monitors = new ArrayList<>();
  private final PieceIndex pieces = new PieceIndex();
  private final PeersInMemory peers = new PeersInMemory();
  private final List<Long> checkedThrough =
      new ArrayList<>(Collections.nCopies(Keys.PARTITIONS, 0L));
  private RuleEdition rules = RuleEdition.NONE;
  private List<NodeState> roster = List.of();
  private OpenSince openSince = OpenSince.UNKNOWN;
  private Reviews reviews = Reviews.NONE;
  private Map<String, RuleCounts> counts = Map.of();
  private Set<String> openLosses = Set.of();
  private List<Outage> outages = List.of();
  private ForgottenNodes forgotten = ForgottenNodes.NONE;
  private Map<String, Set<String>> unknownNames = Map.of();
  private long time;
  private long flaggedThrough;
  private final long[] vouchedThrough = new long[Keys.PARTITIONS];

  /** By partition, how far its last checkpoint goes; 0 if it has none. A replay begins there. */
  private final long[] savedThrough = new long[Keys.PARTITIONS];

  private long droppedBefore;
  private boolean hasLedger;
  private Network network = (from, to, delivery) -> delivery.run();

  /** Carries messages between the monitors. A test may hold them back, or lose them. */
  public interface Network {
    void carry(int from, int to, Runnable delivery);
  }

  private static final class InMemory implements Piece {
    private final BatchHeader header;
    private byte @Nullable [] bytes;

    InMemory(byte[] batch) {
      header = BatchHeader.read(batch);
      bytes = batch;
    }

    @Override
    public BatchHeader header() {
      return header;
    }

    @Override
    public byte @Nullable [] bytes() {
      return bytes;
    }
  }

  private final class Monitor implements Post, PieceSource, SpareTime {
    final int number;
    final String name;
    ArchiveFiles files;
    ArchiveKeeper old;
    SliceOwner slices;
    RecentStates states;
    KeyOwner keys;
    boolean hasMail;

    Monitor(int number, ArchiveFiles files) {
      this.files = files;
      this.number = number;
      name = Integer.toString(number);
      start();
    }

    void start() {
      old = new ArchiveKeeper(config, pieces, () -> files, this, () -> {}, problem -> {});
      slices = new SliceOwner(config, this, old, this);
      slices.onLinked(() -> hasMail = true);
      states = new RecentStates(config);
      keys = new KeyOwner(config, this, states);
    }

    @Override
    public void toSliceOwner(String monitor, byte[] message) {
      int to = Integer.parseInt(monitor);
      network.carry(
          number,
          to,
          () -> {
            monitors.get(to).slices.receive(name, message);
            monitors.get(to).hasMail = true;
          });
    }

    @Override
    public void toKeyOwner(String monitor, byte[] message) {
      int to = Integer.parseInt(monitor);
      network.carry(number, to, () -> monitors.get(to).keys.receive(name, message));
    }

    byte[] answer(byte[] message) {
      var records = new HeldRecords(this, old, situation(), name, this);
      return Respondent.answer(message, records, keys::decidedBy);
    }

    @Override
    public void awaitTurn() {}

    @Override
    public <T> @Nullable T await(CompletableFuture<@Nullable T> result) {
      while (!result.isDone()) {
        old.tick();
      }
      return result.join();
    }

    @Override
    public PieceIndex index() {
      return pieces;
    }

    @Override
    public boolean fetchMissing(long slice, List<NodeState> missing) {
      return true;
    }

    @Override
    public @Nullable PastSlice past(long slice) {
      return config.pastSlices.apply(slice);
    }

    @Override
    public long retentionMicros() {
      return 2 * config.searchMicros + 6 * Timing.PROMISE;
    }
  }

  private final Owners owners =
      new Owners() {
        @Override
        public String ofSlice(long slice) {
          return monitors.get((int) (slice % monitors.size())).name;
        }

        @Override
        public String ofPartition(int partition) {
          return ownerOf(partition).name;
        }

        @Override
        public boolean isLive(String monitor) {
          return true;
        }

        @Override
        public List<String> backups(long slice) {
          return IntStream.range(1, Math.min(3, monitors.size()))
              .mapToObj(later -> ofSlice(slice + later))
              .toList();
        }

        @Override
        public List<String> live() {
          return monitors.stream().map(monitor -> monitor.name).toList();
        }
      };

  public Engine(EngineConfig config) {
    this(config, 1);
  }

  public Engine(EngineConfig config, int monitorCount) {
    this(config, monitorCount, unused -> new MemoryFiles());
  }

  /** {@code archives} gives each monitor the place for its old slices, by its number. */
  public Engine(EngineConfig config, int monitorCount, IntFunction<ArchiveFiles> archives) {
    this.config = config;
    for (int number = 0; number < monitorCount; number++) {
      monitors.add(new Monitor(number, archives.apply(number)));
    }
  }

  public void useNetwork(Network carrier) {
    network = carrier;
  }

  /** Sets rules that take the place of no others. */
  public void install(List<InstalledRule> installed) {
    install(installed, List.of());
  }

  /** Sets the rules that are on. Call it before the roster's time passes their installation. */
  public void install(List<InstalledRule> installed, List<EndedRule> ended) {
    int newest = installed.stream().mapToInt(InstalledRule::since).max().orElse(0);
    rules =
        new RuleEdition(
            Math.max(rules.version() + 1, newest), List.copyOf(installed), List.copyOf(ended));
  }

  /** As {@link #install(List, List)}, for an edition that has its own version. */
  public void install(RuleEdition edition) {
    rules = edition;
  }

  /** Sets the nodes, and the time. No node that is missing here has a record up to that time. */
  public void roster(List<NodeState> nodes, long rosterTime) {
    roster = nodes;
    time = Math.max(time, rosterTime);
  }

  public void outages(List<Outage> latest) {
    outages = latest;
  }

  /** As {@link Situation#unknownNames}. Without it, every name counts as known. */
  public void unknownNames(Map<String, Set<String>> latest) {
    unknownNames = latest;
  }

  /** Takes what the ledger has stored of the findings. Without it, all are taken to be stored. */
  public void stored(OpenSince since, Map<String, RuleCounts> ruleCounts, Set<String> losses) {
    openSince = since;
    counts = ruleCounts;
    openLosses = losses;
    hasLedger = true;
  }

  /** Takes how far the ledger has reviewed its gaps. Without it, no coverage is stated. */
  void stored(Reviews latest) {
    reviews = latest;
  }

  /** Takes how far the ledger has a partition, which an earlier owner may still move. */
  public void stored(int partition, long through) {
    checkedThrough.set(partition, through);
  }

  /** As {@link Situation#flaggedThrough}. */
  void flagged(long through) {
    flaggedThrough = through;
  }

  /** The earliest {@link KeyOwner#workedThrough} of any monitor. */
  public long workedThrough() {
    return monitors.stream().mapToLong(monitor -> monitor.keys.workedThrough()).min().orElse(0);
  }

  /** As {@link KeyOwner#storeHasRoomFor}, on every monitor. */
  public void storeHasRoomFor(int reports) {
    monitors.forEach(monitor -> monitor.keys.storeHasRoomFor(reports));
  }

  /** Takes batches of nodes in the roster, in any order. */
  public void ingest(List<byte[]> batches) {
    batches.stream().map(InMemory::new).forEach(piece -> ingest(piece, piece.header));
  }

  /** The same for a piece whose bytes need not stay in memory. */
  public void ingest(Piece piece, BatchHeader whole) {
    pieces.add(piece);
    peers.take(whole);
  }

  /** For a trial: takes all that a cluster knows of its nodes and of what they may have missed. */
  public void follow(Situation cluster, List<Outage> unheard, long until) {
    outages = unheard;
    forgotten = cluster.forgottenNodes();
    unknownNames = cluster.unknownNames();
    roster(cluster.roster(), until);
  }

  public void forgotten(ForgottenNodes latest) {
    forgotten = latest;
  }

  /** Makes the disks lose the pieces of the slice that holds a time. */
  public void losePieces(long time) {
    pieces.of(Slices.of(time)).forEach(piece -> ((InMemory) piece).bytes = null);
  }

  /** Gives a monitor an empty archive from its next {@link #restart} on. */
  public void loseArchive(int monitor) {
    replaceArchive(monitor, new MemoryFiles());
  }

  public void replaceArchive(int monitor, ArchiveFiles files) {
    monitors.get(monitor).files = files;
  }

  /** Lets the monitors work until none has anything to do, and returns what they have found. */
  public Findings advance() {
    Merged merged = new Merged();
    Situation situation = situation();
    peers
        .gaps(situation, Arrays.stream(vouchedThrough).min().orElseThrow())
        .forEach(gap -> merged.gaps.merge(gap.id(), gap, Gap::mergedWith));
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      if (!ownerOf(partition).keys.holds(partition)) {
        ownerOf(partition).keys.adopt(partition, List.of(), situation);
      }
    }
    for (boolean first = true, busy = true; busy; first = false) {
      busy = false;
      for (Monitor monitor : monitors) {
        if (first || monitor.keys.hasWork()) {
          merged.add(monitor.keys.tick(situation));
          busy = true;
        }
      }
      for (Monitor monitor : monitors) {
        for (boolean due = first || monitor.hasMail; due; busy = true) {
          monitor.hasMail = false;
          due = monitor.slices.tick(situation);
          due |= monitor.old.tick() || monitor.hasMail;
        }
      }
    }
    long needed = monitors.stream().mapToLong(monitor -> monitor.keys.waitsFrom()).min().orElse(0);
    // No node returns to the past.
    needed = config.pastSlices.apply(Slices.of(time)) == null ? needed : time;
    // A key that still waits may ask about the time before its own, as on a real monitor.
    merged.through.forEach((partition, through) -> vouchedThrough[partition] = through);
    needed = Math.min(needed, Arrays.stream(vouchedThrough).min().orElseThrow());
    needed = Arrays.stream(savedThrough).filter(saved -> saved > 0).reduce(needed, Math::min);
    long oldest = Slices.of(needed - monitors.get(0).retentionMicros());
    if (oldest > droppedBefore + 10) {
      droppedBefore = oldest;
      pieces.dropBefore(oldest);
    }
    return merged.all();
  }

  /** The state of a partition, as {@link KeyOwner#checkpoint} gives it. */
  public Checkpoint checkpoint(int partition, boolean whole) {
    Checkpoint checkpoint = ownerOf(partition).keys.checkpoint(partition, whole);
    savedThrough[partition] = checkpoint.checkedThrough();
    return checkpoint;
  }

  /** Starts a monitor afresh. Its partitions must then be given to it with {@link #adopt}. */
  public void restart(int number) {
    monitors.get(number).start();
  }

  /** The same for its key owner alone, as after the ledger has refused its findings. */
  public void renew(int number) {
    Monitor monitor = monitors.get(number);
    monitor.keys = new KeyOwner(config, monitor, monitor.states);
  }

  /** As {@link KeyOwner#adopt}, with the time through which the ledger has the partition. */
  public boolean adopt(int partition, List<byte[]> checkpoints, long storedThrough) {
    stored(partition, storedThrough);
    return adopt(Map.of(partition, checkpoints));
  }

  /** The same for several partitions, by their numbers, whose times are {@link #stored}. */
  public boolean adopt(Map<Integer, List<byte[]>> checkpoints) {
    Map<Monitor, Map<Integer, List<Pages>>> byOwner = new LinkedHashMap<>();
    checkpoints.forEach(
        (partition, saved) ->
            byOwner
                .computeIfAbsent(ownerOf(partition), unused -> new TreeMap<>())
                .put(partition, saved.stream().map(Pages::copyOf).toList()));
    List<Integer> lost = new ArrayList<>();
    byOwner.forEach((monitor, own) -> lost.addAll(monitor.keys.adopt(own, situation())));
    return lost.isEmpty();
  }

  /** As {@link KeyOwner#awaitSuspects}. */
  public void awaitSuspects(int partition) {
    ownerOf(partition).keys.awaitSuspects(partition, time);
  }

  /** As {@link KeyOwner#noteSuspects}. */
  public OptionalLong noteSuspects(int partition, SuspectedTriggers triggers) {
    return ownerOf(partition).keys.noteSuspects(partition, triggers);
  }

  /** Makes a monitor go on at a time, as if the logs had dropped all that it has not yet taken. */
  public void skip(int monitor, long to) {
    monitors.get(monitor).keys.skipTo(Slices.of(to));
  }

  /** Tells a story. {@code sources} is given what its {@link Sources#askAll} must do. */
  public Story story(
      StoryQuery query,
      CapturePlan captured,
      Function<Function<byte[], List<byte[]>>, Sources> sources) {
    return new Telling(query, situation(), captured, 0).tell(sources.apply(this::askAll));
  }

  /** Every monitor's answer to a message for its {@link Respondent}. */
  public List<byte[]> askAll(byte[] message) {
    return monitors.stream().map(it -> it.answer(message)).toList();
  }

  /** As {@link KeyOwner#counted}, of all monitors together. */
  public long counted(String rule, Counts.Kind kind) {
    return monitors.stream().mapToLong(monitor -> monitor.keys.counted(rule, kind)).sum();
  }

  /** How many receives have been linked. */
  public long messages() {
    return monitors.stream().mapToLong(monitor -> monitor.slices.messages()).sum();
  }

  /** How many questions the keys have asked, which cost far more than witnesses do. */
  public long questions() {
    return monitors.stream().mapToLong(monitor -> monitor.keys.questions()).sum();
  }

  public int typesHeld() {
    return monitors.stream().mapToInt(monitor -> monitor.keys.typesHeld()).sum();
  }

  /** The highest {@link KeyOwner#mostFetchedBytes}. */
  public long mostFetchedBytes() {
    return monitors.stream().mapToLong(monitor -> monitor.keys.mostFetchedBytes()).max().orElse(0);
  }

  /** How many clauses, ended ones too, its key owners have numbers for. */
  public int checksHeld() {
    return monitors.stream().mapToInt(monitor -> monitor.keys.checksHeld()).sum();
  }

  /** How often a trigger has taken the short path, on the monitors that now run. */
  public long judgedQuickly() {
    return monitors.stream().mapToLong(monitor -> monitor.keys.judgedQuickly()).sum();
  }

  /** The bytes that open matches and look-back events take up. */
  public long stateBytes() {
    return monitors.stream().mapToLong(monitor -> monitor.keys.stateBytes()).sum();
  }

  /** As {@link KeyOwner#takeCosts}, of all monitors together. */
  public Map<String, RuleCost> takeCosts() {
    Map<String, RuleCost> all = new HashMap<>();
    for (Monitor monitor : monitors) {
      monitor.keys.takeCosts(time).forEach((rule, cost) -> all.merge(rule, cost, RuleCost::plus));
    }
    return all;
  }

  private Monitor ownerOf(int partition) {
    return monitors.get(partition % monitors.size());
  }

  public Situation situation() {
    return new Situation(
        time,
        time,
        roster,
        forgotten,
        outages,
        rules,
        checkedThrough,
        flaggedThrough,
        openSince,
        reviews,
        counts,
        openLosses,
        unknownNames,
        owners);
  }

  /** The findings of several turns. */
  private final class Merged {
    final List<Report> reports = new ArrayList<>();
    final List<ViolatedTrigger> violated = new ArrayList<>();
    final Map<String, Gap> gaps = new LinkedHashMap<>();
    final List<String> cleared = new ArrayList<>();
    final Map<Integer, Long> through = new HashMap<>();
    final Map<String, RuleCounts> added = new HashMap<>();
    final Map<Integer, Totals> totals = new HashMap<>();
    final Map<Integer, Judged> coverage = new HashMap<>();
    OpenSince since = OpenSince.UNKNOWN;

    void add(Findings findings) {
      reports.addAll(findings.reports());
      violated.addAll(findings.violated());
      findings.gaps().forEach(gap -> gaps.merge(gap.id(), gap, Gap::mergedWith));
      cleared.addAll(findings.cleared());
      through.putAll(findings.checkedThrough());
      findings.counts().forEach((rule, more) -> added.merge(rule, more, RuleCounts::plus));
      findings.totals().forEach((at, stated) -> totals.merge(at, stated, Totals::then));
      coverage.putAll(findings.coverage());
      since = since.then(findings.openSince());
    }

    Findings all() {
      if (!hasLedger) {
        openSince = openSince.then(since);
        Set<String> open = new HashSet<>(openLosses);
        gaps.values().stream()
            .filter(Gap::isOfDeclaredLoss)
            .forEach(
                gap -> {
                  if (gap.to() == null) {
                    open.add(gap.id());
                  } else {
                    open.remove(gap.id());
                  }
                });
        openLosses = open;
      }
      return new Findings(
          reports,
          List.copyOf(gaps.values()),
          cleared,
          through,
          added,
          since,
          totals,
          violated,
          List.of(),
          coverage);
    }
  }
}
