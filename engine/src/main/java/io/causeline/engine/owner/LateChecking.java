package io.causeline.engine.owner;

import static io.causeline.engine.owner.late.Debts.CALM_MICROS;

import io.causeline.engine.gap.Unchecked;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.owner.late.Debt;
import io.causeline.engine.owner.late.Debts;
import io.causeline.engine.owner.late.Snapshot;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.state.Chunks;
import io.causeline.report.NodeState;
import io.causeline.report.Outage;
import io.causeline.wire.NodeRanges;
import io.causeline.wire.Pages;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Starts, follows and ends the {@link Partition}s' late passes. */
final class LateChecking {
  /** The others' records are checked late without a node that has been silent for this long. */
  private static final long LONG_SILENCE_MICROS = Timing.NODE_SILENT + Timing.PROMISE;

  private static final int WAITING_MAX = 400;

  /** To copy or to restore so much state takes some tens of milliseconds. */
  private static final int LARGE_BYTES = 2 << 20;

  private final EngineConfig config;
  private final Plan plan;
  private final NodesById roster;
  private final Passes passes;
  private final LateRoom room;
  private final Pacing pacing;
  private final KeptCells cells;

  /** What late passes have restored in the latest turn in which there was time for that. */
  private long restoredBytes;

  private boolean isNewTurn;

  /** Each turn makes at most one spare snapshot of {@link #LARGE_BYTES} or more. */
  private boolean mayAddSpare;

  LateChecking(
      EngineConfig config,
      Plan plan,
      NodesById roster,
      Passes passes,
      LateRoom room,
      Pacing pacing,
      KeptCells cells) {
    this.pacing = pacing;
    this.cells = cells;
    this.config = config;
    this.plan = plan;
    this.roster = roster;
    this.passes = passes;
    this.room = room;
  }

  /** Call it before each turn. */
  void keepWithinRoom(List<Partition> all) {
    isNewTurn = true;
    mayAddSpare = true;
    all.forEach(this::dropLostSnapshots);
    room.tidy(all);
    all.forEach(partition -> room.leaveHeap(partition.pass));
    if (!cells.isEmpty()) {
      cells.dropBefore(
          all.stream().mapToLong(LateChecking::nextLateSlice).min().orElse(Long.MAX_VALUE));
    }
    room.boundKeys(all).forEach(this::stop);
  }

  private static long nextLateSlice(Partition partition) {
    return partition.latePass == null ? partition.owesFrom() : partition.latePass.nextSlice;
  }

  /** As bits, the partitions whose late passes have yet to begin. */
  long followers(List<Partition> all) {
    long followers = 0;
    for (Partition each : all) {
      followers |= each.latePass == null && each.debts.owesAny() ? 1L << each.number : 0;
    }
    return followers;
  }

  /** Rows take a snapshot's memory when they need it. */
  void dropLostSnapshots(Partition partition) {
    drop(partition, snapshot -> snapshot.bytes.isLost());
  }

  private void drop(Partition partition, Predicate<Snapshot> isUseless) {
    if (partition.lateFrom != null && isUseless.test(partition.lateFrom)) {
      stop(partition);
    }
    partition.debts.drop(isUseless);
  }

  /** Call it before a partition's pass takes a slice. */
  void beforeTaking(Partition partition, Delivery delivery) {
    Outline outline = delivery.outline;
    Debts debts = partition.debts;
    long until = Slices.lastMicro(outline.extent().lastSlice());
    NodeRanges silent = outline.silences().nodes();
    if (!debts.waitsForAll(silent)) {
      for (Announcement hole : outline.silences().holes(outline.extent())) {
        if (mayStillCome(hole)) {
          noteHole(partition, hole.node(), until);
        }
      }
    }
    for (Announcement announcement : outline.announcements()) {
      if (announcement.kind() == Announcement.Kind.MISSING_PIECES && mayStillCome(announcement)) {
        noteHole(partition, announcement.node(), until);
      }
    }
    if (debts.owesAny() && outline.extent().lacking().intStream().allMatch(debts::waitsFor)) {
      cells.keep(delivery);
    }
    long keptFrom = partition.pass.moment.frontier() - outline.retentionMicros();
    while (!debts.isEmpty() && hasExpired(debts.snapshots().get(0), partition, keptFrom)) {
      drop(partition, debts.snapshots().get(0)::equals);
    }
    addSpareSnapshot(partition, outline.retentionMicros());
    // The log must not drop the first slices before it has heard that they are needed.
    goBackBeforeRecovery(partition, keptFrom + Timing.PROMISE);
  }

  /** Nothing before this slice can be checked late any more, since the logs have dropped it. */
  void giveUpBefore(Partition partition, long slice) {
    for (Snapshot snapshot : List.copyOf(partition.debts.snapshots())) {
      if (nextSliceFrom(snapshot, partition) < slice) {
        drop(partition, snapshot::equals);
      }
    }
  }

  /** The first slice that a late pass from this snapshot has yet to take. */
  private static long nextSliceFrom(Snapshot snapshot, Partition partition) {
    Pass late = partition.latePass;
    return late != null && snapshot.equals(partition.lateFrom) ? late.nextSlice : snapshot.slice;
  }

  /** The log keeps what a debt needs beyond its age, as far as it has room. */
  private boolean hasExpired(Snapshot snapshot, Partition partition, long keptFrom) {
    long next = nextSliceFrom(snapshot, partition);
    if (Slices.firstMicro(next) >= keptFrom) {
      return false;
    }
    List<Debt> debts = partition.debts.basedOn(snapshot).toList();
    // To read that time again without a node would state new gaps for time long passed.
    boolean isOfUse =
        debts.stream().anyMatch(debt -> debt.isOwed() && !debt.isOfNode())
            ? debts.stream().noneMatch(debt -> debt.state() == Debt.State.WAITING)
            : debts.stream().anyMatch(debt -> debt.isOfNode() && mayTellMore(debt, snapshot));
    return !isOfUse
        || !config.logKeeps.test(next)
        || (debts.stream().noneMatch(Debt::isOwed) && !config.allLogsReach.test(next))
        || roster.lacksNodesSince(Slices.firstMicro(next));
  }

  /** A node that is declared gone as of now, and has sent nothing, leaves its silence as it was. */
  private boolean mayTellMore(Debt debt, Snapshot base) {
    return !hasStatus(debt.node, NodeState.Status.GONE)
        || roster.endedAt(debt.node) < debt.until() - LONG_SILENCE_MICROS
        || config.heardThrough.applyAsLong(debt.node) > Slices.firstMicro(base.slice);
  }

  /** After a restore, each node of the backup hands in its spool, and then ends. */
  private void goBackBeforeRecovery(Partition partition, long notBefore) {
    long recovery = config.lostThrough;
    if (recovery == 0 || recovery < notBefore) {
      return;
    }
    // One spool may reach into time that the backup has as checked, where other nodes' do not.
    long checked = Math.min(config.lostFrom, partition.pass.scope.output.counts.begunAfter());
    long earliest = Math.max(Math.max(notBefore, checked), recovery - Outage.SALVAGED_MICROS);
    long from = Math.max(config.firstLogged.getAsLong(), Slices.of(earliest));
    // A stand-in ends with the recovery itself, and brings nothing.
    List<Integer> ended =
        roster.all().stream()
            .filter(node -> node.joinedAt() < recovery && node.since() > earliest)
            .filter(node -> node.since() != recovery)
            .map(NodeState::id)
            .filter(node -> roster.endedAt(node) != Long.MAX_VALUE)
            .toList();
    if (from >= Slices.of(recovery) || ended.size() <= partition.nodesSalvaged) {
      return;
    }
    partition.nodesSalvaged = ended.size();
    Snapshot early = passes.snapshotBeforeRecovery(partition, from);
    if (early != null) {
      stop(partition);

      add(partition, early);
      partition.debts.oweSince(early, ended, partition.pass.moment.frontier());
    }
  }

  /** If a silence outgrows the log, these let at least half of the log's usual reach be checked. */
  private void addSpareSnapshot(Partition partition, long retentionMicros) {
    Debts debts = partition.debts;
    if (!debts.waitsForAny() || debts.owesAny() || !mayAddSpare) {
      return;
    }
    long latest = debts.snapshots().get(debts.snapshots().size() - 1).slice;
    long dueAfter = Slices.of(Math.max(Timing.PROMISE, retentionMicros / 2));
    if (partition.pass.nextSlice - latest >= dueAfter
        && pacing.hasTimeToSpare()
        && room.isAmple()) {
      Snapshot spare = passes.snapshotOf(partition.pass);
      mayAddSpare = spare != null && spare.bytes.length() < LARGE_BYTES;
      add(partition, spare);
    }
  }

  /** Null stands for a snapshot that there was no room for. */
  private void add(Partition partition, @Nullable Snapshot snapshot) {
    if (snapshot != null) {
      partition.debts.add(snapshot, config.partitionBytesMax);
    }
  }

  /**
   * Since the slice was sealed, a node may have sent its backlog and exited, or another agent may
   * have sent its spool. Only a killed node's last moment is sure not to come.
   */
  private boolean mayStillCome(Announcement hole) {
    NodeState node = roster.get(hole.node());
    return node != null
        && (node.status() != NodeState.Status.GONE || hole.to() < node.since() - CALM_MICROS);
  }

  private void noteHole(Partition partition, int node, long until) {
    NodeState state = roster.get(node);
    if (state != null && !partition.debts.waitsFor(node)) {
      boolean isSilent = state.status() == NodeState.Status.SILENT;
      boolean isLong = isSilent && until - state.since() > LONG_SILENCE_MICROS;
      prepareForDebt(partition);
      partition.debts.lacks(node, partition.pass.nextSlice, until, isSilent, isLong);
    }
  }

  private void prepareForDebt(Partition partition) {
    List<Snapshot> known = partition.debts.snapshots();
    if (partition.debts.needsSnapshot()
        && (known.isEmpty() || known.get(known.size() - 1).slice < partition.pass.nextSlice)) {
      add(partition, passes.snapshotOf(partition.pass));
    }
  }

  /** Call it before each turn. What is then given up for want of time is finished late. */
  void beforeGivingWay(List<Partition> all, Jobs jobs) {
    List<Partition> giving = new ArrayList<>(all);
    giving.removeIf(each -> !pacing.mayGiveWay() && !each.pass.isHeldUp());
    if (giving.isEmpty()) {
      return;
    }
    snapshotTogether(giving, jobs);
    for (Partition partition : giving) {
      long frontier = partition.pass.moment.frontier();
      prepareForDebt(partition);
      partition.debts.fear(partition.pass.nextSlice, frontier);
      if (partition.pass.isHeldUp()) {
        partition.debts.gaveUpSearch(frontier, /* due= */ true);
      }
    }
  }

  /** Large snapshots that were made one after the other would stop the checking for seconds. */
  private void snapshotTogether(List<Partition> partitions, Jobs jobs) {
    List<Partition> large = new ArrayList<>(0);
    long bytes = 0;
    for (Partition each : partitions) {
      long own = each.pass.rows.arena().bytesHeld();
      if (each.debts.needsSnapshot() && own >= LARGE_BYTES && room.fitsHeap(bytes + own)) {
        large.add(each);
        bytes += own;
      }
    }
    List<Pages> written = jobs.map(large, each -> passes.bytesOf(each.pass));
    for (int at = 0; at < large.size(); at++) {
      add(large.get(at), passes.snapshotOf(large.get(at).pass, written.get(at)));
    }
  }

  /** Returns a slice that names the late pass which will check these triggers again, or 0. */
  long noteUnchecked(Partition partition, Pass pass, List<Unchecked> triggers) {
    Debts debts = partition.debts;
    for (Unchecked trigger : triggers) {
      if (!pass.scope.isLate
          && (trigger.doubt() == Doubt.COSTLY || trigger.doubt() == Doubt.FLOOD)) {
        debts.gaveUpSearch(pass.moment.frontier(), pacing.mayGiveWay());
      }

      partition.latePassLeftSome |= pass.scope.isLate;
    }
    if (pass.scope.isLate || debts.isEmpty()) {
      return 0;
    }
    return Objects.requireNonNullElse(debts.start(), debts.snapshots().get(0)).slice;
  }

  /** Makes a late pass due for each node that was waited for, and has returned or ended. */
  @SuppressWarnings("ReferenceEquality") // It is only a shortcut.
  private void followRoster(Partition partition, long frontier) {
    if (partition.rosterFollowed != roster.all()) {
      partition.rosterFollowed = roster.all();
      if (partition.debts.endWaiting(node -> !hasStatus(node, NodeState.Status.SILENT), frontier)) {
        stop(partition);
      }
    }
  }

  /** A late pass has many slices at hand, and would otherwise ask all their questions at once. */
  boolean mayGoOn(Pass late, Pass first) {
    // Those that have been started wait for the rest, so that each slice is asked for once.
    return restoredBytes < LARGE_BYTES
        && late.nextSlice < Math.min(late.stopsAt, first.nextSlice)
        && late.waitingKeys() < WAITING_MAX;
  }

  void stop(Partition partition) {
    if (partition.latePass != null) {
      passes.close(partition.latePass);
      partition.latePass = null;
      partition.lateFrom = null;
      partition.debts.latePassStops();
    }
  }

  /** Call it before a late pass is collected. What that has had to forget, the first still has. */
  void stopIfOutOfRoom(Partition partition) {
    Pass late = partition.latePass;
    if (late != null && late.hasLackedRoom && !partition.lateNeedsHeap) {
      partition.lateNeedsHeap = true;
      stop(partition);
    }
  }

  /** Starts or ends the partition's late pass, if either is due. */
  void review(Partition partition, List<Partition> all, long present) {
    restoredBytes = isNewTurn && pacing.hasTimeToSpare() ? 0 : restoredBytes;
    isNewTurn = false;
    Debts debts = partition.debts;
    long frontier = partition.pass.moment.frontier();
    dropLostSnapshots(partition);
    followRoster(partition, frontier);
    debts.review(frontier, pacing.mayGiveWay());
    tellFirstPass(partition, present);
    Pass late = partition.latePass;
    if (late != null) {
      follow(partition, late, Objects.requireNonNull(partition.lateFrom));
    } else if (pacing.hasTimeToSpare()
        && restoredBytes < LARGE_BYTES
        && debts.isWorthALatePass(frontier)) {
      start(partition, Objects.requireNonNull(debts.start()), all);
    }
  }

  /** The first pass spares itself work on what a late pass is about to judge again. */
  private void tellFirstPass(Partition partition, long present) {
    Pass pass = partition.pass;
    Set<Integer> back = new HashSet<>(0);
    boolean anyIsSilent = false;
    long lackedUntil = 0;
    Debts debts = partition.debts;
    for (Debt debt :
        debts.owesAny() ? debts.owed().filter(Debt::isOfNode).toList() : List.<Debt>of()) {
      lackedUntil = Math.max(lackedUntil, debt.until());
      anyIsSilent |= debt.wasSilent() && hasStatus(debt.node, NodeState.Status.SILENT);
      if (debt.wasSilent() && hasStatus(debt.node, NodeState.Status.LIVE)) {
        back.add(debt.node);
      }
    }
    boolean hasJustReturned =
        config.timeIsReal
            && pass.moment.frontier() < lackedUntil + Timing.NODE_SILENT
            && !back.isEmpty()
            && !anyIsSilent;
    pass.scope.silenceIsCheckedLate = back::contains;
    pass.silenceEndedAt = hasJustReturned ? lackedUntil : 0;
    pass.isBehind = hasJustReturned && present - pass.judgedThrough() > CALM_MICROS;
  }

  private void start(Partition partition, Snapshot from, List<Partition> all) {
    Chunks memory = room.memoryToStart(partition, from, all);
    if (memory == null) {
      return;
    }
    Pass late = passes.restoreLate(partition, from, memory);
    restoredBytes += from.bytes.length();
    late.scope.isLate = true;
    late.rows.arena().takesOnlySpareMemory = true;
    late.stopsAt = partition.debts.stopsAt();
    partition.latePassLeftSome = false;
    partition.coverage.willReplaceFrom(Slices.firstMicro(from.slice));
    partition.latePass = late;
    partition.lateFrom = from;
    partition.debts.latePassBegins();
  }

  private void follow(Partition partition, Pass late, Snapshot from) {
    late.stopsAt = partition.debts.stopsAt();
    if (late.rows.arena().memory().isNearlyOut()) {
      stop(partition);
    } else if (late.nextSlice >= partition.pass.nextSlice
        && partition.pass.hasSwept()
        // A late pass with keys that still wait for old answers would hold the present up.
        && late.judgedThrough() >= partition.pass.judgedOrFlaggedThrough() - CALM_MICROS) {
      replace(partition, from, late);
    } else if (late.nextSlice >= late.stopsAt) {
      keepProgress(partition, from, late);
    }
  }

  /** A late pass that must wait becomes a snapshot, so that no takeover has its work done again. */
  private void keepProgress(Partition partition, Snapshot from, Pass late) {
    if (from.slice < late.nextSlice && late.waitingKeys() == 0 && !partition.latePassLeftSome) {
      Snapshot further = passes.snapshotOf(late);
      if (further != null) {
        partition.debts.latePassReached(from, further, config.partitionBytesMax);
        partition.lateFrom = further;
      }
    }
  }

  private boolean hasStatus(int node, NodeState.Status status) {
    NodeState state = roster.get(node);
    return state != null && state.status() == status;
  }

  /** The late pass's counts take the place of the first one's. */
  private void replace(Partition partition, Snapshot from, Pass late) {
    partition.statements.oweAll();
    late.scope.output.counts.takeEndedClausesFrom(partition.pass.scope.output.counts, plan);
    passes.close(partition.pass);
    late.scope.isLate = false;
    late.scope.takenOverAt =
        Math.max(partition.pass.scope.takenOverAt, partition.pass.moment.frontier());
    // A run of empty slices can take it past its stop.
    late.stopsAt = Long.MAX_VALUE;
    late.rows.arena().takesOnlySpareMemory = false;
    partition.lateNeedsHeap = false;
    partition.pass = late;
    partition.latePass = null;
    partition.lateFrom = null;
    partition.debts.latePassTookOver(from);
  }
}
