package io.causeline.engine.owner;

import io.causeline.engine.gap.GapBook;
import io.causeline.engine.host.Checkpoint;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Post;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Team;
import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.GraphMaker;
import io.causeline.engine.judge.Limits;
import io.causeline.engine.judge.Output;
import io.causeline.engine.judge.Visit;
import io.causeline.engine.order.Directory;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.Roster;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.Request;
import io.causeline.engine.protocol.VertexReader;
import io.causeline.report.Findings;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Definitions;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import io.causeline.wire.WireException;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One monitor's half for keys. One thread calls it, apart from {@link #receive}. */
public final class KeyOwner {
  /** A turn with fewer bytes of cells than this takes less time than waking other threads. */
  private static final int BYTES_WORTH_SHARING = 1 << 20;

  private static final String SKIPPED = "checking fell behind, and this time was put aside";

  private record Letter(String from, byte[] message) {}

  /** A pass that has something to do in this turn. */
  private record Job(Pass pass, @Nullable Delivery delivery) {}

  private record Asked(String by, long ticket, Question question, long at) {}

  private final EngineConfig config;
  private final Post post;
  private final Plan plan = new Plan();
  private final RecordTypes types = new RecordTypes();
  private final Definitions<RecordType> typeReader = types.newReader();
  private final Roster roster = new Roster();
  private final Directory directory = new Directory();
  private final GapBook gaps = new GapBook(plan, roster);
  private final Tally tally = new Tally(plan);
  private final Letters toSlices = new Letters();
  private final Letters toKeys = new Letters();
  private final Questions questions = new Questions(directory, toSlices, toKeys);
  private final Lateness lateness = new Lateness();
  private final Queue<Letter> inbox = new ConcurrentLinkedQueue<>();
  private final List<Asked> asked = new ArrayList<>();
  private final Map<Integer, Partition> partitions = new TreeMap<>();
  private final Passes passes;
  private final LateChecking lateChecking;
  private final Supply supply;
  private final Supply lateSupply;
  private final Limits limits;
  private final Team team;
  private final Worker[] workers;
  private boolean storeIsBehind;
  private boolean hasWork;
  private long skips;

  public KeyOwner(EngineConfig config, Post post) {
    this.config = config;
    this.post = post;
    passes = new Passes(config, roster, new Snapshots(plan, types));
    lateChecking = new LateChecking(config, roster, passes, tally);
    supply = new Supply(Request.Purpose.CHECKING, config);
    lateSupply = new Supply(Request.Purpose.LATE_CHECKING, config);
    team = new Team(config.threads, config.executor);
    limits = new Limits(config);
    GraphMaker graphs =
        (coverage, moment) -> new Graph(directory, roster, coverage, moment, config.searchBudget);
    workers = new Worker[config.threads];
    Arrays.setAll(workers, unused -> new Worker(new Visit(plan, types, graphs, limits)));
  }

  /** Queues a message for the next turn. Any thread may call it. */
  public void receive(String from, byte[] message) {
    inbox.add(new Letter(from, message));
  }

  /**
   * Starts to judge a partition, from a whole checkpoint and those after it. Whatever they lack is
   * read again from the slices, or else is a gap.
   *
   * @return false if the checkpoints are of another format or damaged, and so count as lost
   */
  public boolean adopt(int number, List<byte[]> checkpoints, Situation situation) {
    release(number);
    follow(situation);
    long checkedThrough = situation.checkedThrough().get(number);
    Map<String, LongSummaryStatistics> removed = new TreeMap<>();
    Pass pass = null;
    try {
      pass =
          checkpoints.isEmpty()
              ? null
              : passes.restore(
                  checkpoints,
                  number,
                  new Long2ObjectLinkedOpenHashMap<>(),
                  (rule, clock) ->
                      removed
                          .computeIfAbsent(rule, unused -> new LongSummaryStatistics())
                          .accept(clock));
    } catch (WireException unreadable) {
      removed.clear();
    }
    removed.forEach(
        (rule, clocks) -> gaps.addRemoved(rule, clocks.getMin(), clocks.getMax(), number));
    partitions.put(
        number,
        new Partition(
            pass != null ? pass : passes.begin(number, checkedThrough, situation.rosterTime()),
            checkedThrough));
    hasWork = true;
    return pass != null || checkpoints.isEmpty();
  }

  public void release(int number) {
    Partition partition = partitions.remove(number);
    if (partition != null) {
      lateChecking.stop(partition);
      passes.close(partition.pass);
    }
  }

  public boolean holds(int number) {
    return partitions.containsKey(number);
  }

  /**
   * A partition's state, or its changes since the last call. It may be whole though not asked to.
   */
  public Checkpoint checkpoint(int number, boolean whole) {
    return passes.checkpoint(Objects.requireNonNull(partitions.get(number)), whole);
  }

  /** While the findings cannot be stored as fast as they come, no further slice is taken. */
  public void storeIsBehind(boolean behind) {
    storeIsBehind = behind;
  }

  /** Whether another turn is due at once. */
  public boolean hasWork() {
    return hasWork || !inbox.isEmpty();
  }

  /** Takes one turn, in which each partition takes one slice at most. */
  public Findings tick(Situation situation) {
    follow(situation);
    for (Letter letter = inbox.poll(); letter != null; letter = inbox.poll()) {
      read(letter, situation.now());
    }
    questions.review(situation);
    List<Partition> all = List.copyOf(partitions.values());
    if (config.skipsWhenLate && !all.isEmpty()) {
      long covered = all.stream().mapToLong(partition -> partition.covered).min().orElseThrow();
      skipTo(lateness.review(situation.rosterTime(), Math.max(covered, frontier()), frontier()));
      for (Partition partition : all) {
        partition.pass.answersOverdueBefore =
            lateness.answersOverdueBefore(partition.covered, partition.pass.moment.frontier());
      }
    }
    work(jobs(all, situation));
    Findings findings = collect(all, situation);
    asked.removeIf(
        question -> answer(question) || situation.now() - question.at > Timing.ANSWER_AWAITED);
    questions.review(situation);
    supply.request(all.stream().map(partition -> partition.pass).toList(), situation, toSlices);
    lateSupply.request(
        all.stream().map(partition -> partition.latePass).filter(Objects::nonNull).toList(),
        situation,
        toSlices);
    toSlices.send(post::toSliceOwner);
    toKeys.send(post::toKeyOwner);
    hasWork |=
        all.stream()
            .anyMatch(
                partition ->
                    !partition.pass.answered.isEmpty()
                        || (partition.latePass != null && !partition.latePass.answered.isEmpty()));
    directory.dropBefore(Slices.of(earliest(pass -> pass.moment.frontier()) - config.searchMicros));
    return findings;
  }

  /** Puts aside, for late checking, all slices before this one that have not been taken. */
  public void skipTo(long slice) {
    List<Partition> all = List.copyOf(partitions.values());
    List<Partition> behind =
        all.stream().filter(partition -> partition.pass.nextSlice < slice).toList();
    for (Partition partition : behind) {
      lateChecking.beforeSkipping(partition, slice, all);
      partition.pass.skipTo(slice, SKIPPED);
    }
    skips += behind.isEmpty() ? 0 : 1;
  }

  private void follow(Situation situation) {
    roster.set(situation.roster());
    limits.holds(partitions.size());
    if (situation.rules().version() != plan.edition().version()) {
      List<Check> before = plan.checks();
      plan.install(situation.rules());
      gaps.rulesChanged();
      tally.rulesChanged();
      if (!plan.checks().containsAll(before)) {
        allPasses().forEach(pass -> pass.oweSweep(Visit.LOSSES));
      }
    }
    tally.stored(situation.counts());
    gaps.followRoster(situation.rosterTime());
  }

  private void read(Letter letter, long now) {
    ByteReader in = new ByteReader(letter.message);
    VertexReader vertices = new VertexReader(typeReader);
    while (in.remaining() > 0) {
      switch (Messages.next(in)) {
        case CELLS -> {
          Delivery delivery = new Delivery(letter.from, in);
          (delivery.purpose == Request.Purpose.CHECKING ? supply : lateSupply).add(delivery);
        }
        case EXTENT -> directory.add(Extent.read(in), letter.from);
        case REPLY -> questions.answered(in, vertices);
        case QUESTION -> asked.add(new Asked(letter.from, in.varint(), Question.read(in), now));
        default -> throw new WireException("a key's owner was sent what is for a slice's owner");
      }
    }
  }

  private List<Job> jobs(List<Partition> all, Situation situation) {
    List<Job> jobs = new ArrayList<>();
    boolean timeToSpare = lateChecking.hasTimeToSpare(all, situation.rosterTime());
    for (Partition partition : all) {
      Delivery next = next(partition.pass, supply, situation);
      if (next != null) {
        lateChecking.beforeTaking(partition, next.outline, all);
        if (!next.noted) {
          next.noted = true;
          gaps.add(next.outline);
          tally.add(next.outline, slot -> counts(slot, next));
        }
      }
      if (next != null || !partition.pass.answered.isEmpty()) {
        jobs.add(new Job(partition.pass, next));
      }
      Pass late = partition.latePass;
      if (late != null) {
        // It gets only the turns in which the present has nothing to take.
        boolean itsTurn = timeToSpare && next == null && lateChecking.mayGoOn(late, partition.pass);
        Delivery again = itsTurn ? next(late, lateSupply, situation) : null;
        if (again != null && !again.noted) {
          again.noted = true;
          gaps.addLate(again.outline);
        }
        if (again != null || !late.answered.isEmpty()) {
          jobs.add(new Job(late, again));
        }
      }
    }
    // A key that stops waiting may let its pass take a slice that has already come.
    hasWork = !jobs.isEmpty();
    return jobs;
  }

  /** Every monitor hears of a trigger with no key, so one partition's owner counts it for all. */
  private boolean counts(Slot slot, Delivery delivery) {
    Partition partition = partitions.get(Keys.partition(slot.emptyKeyHash));
    return partition != null
        && delivery.has(partition.number)
        && Slices.firstMicro(delivery.slice()) > partition.countedThrough;
  }

  /** A slice is taken only once this monitor too knows all its nodes and rules. */
  private @Nullable Delivery next(Pass pass, Supply from, Situation situation) {
    Delivery next =
        storeIsBehind || !pass.canTake() ? null : from.of(pass.nextSlice, pass.scope.partition);
    if (next == null
        || next.outline.rulesVersion() > plan.edition().version()
        || Slices.lastMicro(next.outline.extent().lastSlice()) > situation.rosterTime()) {
      return null;
    }
    if (next.readLegend(typeReader, plan)) {
      directory.add(next.outline.extent(), next.from);
    }
    return next;
  }

  private void work(List<Job> jobs) {
    Team.Task task =
        (thread, item) -> {
          Job job = jobs.get(item);
          job.pass.hasNews = true;
          job.pass.resume(workers[thread]);
          if (job.delivery != null) {
            job.pass.take(job.delivery, workers[thread]);
          }
        };
    long bytes = 0;
    for (Job job : jobs) {
      bytes +=
          2_000L * job.pass.answered.size()
              + (job.delivery == null
                  ? 0
                  : job.delivery.bytes() / Long.bitCount(job.delivery.partitions));
    }
    if (bytes >= BYTES_WORTH_SHARING) {
      team.forEach(jobs.size(), task);
    } else {
      IntStream.range(0, jobs.size()).forEach(item -> task.run(0, item));
    }
  }

  private Findings collect(List<Partition> all, Situation situation) {
    List<Report> reports = new ArrayList<>();
    List<String> cleared = new ArrayList<>();
    Map<Integer, Long> checkedThrough = new HashMap<>();
    OpenSince openSince = OpenSince.UNKNOWN;
    for (Partition partition : all) {
      partition.coverEndedRules(plan.edition(), situation.openSince(), gaps);
      if (partition.copy == null && !partition.pass.hasNews) {
        continue;
      }
      partition.pass.hasNews = false;
      collect(partition, partition.pass, situation, reports, cleared);
      long through = partition.pass.vouchesThrough();
      Partition.Copy copy = partition.copy;
      // Counts go with the time that they are for, so that a replay knows which have been stored.
      NavigableMap<Long, long[]> counts = partition.pass.scope.output.takeCounts(through);
      counts.headMap(partition.countedThrough, true).clear();
      long[] counted = LateChecking.sum(counts);
      tally.add(counted, 1);
      if (copy != null) {
        copy.surplus = Tally.plus(copy.surplus, counted, 1);
      }
      if (copy != null && partition.latePass != null) {
        collect(partition, partition.latePass, situation, reports, cleared);
        copy.lateCounts =
            Tally.plus(
                copy.lateCounts,
                LateChecking.sum(partition.latePass.scope.output.takeCounts(Long.MAX_VALUE)),
                1);
      }
      if (through > partition.covered) {
        partition.covered = through;
        checkedThrough.put(partition.number, through);
        openSince = openSince.mergedWith(partition.census(plan, workers[0].visit));
      }
      hasWork |= lateChecking.review(partition, situation.rosterTime());
    }
    return new Findings(
        reports,
        gaps.take(situation.openLosses()),
        cleared,
        checkedThrough,
        tally.take(),
        openSince);
  }

  private void collect(
      Partition partition,
      Pass pass,
      Situation situation,
      List<Report> reports,
      List<String> cleared) {
    pass.asking.forEach(key -> questions.ask(key, situation));
    pass.asking.clear();
    Output output = pass.scope.output;
    reports.addAll(output.reports);
    cleared.addAll(output.cleared);
    output.unchecked.forEach(gaps::add);
    output.unjudged.forEach(
        stretch -> gaps.add(stretch, partition.number, partition.covered, situation.openSince()));
    output.reports.clear();
    output.cleared.clear();
    output.unchecked.clear();
    output.unjudged.clear();
  }

  /** Says whether an entity ever lived twice at once, when its partition has come far enough. */
  private boolean answer(Asked question) {
    long actor = question.question.subjects()[0];
    Partition partition = partitions.get(Keys.partition(actor));
    if (partition == null
        || partition.pass.moment.frontier() + Timing.CLOCK_ERROR_MAX * 2 < question.question.to()) {
      return false;
    }
    Reply reply = new Reply();
    Pass pass = partition.pass;
    long from = question.question.from();
    long to = question.question.to();
    // A lost stop shows as an overlap once the next start is seen, but a lost start shows nothing.
    reply.partial =
        pass.residences.hasOverlapped(actor)
            || pass.scope.coverage.lacksState(from, to)
            || (pass.scope.coverage.lacksRecords(from, to)
                && !pass.residences.livesOn(actor, (int) question.question.subjects()[1]));
    toKeys.reply(question.by, question.ticket, reply);
    return true;
  }

  private Stream<Pass> allPasses() {
    return partitions.values().stream()
        .flatMap(partition -> Stream.of(partition.pass, partition.latePass))
        .filter(Objects::nonNull);
  }

  private long earliest(ToLongFunction<Pass> time) {
    return allPasses().mapToLong(time).min().orElse(0);
  }

  /** The earliest time that its partitions have reached; 0 if it has none. */
  public long frontier() {
    return partitions.values().stream()
        .mapToLong(
            partition ->
                Math.max(partition.pass.moment.frontier(), partition.pass.skippedThrough()))
        .min()
        .orElse(0);
  }

  /** The earliest time of a slice whose cells it may still ask for; 0 if it has no partition. */
  public long needsFrom() {
    return partitions.values().stream()
        .mapToLong(
            partition ->
                Slices.firstMicro(
                    partition.copy == null ? partition.pass.nextSlice : partition.copy.slice))
        .min()
        .orElse(0);
  }

  /** How often it has put time aside. */
  public long skips() {
    return skips;
  }

  public int partitionsCheckedLate() {
    return (int)
        partitions.values().stream().filter(partition -> partition.latePass != null).count();
  }

  /** The bytes that open matches, look-back events and their excerpts take up. */
  public long stateBytes() {
    return allPasses().mapToLong(pass -> pass.rows.arena().bytesHeld()).sum();
  }
}
