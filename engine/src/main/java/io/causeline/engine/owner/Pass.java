package io.causeline.engine.owner;

import io.causeline.engine.gap.Unjudged;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Moment;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.Visit;
import io.causeline.engine.judge.partition.JudgedPartition;
import io.causeline.engine.order.Graph;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.state.Arena;
import io.causeline.engine.state.Residences;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.Rows;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** One partition's way through the slices. One thread works on it at a time. */
final class Pass {
  /** A sweep reads every open match, so losses that come close together share one. */
  private static final long SWEEP_EVERY = 3 * Timing.RETRY / 2;

  private static final int FEW_KEYS = 500;
  private static final int FEW_WAITING = 100;

  /** With more keys waiting it takes no further slice, which bounds their memory. */
  private static final int WAITING_MAX = 4_000;

  /** In a turn, each rule's searches get this long, or as long as taking slices last took. */
  private static final long SHARE_MICROS_MIN = Slices.MICROS / 10;

  final JudgedPartition scope;
  final Rows rows;
  final NodesById roster;
  final Residences residences = new Residences();

  /** The keys that have new questions, and those whose answers have come. */
  final List<Waiting> asking = new ArrayList<>();

  final List<Waiting> answered = new ArrayList<>();

  long nextSlice;
  Moment moment;

  /** Whether it has done anything since its findings were last collected. */
  boolean hasNews = true;

  /** Names its last checkpoint, so that the next can say which it follows. */
  long savedMark;

  /** Keys that hold it back to before this time get no more answers. */
  long answersOverdueBefore;

  /** The end of a silence whose node has just returned, so that a late pass will follow; else 0. */
  long silenceEndedAt;

  boolean isBehind;

  /** How long its last turn with slices took, without the searches that it went on with. */
  long takingMicros;

  /** Whether a row has ever found the memory used up. */
  boolean hasLackedRoom;

  /** While it has a backlog, an answer that is slow is waited for, and not taken for lost. */
  boolean isCatchingUp;

  /** A late pass waits before this slice, until the records that it lacks have come. */
  long stopsAt = Long.MAX_VALUE;

  private final EngineConfig config;
  private final LossNotes losses;
  private final Long2ObjectLinkedOpenHashMap<Waiting> waiting =
      new Long2ObjectLinkedOpenHashMap<>();

  /**
   * The slices with steps that were still past the frontier, and so must wake their watchers again.
   */
  private final List<Delivery> withLaterSteps = new ArrayList<>();

  /** The start of the earliest loss that open matches have not been held against. */
  private long sweepOwedFrom = Long.MAX_VALUE;

  private int sweepReasons;

  /** Once it has judged this far, it has made every sweep that was asked of it. */
  private long sweptOnceAt;

  /**
   * Slices from before a restore may hold steps up to this time, and which actors took them is
   * unknown.
   */
  private long unknownStepsUntil;

  private long sweptAt;

  /** A key that waits only gathers events, so a hot one must stop the slices before it is full. */
  private final LongSet largeRowsWaiting = new LongOpenHashSet(0);

  private boolean outOfRoom;
  private boolean closed;

  Pass(
      JudgedPartition scope,
      Arena arena,
      EngineConfig config,
      NodesById roster,
      long nextSlice,
      long judgedThrough) {
    this.scope = scope;
    this.config = config;
    this.roster = roster;
    losses = new LossNotes(scope, roster);
    this.nextSlice = nextSlice;
    rows = new Rows(arena);
    rows.moveTo(nextSlice - 1);
    moment = new Moment(nextSlice - 1, judgedThrough, judgedThrough, 0);
  }

  /** Every violation that was settled by this time has been said, or is under a gap. */
  long vouchesThrough() {
    return Math.max(0, Math.min(through(true), scope.heldBack.earliest()) - vouchingMargin());
  }

  /** A trigger waits out the worst error in all the time that it looks back over. */
  long vouchingMargin() {
    return scope.stepWait.longestMicros() + scope.coverage.clocks.skewSince(0);
  }

  /** Every key has been judged, and held against the losses, through this time. */
  long judgedThrough() {
    return through(false);
  }

  /** How many keys wait for answers, and hold it back to before a time. */
  int keysWaitingBefore(long time) {
    int count = 0;
    for (Waiting key : waiting.values()) {
      count += key.moment.previousFrontier() < time ? 1 : 0;
    }
    return count;
  }

  /** The same, but for the keys that wait on under a gap. */
  long judgedOrFlaggedThrough() {
    return through(true);
  }

  private long through(boolean gapsCount) {
    long through = Math.min(moment.frontier(), sweepOwedFrom - 1);
    for (Waiting key : waiting.values()) {
      if (!(gapsCount && key.underGap)) {
        through = Math.min(through, Math.min(key.moment.previousFrontier(), key.unsweptFrom - 1));
      }
    }
    return through;
  }

  /** A few slow searches are worth finishing. Many are overload, which they would add to. */
  boolean mayWaitUnderGap(Waiting key) {
    return waiting.size() <= FEW_WAITING
        && !largeRowsWaiting.contains(key.key)
        && moment.frontier() - key.moment.previousFrontier() < config.searchMicros / 8;
  }

  /**
   * A node that was frozen takes up all its flows at once. Each then needs a search across the
   * silence, which would hold up the present, and which the late pass must make again.
   */
  boolean leavesToLatePass(Waiting key) {
    return key.since < silenceEndedAt && (isBehind || waiting.size() > FEW_WAITING);
  }

  /** Whether a key is about to get a gap because its search takes too long. */
  boolean isHeldUp() {
    return answersOverdueBefore > 0 && waiting.values().stream().anyMatch(Waiting::holdsUp);
  }

  int waitingKeys() {
    return waiting.size();
  }

  Collection<Waiting> waiting() {
    return waiting.values();
  }

  boolean canTake() {
    // What was recent when a key began to wait must still be kept when it asks.
    return waiting.isEmpty()
        || (waiting.size() < WAITING_MAX
            && largeRowsWaiting.isEmpty()
            && moment.frontier() - judgedThrough() < config.searchMicros / 6);
  }

  /** Whether it is so untroubled that it may take several slices at once. */
  boolean mayTakeSeveral() {
    return waiting.size() <= FEW_WAITING
        && sweepOwedFrom == Long.MAX_VALUE
        && !outOfRoom
        // Room is made only after a step, so a longer one would lose more rows.
        && rows.arena().memory().canSpare(Long.MAX_VALUE);
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    rows.arena().clear();
    rows.arena().trim();
  }

  /** Has it forget its older half after the next slice. */
  void makeRoom() {
    outOfRoom = true;
  }

  /** Has every open match looked at in the next turn that takes a slice. */
  void oweSweep(int reasons) {
    sweepOwedFrom = Math.min(sweepOwedFrom, moment.frontier() + 1);
    sweepReasons |= reasons;
    sweptAt = 0;
    sweptOnceAt = moment.frontier() + 1;
  }

  /** Whether it has flagged the open matches of all clauses that have gone. */
  boolean hasSwept() {
    return judgedThrough() >= sweptOnceAt;
  }

  /** Goes on at a later slice. What lies between is a loss. */
  void skipTo(long slice) {
    losses.skip(Slices.firstMicro(nextSlice), Slices.firstMicro(slice) - 1);
    hasNews = true;
    nextSlice = slice;
  }

  /** The end of what it has just skipped, until it has taken the next slice; otherwise 0. */
  long skippedThrough() {
    return losses.hasJustSkipped() ? Slices.firstMicro(nextSlice) - 1 : 0;
  }

  /**
   * Goes on with the keys whose answers have come. A rule that has used up its share of the turn
   * leaves the rest of its keys to the next, so that it delays no slice and no other rule. So does
   * all of a late pass once its time is up, since the present waits for this turn to end.
   */
  void resume(Worker worker, BooleanSupplier timeIsUp) {
    if (answersOverdueBefore > 0 && waiting.size() <= FEW_WAITING) {
      for (Waiting key : waiting.values()) {
        if (key.holdsUp() && mayWaitUnderGap(key)) {
          key.underGap = true;
          rows.load(key.key, worker.visit.row);
          judge(worker, moment, 0);
        }
      }
    }
    List<Waiting> ready = List.copyOf(answered);
    answered.clear();
    Int2LongOpenHashMap spent = new Int2LongOpenHashMap(0);
    long share = Math.max(SHARE_MICROS_MIN, takingMicros);
    for (Waiting key : ready) {
      if (scope.isLate
          ? !spent.isEmpty() && (!answered.isEmpty() || timeIsUp.getAsBoolean())
          : spent.get(key.share) >= share) {
        answered.add(key);
      } else {
        long before = scope.searchMicros;
        resume(key, worker);
        spent.addTo(key.share, scope.searchMicros - before);
      }
    }
  }

  private void resume(Waiting key, Worker worker) {
    key.takeAnswers();
    rows.load(key.key, worker.visit.row);
    boolean waits =
        worker.judge(scope, key.moment, key.reasons, key.graph, moment.lastSlice()) != null;
    boolean hasMovedOn = key.moment.lastSlice() != moment.lastSlice();
    // An actor that is watched only now may have stepped in the slices that were taken meanwhile.
    if (key.watched.addAll(worker.visit.watched()) && hasMovedOn) {
      key.laterReasons |= Visit.STEPS;
    }
    if (waits) {
      store(worker.visit, Rows.AS_BEFORE);
      asking.add(key);
      return;
    }
    store(worker.visit, worker.visit.due);
    waiting.remove(key.key);
    largeRowsWaiting.remove(key.key);
    if (hasMovedOn || key.laterReasons != 0) {
      rows.load(key.key, worker.visit.row);
      judge(
          worker,
          new Moment(
              moment.lastSlice(), moment.frontier(), key.moment.frontier(), moment.horizon()),
          key.laterReasons);
      Waiting again = waiting.get(key.key);
      if (again != null && (key.laterReasons & Visit.LOSSES) != 0) {
        again.unsweptFrom = key.unsweptFrom;
      }
    }
  }

  /** Takes slices that follow each other, and visits each of their keys once. */
  void take(List<Delivery> deliveries, Worker worker) {
    moveOn(deliveries, worker);
    LongLinkedOpenHashSet woken = wake(deliveries);
    worker.group(deliveries, scope.partition);
    setFirstReceives(deliveries, worker);
    worker.lineUp();
    worker.visit.historiesAhead.warm(scope.ended);
    addNews(worker, woken);
    for (Delivery delivery : deliveries) {
      addEdges(delivery, worker);
    }
    sweep(worker, woken);
    visitAll(worker, woken.toLongArray(), Visit.STEPS, false);
    Row row = worker.visit.row;
    for (LongArrayList due = rows.pollDue(row); due != null; due = rows.pollDue(row)) {
      visitAll(worker, due.toLongArray(), 0, true);
    }
    if (outOfRoom || rows.arena().bytesHeld() > config.partitionBytesMax) {
      forgetOlderHalf(worker);
    } else if (rows.arena().isMostlyFree()) {
      rows.compact(row);
    }
  }

  private void moveOn(List<Delivery> deliveries, Worker worker) {
    if (!scope.coverage.fates().isEmpty()) {
      scope.coverage.fates().tidy(judgedThrough(), open -> losses.getsNoOutcome(open, moment));
    }
    long frontier = moment.frontier();
    long kept = config.searchMicros;
    long lastSlice = 0;
    for (Delivery delivery : deliveries) {
      Outline outline = delivery.outline;
      losses.take(delivery);
      worker.visit.countKeyless(scope, outline);
      lastSlice = outline.extent().lastSlice();
      long end = Slices.lastMicro(lastSlice);
      frontier = Math.max(frontier, end - scope.coverage.clocks.skewSince(frontier));
      kept = Math.min(kept, outline.retentionMicros());
      scope.slowHopsUntil = outline.hasSlowHops() ? frontier + Timing.PROMISE : scope.slowHopsUntil;
      scope.recentSteps.add(outline, delivery.stepped());
      scope.untoldReceives.add(outline, delivery.untoldSends);
    }
    if (scope.coverage.crossings().hasOpenWrites()) {
      scope.coverage.crossings().tidy(judgedThrough());
    }
    scope.stepWait.review(moment.frontier(), judgedThrough(), kept / 8, config.stepCountsInVain);
    // Records must not expire in the same step in which they are first judged.
    long horizon =
        Math.max(moment.horizon(), Math.min(frontier, Slices.firstMicro(nextSlice) - 1) - kept);
    moment = new Moment(lastSlice, frontier, moment.frontier(), horizon);
    nextSlice = lastSlice + 1;
    rows.moveTo(lastSlice);
  }

  /** Each is a key, its send, and the receive's record and actor. */
  private void setFirstReceives(List<Delivery> deliveries, Worker worker) {
    for (Delivery delivery : deliveries) {
      long[] words = worker.read(delivery.firstReceivesOf(scope.partition));
      long[] keys = new long[worker.readCount / 4];
      int count = 0;
      for (int at = 0; at < worker.readCount; at += 4) {
        if (!worker.setFirstReceive(words[at], words[at + 1], words[at + 2], words[at + 3])) {
          System.arraycopy(words, at, words, 4 * count, 4);
          keys[count++] = words[at];
        }
      }
      for (int at = 0; at < count; at++) {
        rows.readAhead(keys, at, count, worker.visit.row);
        rows.setFirstReceive(keys[at], words[4 * at + 1], words[4 * at + 2], words[4 * at + 3]);
      }
    }
  }

  private void addEdges(Delivery delivery, Worker worker) {
    long[] edges = worker.read(delivery.edgesOf(scope.partition));
    residences.add(
        edges,
        worker.readCount,
        Slices.lastMicro(delivery.outline.extent().lastSlice()),
        scope.coverage.clocks.skewSince(moment.previousFrontier()),
        (node, other) ->
            scope.coverage.nodeClocks.skewOfNodes(node, other, moment.previousFrontier()),
        node -> Math.min(roster.endedAt(node), scope.coverage.cutOffAt(node)));
  }

  private LongLinkedOpenHashSet wake(List<Delivery> deliveries) {
    LongLinkedOpenHashSet woken = new LongLinkedOpenHashSet(0);
    unknownStepsUntil =
        unknownStepsUntil == Long.MAX_VALUE
            ? deliveries.get(0).outline.extent().latestEarlier()
            : unknownStepsUntil;
    if (unknownStepsUntil > moment.previousFrontier()) {
      scope.watches.wakeAll(woken);
      scope.sleepers.wakeAll(woken);
    }
    for (Delivery delivery : deliveries) {
      if (delivery.outline.stepped().length > 0) {
        withLaterSteps.add(delivery);
      }
    }
    withLaterSteps.removeIf(slice -> slice.outline.extent().latest() <= moment.previousFrontier());
    withLaterSteps.forEach(slice -> scope.watches.wake(slice::stepped, woken));
    if (!scope.sleepers.isEmpty()) {
      for (Delivery slice : withLaterSteps) {
        scope.sleepers.wake(slice.stepped(), scope.coverage.clocks::skewSince, woken);
      }
      scope.sleepers.tidy(moment.previousFrontier());
    }
    return woken;
  }

  private void addNews(Worker worker, LongSet woken) {
    rows.forEach(
        worker.keys, worker.keyCount, worker.visit.row, group -> addNews(worker, group, woken));
  }

  private void addNews(Worker worker, int group, LongSet woken) {
    Row row = worker.visit.row;
    long earliest = worker.addNews(group, row);
    // After a restore no key is watched yet, and one that waits would take this slice for quiet.
    boolean mayHaveStepped =
        (!woken.isEmpty() && woken.remove(row.key)) || (sweepReasons & Visit.STEPS) != 0;
    if (earliest > moment.frontier() && !mayHaveStepped && mayPutOffVisit(row)) {
      worker.visit.hasTrigger = true;
      worker.visit.expires = false;
      store(worker.visit, Slices.firstMicro(nextSlice));
    } else {
      judge(worker, moment, mayHaveStepped ? Visit.STEPS : 0);
    }
  }

  /** For a key whose news all lie past the frontier, so that none can be judged in this slice. */
  private boolean mayPutOffVisit(Row row) {
    return row.length < Rows.WORDS_MAX / 3 && !waiting.containsKey(row.key) && !rows.isDue(row.key);
  }

  private void sweep(Worker worker, LongSet woken) {
    sweepOwedFrom = Math.min(sweepOwedFrom, scope.coverage.takeEarliestNewLoss());
    long frontier = moment.frontier();
    if (sweepOwedFrom <= frontier
        && (frontier >= sweptAt + SWEEP_EVERY
            || sweepOwedFrom < frontier - SWEEP_EVERY
            || rows.size() < FEW_KEYS)) {
      long from = sweepOwedFrom;
      // News of a loss can come before the frontier is there.
      sweepOwedFrom = scope.coverage.latestLossStart() > frontier ? frontier + 1 : Long.MAX_VALUE;
      sweptAt = frontier;
      visitAll(worker, woken.toLongArray(), Visit.STEPS, false);
      woken.clear();
      visitAll(
          worker,
          sweepReasons == 0 ? rows.keysWithTrigger() : rows.keys(),
          Visit.LOSSES | sweepReasons,
          false);
      sweepReasons = 0;
      waiting.values().forEach(key -> key.unsweptFrom = Math.min(key.unsweptFrom, from));
    }
  }

  private void visitAll(Worker worker, long[] keys, int reasons, boolean onlyIfDue) {
    for (int at = 0; at < keys.length; at++) {
      rows.readAhead(keys, at, keys.length, worker.visit.row);
      if (!onlyIfDue || rows.isDue(keys[at])) {
        rows.load(keys[at], worker.visit.row);
        judge(worker, moment, reasons);
      }
    }
  }

  /** Judges the row that has been loaded, unless its key waits, and stores it. */
  private void judge(Worker worker, Moment at, int reasons) {
    Visit visit = worker.visit;
    Waiting known = waiting.isEmpty() ? null : waiting.get(visit.row.key);
    if (known != null) {
      known.laterReasons |= reasons;
      if (known.underGap) {
        visit.flagAll(scope, at);
      }
      visit.hasTrigger = true;
      if (visit.row.length > Rows.WORDS_MAX / 3) {
        largeRowsWaiting.add(known.key);
      }
      store(visit, Rows.AS_BEFORE);
      return;
    }
    Graph asked = worker.judge(scope, at, reasons, null, moment.lastSlice());
    if (asked != null) {
      visit.row.parse();
      long since = visit.row.cellCount == 0 ? at.frontier() : visit.row.clock(visit.row.cellAt(0));
      Waiting key = new Waiting(this, visit.row.key, at, reasons, asked, since);
      key.watched.addAll(visit.watched());
      waiting.put(key.key, key);
      asking.add(key);
    }
    store(visit, asked == null ? visit.due : Rows.AS_BEFORE);
  }

  private void store(Visit visit, long due) {
    Row row = visit.row;
    boolean expires = visit.expires && due != Rows.AS_BEFORE;
    if (!(expires ? rows.storeUntil(row, due) : rows.store(row, visit.hasTrigger, due))) {
      visit.forgetRow(scope, "there was no room for more open matches");
      outOfRoom |= row.length <= Rows.WORDS_MAX;
      hasLackedRoom |= outOfRoom;
    }
  }

  void forget(long from, long to, String reason) {
    scope.coverage.forget(from, to);
    scope.output.addUnjudged(Unjudged.forgotten(from, to, List.of(), reason));
  }

  private void forgetOlderHalf(Worker worker) {
    long[] keys = rows.keys();
    Row row = worker.visit.row;
    LongArrayList clocks = new LongArrayList();
    for (long key : keys) {
      rows.load(key, row);
      row.parse();
      IntStream.range(0, row.cellCount).forEach(at -> clocks.add(row.clock(row.cellAt(at))));
    }
    if (!clocks.isEmpty()) {
      clocks.unstableSort(null);
      long median = clocks.getLong(clocks.size() / 2);
      forget(clocks.getLong(0), median, "old matches were forgotten to make room");
      rows.forgetChanges();
      worker.visit.forgetBefore = median + 1;
      visitAll(worker, keys, 0, false);
      worker.visit.forgetBefore = 0;
      rows.compact(row);
    }
    outOfRoom = false;
  }

  /** What a pass needs, beside its rows, to go on as this one would. */
  void writePosition(ByteWriter out) {
    out.varint(nextSlice)
        .varint(Math.max(0, judgedThrough()))
        .int8(losses.lacksLastSlice() ? 1 : 0);
  }

  void restorePosition(boolean afterHole) {
    losses.restore(afterHole);
    unknownStepsUntil = Long.MAX_VALUE;
    scope.stepWait.restored(moment.frontier());
    oweSweep(Visit.STEPS | Visit.LOSSES);
  }
}
