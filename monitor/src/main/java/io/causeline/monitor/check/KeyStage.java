package io.causeline.monitor.check;

import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Phase;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.owner.KeyOwner;
import io.causeline.engine.protocol.FiledTrigger;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.monitor.checkpoint.Keeper;
import io.causeline.monitor.peer.Calm;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.PhaseLog;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.placement.Assignment;
import io.causeline.report.Findings;
import io.causeline.report.RuleCost;
import io.causeline.report.Times;
import io.causeline.wire.Slices;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the half of the engine that judges keys, and takes its findings to the ledger. One thread
 * calls {@link #tick}.
 *
 * <p>There is one way to recover, whether from another monitor's death, a restart or a failure of
 * the engine: restore the partition's latest checkpoint, and take the slices since then again.
 */
public final class KeyStage {
  private static final Logger LOG = LoggerFactory.getLogger(KeyStage.class);

  /** After so many failures in a row the checkpoints are suspect, and are left out under a gap. */
  private static final int FAILURES_WITH_CHECKPOINTS = 3;

  private static final long FAILURES_REMEMBERED_MICROS = 60_000_000;

  private static final long COSTS_EVERY_MICROS = 1_000_000;

  /** A question takes one round of reading, and its answer another. */
  private static final int ROUNDS_PER_RESTING_TURN = 2;

  /** Findings gather until a long round has this much left, which holds two resting turns. */
  private static final long END_OF_ROUND_MICROS = 70_000;

  private final Surroundings around;
  private final Supplier<Assignment> assignment;
  private final Situations situations;
  private final Supplier<KeyOwner> owners;
  private final IntSupplier loadPercent;
  private final BooleanSupplier calm;
  private final Mailbox mailbox;
  private final FindingsQueue findingsQueue;
  private final Partitions partitions;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private @Nullable KeyOwner owner;
  private int failures;
  private long failedAt;
  private long skipsCounted;
  private long costsTakenAt;
  private volatile MonitorState.Judging judging = MonitorState.Judging.NONE;
  private volatile boolean stuck;
  private volatile long workedThrough;
  private volatile long ownWorkDoneThrough;
  private volatile boolean rests;
  private volatile long stateBytes;
  private volatile int checkedLate;
  private volatile double hotPart;
  private long hotPartTakenAt;

  private volatile Map<String, RuleCost> costs = Map.of();

  /** {@code queues} gives the shares of the heap for its messages, findings and checkpoints. */
  public KeyStage(
      Surroundings around,
      Rulebook rulebook,
      Supplier<Assignment> assignment,
      Supplier<KeyOwner> owners,
      Keeper keeper,
      Executor ledgerReader,
      IntSupplier loadPercent,
      BooleanSupplier calm,
      Function<HeapPool.Use, HeapPool.Share> queues) {
    this.around = around;
    this.assignment = assignment;
    this.owners = owners;
    this.loadPercent = loadPercent;
    this.calm = calm;
    situations = new Situations(around, rulebook, assignment);
    mailbox = new Mailbox(queues.apply(HeapPool.Use.MAIL_FOR_KEYS));
    findingsQueue = new FindingsQueue(around.ledger(), queues.apply(HeapPool.Use.FINDINGS));
    findingsQueue.onStored(
        settled -> around.counters().phases().note(Phase.REPORT_STORED, 0, settled));

    var suspects = new StoredSuspects(around.ledger(), ledgerReader);
    partitions =
        new Partitions(
            keeper,
            suspects,
            findingsQueue,
            around.counters(),
            queues.apply(HeapPool.Use.CHECKPOINTS_TO_SAVE));
  }

  /** Any thread may call it, as it may the getters that follow. */
  public void receive(String from, byte[] message) {
    mailbox.add(from, message);
  }

  public MonitorState.Judging judging() {
    return judging;
  }

  /** Whether a message can wait for the next turn, which comes soon. */
  public boolean rests() {
    return rests;
  }

  /** Whether its findings are not getting stored. */
  public boolean isStuck() {
    return stuck;
  }

  /** The age of {@link KeyOwner#workedThrough}, up to a day. */
  public long workLagMicros() {
    return Math.max(0, Math.min(TimeUnit.DAYS.toMicros(1), around.clock().now() - workedThrough));
  }

  /** As {@link KeyOwner#ownLagMicros}, but it goes on growing during a long turn. */
  public long ownLagMicros() {
    return around.clock().now() - ownWorkDoneThrough;
  }

  /** As {@link KeyOwner#hotPart}. */
  public double hotPart() {
    return hotPart;
  }

  public long stateBytes() {
    return stateBytes;
  }

  public int partitionsCheckedLate() {
    return checkedLate;
  }

  /** What each installed rule has cost this monitor. */
  public Map<String, RuleCost> costs() {
    return costs;
  }

  /** {@link KeyOwner#decidedBy}, before the next turn. It gives null if no keys are judged here. */
  public CompletableFuture<@Nullable List<Long>> decidedBy(List<FiledTrigger> triggers) {
    return CompletableFuture.supplyAsync(
        () -> owner == null ? null : owner.decidedBy(triggers), tasks::add);
  }

  /** Takes one turn, and returns the microseconds until the next is due. */
  public long tick() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
    View view = around.ledger().view();
    Situation situation = situations.now();
    boolean idle = Surroundings.isIdle(view);
    boolean more = false;
    boolean mayRest = false;
    if (findingsQueue.isRefused()) {
      LOG.warn("findings were too long on their way to the ledger, and are made again");
      dropEngine();
      findingsQueue.startAfresh();
      partitions.dropUnsaved();
    }
    // Out of touch, it would go on with partitions that have moved, and flag what others check.
    if (situation != null && around.isLatest(view) && situation.now() >= failedAt + Timing.RETRY) {
      try {
        owner = owner != null ? owner : owners.get();
        more = turn(owner, view, situation, idle);
        mayRest = !idle && view.roster().size() >= Calm.NODES_MIN && owner.mayRest();
      } catch (Throwable failure) {
        // Whatever it was, the engine may have stopped between two steps that belong together.
        abandon(situation.now());
        around.counters().bug(failure);
      }
    } else if (owner == null || around.clock().now() - view.rosterTime() > Timing.PROMISE) {
      // While the ledger is only slow, cells and answers wait, or all would be asked for again.
      mailbox.drainTo((from, message) -> {});
    }
    long now = around.monotonic().getAsLong();
    findingsQueue.send(now, idle, placeInRound());
    // While the ledger is slow for all, moving partitions would only add to the work.
    stuck = findingsQueue.isStuck(now) && around.clock().now() - view.rosterTime() < Timing.RETRY;
    partitions.saveStored();
    rests = mayRest;
    if (mayRest && situation != null) {
      return Calm.microsUntilRead(ROUNDS_PER_RESTING_TURN, situation.now());
    }
    return more ? 0 : situations.microsToNextTurn();
  }

  /** It also tells the ledger. A monitor that needs short rounds brings them about for all. */
  private FindingsQueue.Round placeInRound() {
    boolean isLong = calm.getAsBoolean() && checkedLate == 0 && findingsQueue.hasLittle();
    around.ledger().useLongRounds(isLong);
    if (!isLong) {
      return FindingsQueue.Round.SHORT;
    }
    return Ledger.microsUntilLongRoundIsSent(around.clock().now()) > END_OF_ROUND_MICROS
        ? FindingsQueue.Round.EARLY_IN_LONG
        : FindingsQueue.Round.LATE_IN_LONG;
  }

  private boolean turn(KeyOwner engine, View view, Situation situation, boolean idle) {
    long now = situation.now();
    failures = now - failedAt > FAILURES_REMEMBERED_MICROS ? 0 : failures;
    Assignment assigned = assignment.get();
    if (assigned.isOf(view)) {
      partitions.arrange(engine, assigned, situation, failures < FAILURES_WITH_CHECKPOINTS);
      mailbox.drainTo(engine::receive);
      engine.storeIsBehind(findingsQueue.isFull());
      engine.storeHasRoomFor(findingsQueue.room());
      Findings findings = engine.tick(situation);
      findingsQueue.add(findings, around.ledger().view().promisedThrough());

      notePhases(findings, engine.frontier());
      partitions.checkpoint(engine, now, idle, loadPercent.getAsInt());
      findingsQueue.follow(now, view.overallCheckedThrough());
    }
    for (; skipsCounted < engine.skips(); skipsCounted++) {
      around
          .counters()
          .warn(
              Counters.Count.SKIPS, "checking is so late that the log has dropped unchecked time");
    }
    workedThrough = engine.workedThrough();
    ownWorkDoneThrough = now - engine.ownLagMicros();
    judging =
        new MonitorState.Judging(
            partitions.held(engine),
            partitions.awaited(),
            engine.frontier(),
            engine.needsFrom(),
            engine.waitsFrom(),
            engine.backlogMicros());
    stateBytes = engine.stateBytes();
    // The time of an overdue gap is called checked only once that has closed.
    boolean isOverdue = view.overdue().isOpen() && judging.held() != 0;
    checkedLate = Math.max(engine.partitionsCheckedLate(situation), isOverdue ? 1 : 0);
    if (now - hotPartTakenAt >= Slices.MICROS) {
      hotPartTakenAt = now;
      hotPart = engine.hotPart(situation);
    }
    if (now - costsTakenAt >= COSTS_EVERY_MICROS) {
      costsTakenAt = now;
      addCosts(engine.takeCosts(now), view);
    }
    return assigned.isOf(view) && engine.hasWork();
  }

  private void notePhases(Findings findings, long frontier) {
    PhaseLog phases = around.counters().phases();
    if (frontier != judging.frontier()) {
      phases.note(Phase.TAKEN, 0, frontier);
    }
    findings.checkedThrough().forEach((at, time) -> phases.note(Phase.JUDGED, at, time));
    findings
        .reports()
        .forEach(it -> phases.note(Phase.REPORT_MADE, 0, Times.micros(it.settledAt())));
  }

  private void addCosts(Map<String, RuleCost> since, View view) {
    Map<String, RuleCost> all = new HashMap<>();
    for (StoredRules.Installed rule : view.rules().rules()) {
      RuleCost before = costs.getOrDefault(rule.name(), RuleCost.NONE);
      all.put(rule.name(), before.then(since.getOrDefault(rule.name(), RuleCost.NONE)));
    }
    costs = all;
  }

  private void abandon(long now) {
    dropEngine();
    failures++;
    failedAt = now;
    around.counters().add(Counters.Count.ENGINE_RESTARTS);
  }

  private void dropEngine() {
    owner = null;
    skipsCounted = 0;
    hotPart = 0;

    judging = MonitorState.Judging.NONE;
  }
}
