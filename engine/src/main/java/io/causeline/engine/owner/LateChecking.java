package io.causeline.engine.owner;

import io.causeline.engine.gap.Unchecked;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.NodesById;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.state.Chunks;
import io.causeline.report.NodeState;
import io.causeline.report.Outage;
import io.causeline.wire.Pages;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts, follows and ends the {@link Partition}s' late passes. */
final class LateChecking {
  /** The first pass must have had all its records, and have kept up, for this long. */
  private static final long CALM_MICROS = Timing.RETRY;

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

  /** One turn has time for only one large one. */
  private boolean mayAddReserve;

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
    mayAddReserve = true;
    all.forEach(this::dropLostCopies);
    room.tidy(all);
    all.forEach(partition -> room.leaveHeap(partition.pass));
    if (!cells.isEmpty()) {
      cells.dropBefore(
          all.stream().mapToLong(LateChecking::nextLateSlice).min().orElse(Long.MAX_VALUE));
    }
    room.boundKeys(all).forEach(this::stop);
  }

  private static long nextLateSlice(Partition partition) {
    Copy copy = partition.copy;
    if (copy == null || !copy.isDue()) {
      return Long.MAX_VALUE;
    }
    return partition.latePass == null ? copy.slice : partition.latePass.nextSlice;
  }

  /** As bits, the partitions whose late passes have yet to begin. */
  long followers(List<Partition> all) {
    long followers = 0;
    for (Partition each : all) {
      followers |= each.latePass == null && each.owesLateCheck() ? 1L << each.number : 0;
    }
    return followers;
  }

  private void dropLostCopies(Partition partition) {
    if (partition.parked != null && partition.parked.snapshot.isLost()) {
      partition.parked = null;
    }
    if (partition.copy != null && partition.copy.snapshot.isLost()) {
      stop(partition);
      partition.copy = null;
    }
  }

  /** Call it before a partition's pass takes a slice. */
  void beforeTaking(Partition partition, Delivery delivery, long present) {
    Outline outline = delivery.outline;
    long until = Slices.lastMicro(outline.extent().lastSlice());
    for (Announcement announcement : outline.announcements()) {
      if (announcement.kind() == Announcement.Kind.MISSING_PIECES && mayStillCome(announcement)) {
        noteHole(partition, announcement.node(), until);
      }
    }
    if (partition.owesLateCheck() && awaitsAll(partition, outline.extent().lacking())) {
      cells.keep(delivery);
    }
    long keptFrom = present - outline.retentionMicros();
    Copy copy = partition.copy;
    Pass late = partition.latePass;
    if (copy != null) {
      long next = late == null ? copy.slice : late.nextSlice;
      if (Slices.firstMicro(next) < keptFrom && !outlastsLog(copy, next)) {
        stop(partition);
        partition.copy = copy.successor(keptFrom);
      }
    }
    Copy parked = partition.parked;
    if (parked != null
        && Slices.firstMicro(parked.slice) < keptFrom
        && !outlastsLog(parked, parked.slice)) {
      partition.parked = parked.successor(keptFrom);
    }
    addReserves(partition, outline.retentionMicros());
    // The log must not drop the first slices before it has heard that they are needed.
    goBackBeforeRecovery(partition, keptFrom + Timing.PROMISE);
  }

  /** Nothing before this slice can be checked late any more, since the logs have dropped it. */
  void giveUpBefore(Partition partition, long slice) {
    Copy copy = partition.copy;
    Pass late = partition.latePass;
    if (copy != null && (late == null ? copy.slice : late.nextSlice) < slice) {
      stop(partition);
      partition.copy = copy.successor(Slices.firstMicro(slice));
    }
    if (partition.parked != null && partition.parked.slice < slice) {
      partition.parked = partition.parked.successor(Slices.firstMicro(slice));
    }
  }

  /** After a restore, each node of the backup hands in its spool, and then ends. */
  private void goBackBeforeRecovery(Partition partition, long notBefore) {
    long recovery = config.lostThrough;
    if (recovery == 0 || recovery < notBefore) {
      return;
    }
    long earliest = Math.max(notBefore, recovery - Outage.SALVAGED_MICROS);
    long from = Math.max(config.firstLogged.getAsLong(), Slices.of(earliest));
    List<Integer> ended =
        roster.all().stream()
            .filter(node -> node.joinedAt() < recovery && node.since() > earliest)
            .map(NodeState::id)
            .filter(node -> roster.endedAt(node) != Long.MAX_VALUE)
            .toList();
    if (from >= Slices.of(recovery) || ended.size() <= partition.nodesSalvaged) {
      return;
    }
    partition.nodesSalvaged = ended.size();
    Copy early = passes.copyBeforeRecovery(partition, from);
    if (early != null) {
      stop(partition);
      early.nodes.addAll(ended);
      early.lastLackAt = partition.pass.moment.frontier();
      partition.copy = early.absorb(partition.copy);
    }
  }

  /** The log keeps what a copy needs beyond its age, as far as it has room. */
  private boolean outlastsLog(Copy copy, long nextSlice) {
    // To read that time again without a node would state new gaps for time long passed.
    boolean isOfUse =
        copy.gaveWay
            ? copy.awaited.isEmpty()
            : copy.nodes.intStream().anyMatch(node -> mayTellMore(node, copy));
    return isOfUse
        && config.logKeeps.test(nextSlice)
        && (copy.isDue() || config.allLogsReach.test(nextSlice))
        && !roster.lacksNodesSince(Slices.firstMicro(nextSlice));
  }

  /** A node that is declared gone as of now, and has sent nothing, leaves its silence as it was. */
  private boolean mayTellMore(int node, Copy copy) {
    return !hasStatus(node, NodeState.Status.GONE)
        || roster.endedAt(node) < copy.lastLackAt - LONG_SILENCE_MICROS
        || config.heardThrough.applyAsLong(node) > Slices.firstMicro(copy.slice);
  }

  /** If a silence outgrows the log, these let at least half of the log's usual reach be checked. */
  private void addReserves(Partition partition, long retentionMicros) {
    if ((partition.copy == null && partition.parked == null) || partition.owesLateCheck()) {
      return;
    }
    long dueAfter = Slices.of(Math.max(Timing.PROMISE, retentionMicros / 2));
    for (Copy waiting : partition.copies()) {
      if (mayAddReserve
          && !waiting.awaited.isEmpty()
          && partition.pass.nextSlice - waiting.latestSlice() >= dueAfter
          && pacing.hasTimeToSpare()
          && room.isAmple()) {
        Copy fresh = passes.copyOf(partition.pass);
        mayAddReserve = fresh != null && fresh.snapshot.length() < LARGE_BYTES;
        if (fresh != null) {
          waiting.addReserve(fresh);
        }
      }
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
    if (awaits(partition.copy, node) || awaits(partition.parked, node)) {
      return;
    }

    Copy copy = partition.copy;
    if (copy == null || !copy.nodes.contains(node)) {
      copy = lack(partition, until);
    }
    NodeState state = roster.get(node);
    if (copy != null && state != null) {
      copy.lastLackAt = until;
      copy.lastHoleAt = until;
      copy.nodes.add(node);
      Copy.Hole known = copy.holes.get(node);
      long first = known == null ? partition.pass.nextSlice : known.firstSlice();
      copy.holes.put(node, new Copy.Hole(first, until));
      if (state.status() == NodeState.Status.SILENT) {
        copy.silent.add(node);
        if (until - state.since() > LONG_SILENCE_MICROS) {
          copy.awaited.add(node);
        }
      }
    }
  }

  private static boolean awaitsAll(Partition partition, IntList nodes) {
    return nodes
        .intStream()
        .allMatch(node -> awaits(partition.copy, node) || awaits(partition.parked, node));
  }

  private static boolean awaits(@Nullable Copy copy, int node) {
    return copy != null && copy.awaited.contains(node);
  }


  /** Call it before each turn. What is then given up for want of time is finished late. */
  void beforeGivingWay(List<Partition> all, Jobs jobs) {
    copyTogether(
        pacing.mayGiveWay() ? all : all.stream().filter(each -> each.pass.isHeldUp()).toList(),
        jobs);
    all.forEach(this::beforeGivingWay);
  }

  /** Large copies that were made one after the other would stop the checking for seconds. */
  private void copyTogether(List<Partition> partitions, Jobs jobs) {
    List<Partition> large = new ArrayList<>(0);
    long bytes = 0;
    for (Partition each : partitions) {
      long own = each.pass.rows.arena().bytesHeld();
      if (each.copy == null && own >= LARGE_BYTES && room.fitsHeap(bytes + own)) {
        large.add(each);
        bytes += own;
      }
    }
    List<Pages> written = jobs.map(large, each -> passes.bytesOf(each.pass));
    for (int at = 0; at < large.size(); at++) {
      large.get(at).copy = passes.copyOf(large.get(at).pass, written.get(at));
    }
  }

  private void beforeGivingWay(Partition partition) {
    Copy copy = partition.copy;
    long frontier = partition.pass.moment.frontier();
    if (partition.pass.isHeldUp()) {
      copy = lack(partition, frontier);
      if (copy != null) {
        copy.gaveWay = true;
      }
    } else if (pacing.mayGiveWay()
        && (copy == null || (!copy.isDue() && !copy.awaited.isEmpty()))) {
      lack(partition, frontier);
    }
  }

  /** Returns a slice that names the late pass which will check these triggers again, or 0. */
  long noteUnchecked(Partition partition, Pass pass, List<Unchecked> triggers) {
    Copy copy = pass.scope.isLate ? null : partition.copy;
    for (Unchecked trigger : triggers) {
      if (copy != null && (trigger.doubt() == Doubt.COSTLY || trigger.doubt() == Doubt.FLOOD)) {
        copy.gaveWay |= pacing.mayGiveWay();
        copy.lastLackAt = Math.max(copy.lastLackAt, pass.moment.frontier());
      }
      pass.scope.output.left.add(trigger.rule(), trigger.clock(), trigger.clock(), 1);
      partition.latePassLeftSome |= pass.scope.isLate;
    }
    if (copy == null) {
      return 0;
    }
    // An earlier owner may have had the same copy, and have called its own gaps checked.
    return copy.isDue() ? Math.max(copy.slice, Slices.of(partition.adoptedAt)) : copy.slice;
  }

  /** Returns null if there is no copy, and no room for one. */
  private @Nullable Copy lack(Partition partition, long until) {
    Copy copy = partition.copy;
    // From a copy that only waits, a late pass would have to go through all of that silence again.
    boolean wanted =
        copy == null
            || (!copy.isDue() && !copy.awaited.isEmpty() && copy.slice < partition.pass.nextSlice);
    Copy fresh = wanted ? passes.copyOf(partition.pass) : null;
    if (fresh != null) {
      if (copy != null) {
        partition.parked = partition.parked == null ? copy.moved() : partition.parked.absorb(copy);
      }
      copy = fresh;
      partition.copy = copy;
    }
    if (copy != null) {
      copy.lastLackAt = until;
    }
    return copy;
  }

  /** Makes a late pass due for each awaited node that has returned or ended. */
  @SuppressWarnings("ReferenceEquality") // It is only a shortcut.
  private void followAwaited(Partition partition) {
    if (partition.rosterFollowed == roster.all()) {
      return;
    }
    partition.rosterFollowed = roster.all();
    IntPredicate isOver = node -> !hasStatus(node, NodeState.Status.SILENT);
    Copy parked = partition.parked;
    if (parked != null && parked.awaited.intStream().anyMatch(isOver)) {
      partition.copy = parked.absorb(partition.copy).moved();
      partition.parked = null;
    }
    Copy copy = partition.copy;
    if (copy != null && copy.awaited.removeIf(isOver)) {
      stop(partition);
      copy.lastHoleAt = Math.max(copy.lastHoleAt, partition.pass.moment.frontier());
      copy.lastLackAt = Math.max(copy.lastLackAt, copy.lastHoleAt);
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
    }
  }

  /** Starts or ends the partition's late pass, if either is due. */
  void review(Partition partition, List<Partition> all, long present) {
    restoredBytes = isNewTurn && pacing.hasTimeToSpare() ? 0 : restoredBytes;
    isNewTurn = false;
    dropLostCopies(partition);
    followAwaited(partition);
    Copy copy = partition.copy;
    Pass late = partition.latePass;
    long frontier = partition.pass.moment.frontier();
    partition.pass.scope.silenceIsCheckedLate =
        node ->
            copy != null && copy.silent.contains(node) && hasStatus(node, NodeState.Status.LIVE);
    boolean returned = copy != null && hasJustReturned(copy, frontier);
    partition.pass.silenceEndedAt = copy != null && returned ? copy.lastHoleAt : 0;
    partition.pass.isBehind = returned && present - partition.pass.judgedThrough() > CALM_MICROS;
    if (copy == null) {
      return;
    }
    long stopsAt = closeHoles(copy, frontier);
    if (late != null && late.rows.arena().memory().isNearlyOut()) {
      stop(partition);
      return;
    } else if (late != null) {
      late.stopsAt = stopsAt;
      // A late pass with keys that still wait for old answers would hold the present up.
      if (late.nextSlice >= partition.pass.nextSlice
          && partition.pass.hasSwept()
          && late.judgedThrough() >= partition.pass.judgedOrFlaggedThrough() - CALM_MICROS) {
        replace(partition, copy, late);
      } else if (late.nextSlice >= stopsAt) {
        keepProgress(partition, copy, late);
      }
    } else if (!copy.isDue()) {
      if (copy.awaited.isEmpty()
          && !pacing.mayGiveWay()
          && frontier > copy.lastLackAt + Timing.PROMISE) {
        // No clause has given way after all.
        partition.copy = null;
      }
    } else if ((copy.aHoleHasClosed || frontier - copy.lastLackAt >= CALM_MICROS)
        && copy.slice < stopsAt
        && pacing.hasTimeToSpare()
        && restoredBytes < LARGE_BYTES) {
      Chunks memory = room.memoryToStart(partition, copy, all);
      if (memory != null) {
        start(partition, copy, memory).stopsAt = stopsAt;
      }
    }
  }

  private Pass start(Partition partition, Copy copy, Chunks memory) {
    Pass late = passes.restoreLate(partition, copy, memory);
    restoredBytes += copy.snapshot.length();
    late.scope.isLate = true;
    late.rows.arena().takesOnlySpareMemory = true;
    copy.aHoleHasClosed = false;
    partition.latePassLeftSome = false;
    partition.latePass = late;
    return late;
  }

  /** Returns the first slice whose missing records may still be on their way. */
  private static long closeHoles(Copy copy, long frontier) {
    copy.aHoleHasClosed |=
        copy.holes.values().removeIf(hole -> frontier - hole.until() >= CALM_MICROS);
    return copy.holes.values().stream()
        .mapToLong(Copy.Hole::firstSlice)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** A late pass that must wait becomes the copy, so that no takeover has its work done again. */
  private void keepProgress(Partition partition, Copy copy, Pass late) {
    if (copy.slice < late.nextSlice
        && copy.awaited.isEmpty()
        // Nobody has noted the holes in time that was put aside, so it may have gone through one.
        && !late.scope.coverage.lacksRecords(
            Slices.firstMicro(copy.slice),
            Slices.firstMicro(late.nextSlice) - 1,
            loss -> copy.holes.containsKey(loss.node()))
        && late.waitingKeys() == 0
        && !partition.latePassLeftSome) {
      Copy further = passes.copyOf(late);
      partition.copy = further == null ? copy : further.absorb(copy);
    }
  }

  private boolean hasJustReturned(Copy copy, long frontier) {
    return config.timeIsReal
        && frontier < copy.lastHoleAt + Timing.NODE_SILENT
        && copy.silent.intStream().anyMatch(node -> hasStatus(node, NodeState.Status.LIVE))
        && copy.silent
            .intStream()
            .noneMatch(
                node -> hasStatus(node, NodeState.Status.SILENT) && !copy.awaited.contains(node));
  }

  private boolean hasStatus(int node, NodeState.Status status) {
    NodeState state = roster.get(node);
    return state != null && state.status() == status;
  }

  /** The late pass's counts take the place of the first one's. */
  private void replace(Partition partition, Copy copy, Pass late) {
    partition.statements.oweAll();
    late.scope.output.counts.takeEndedClausesFrom(partition.pass.scope.output.counts, plan);
    passes.close(partition.pass);
    late.scope.isLate = false;
    // A run of empty slices can take it past its stop.
    late.stopsAt = Long.MAX_VALUE;
    late.rows.arena().takesOnlySpareMemory = false;
    partition.pass = late;
    partition.latePass = null;
    partition.checkedGaps.add(copy.gaps.closed(), partition.covered);
    partition.copies().forEach(each -> each.dropReservesAfter(copy.slice));
    copy.gaveWay = false;
    copy.nodes.retainAll(copy.awaited);
    copy.silent.retainAll(copy.awaited);
    partition.copy = copy.awaited.isEmpty() ? null : copy;
  }
}
