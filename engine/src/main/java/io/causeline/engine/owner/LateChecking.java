package io.causeline.engine.owner;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.Counts;
import io.causeline.engine.order.Roster;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Remark;
import io.causeline.engine.state.Chunks;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts, follows and ends the {@link Partition}s' late passes. */
final class LateChecking {
  /** The first pass must have had all its records, and have kept up, for this long. */
  private static final long CALM_MICROS = Timing.RETRY;

  /** The others' records are checked late without a node that has been silent for this long. */
  private static final long LONG_SILENCE_MICROS = Timing.NODE_SILENT + Timing.PROMISE;

  private static final int WAITING_MAX = 50;

  private final EngineConfig config;
  private final Plan plan;
  private final Roster roster;
  private final Passes passes;
  private final LateRoom room;

  LateChecking(EngineConfig config, Plan plan, Roster roster, Passes passes, LateRoom room) {
    this.config = config;
    this.plan = plan;
    this.roster = roster;
    this.passes = passes;
    this.room = room;
  }

  /** Call it before each turn. */
  void keepWithinRoom(List<Partition> all) {
    all.forEach(this::dropLostCopies);
    room.tidy(all);
    room.boundKeys(all).forEach(this::stop);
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
  void beforeTaking(Partition partition, Outline outline) {
    long until = Slices.lastMicro(outline.extent().lastSlice());
    for (Remark remark : outline.remarks()) {
      if (remark.kind() == Remark.Kind.MISSING_PIECES && mayStillCome(remark)) {
        noteHole(partition, remark.node(), until);
      }
    }
    long keptFrom = partition.pass.moment.frontier() - outline.retentionMicros();
    Copy copy = partition.copy;
    Pass late = partition.latePass;
    if (copy != null && Slices.firstMicro(late == null ? copy.slice : late.nextSlice) < keptFrom) {
      stop(partition);
      partition.copy = null;
    }
    if (partition.parked != null && Slices.firstMicro(partition.parked.slice) < keptFrom) {
      partition.parked = null;
    }
  }

  /**
   * Since the slice was sealed, a node may have sent its backlog and exited, or another agent may
   * have sent its spool. Only a killed node's last moment is sure not to come.
   */
  private boolean mayStillCome(Remark hole) {
    NodeState node = roster.get(hole.node());
    return node != null
        && (node.status() != NodeState.Status.GONE || hole.to() < node.since() - CALM_MICROS);
  }

  private void noteHole(Partition partition, int node, long until) {
    if (awaits(partition.copy, node) || awaits(partition.parked, node)) {
      return;
    }
    // A late pass would go without these pieces too, so it starts again once they have come.
    stop(partition);
    Copy copy = partition.copy;
    if (copy == null || !copy.nodes.contains(node)) {
      copy = lack(partition, until);
    }
    NodeState state = roster.get(node);
    if (copy != null && state != null) {
      copy.lastLackAt = until;
      copy.nodes.add(node);
      if (state.status() == NodeState.Status.SILENT) {
        copy.silent.add(node);
        if (until - state.since() > LONG_SILENCE_MICROS) {
          copy.awaited.add(node);
        }
      }
    }
  }

  private static boolean awaits(@Nullable Copy copy, int node) {
    return copy != null && copy.awaited.contains(node);
  }

  void beforeSkipping(Partition partition, long toSlice) {
    Copy copy = lack(partition, Slices.firstMicro(toSlice));
    if (copy != null) {
      copy.skipped = true;
    }
  }

  /** Returns null if there is no copy, and no room for one. */
  private @Nullable Copy lack(Partition partition, long until) {
    Copy copy = partition.copy;
    // From a copy that only waits, a late pass would have to go through all of that silence again.
    boolean wanted = copy == null || (!copy.isDue() && copy.slice < partition.pass.nextSlice);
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
      copy.lastLackAt = Math.max(copy.lastLackAt, partition.pass.moment.frontier());
    }
  }

  /** Late passes ask the same monitors as the present does, so they pause while any is behind. */
  boolean hasTimeToSpare(List<Partition> all, Situation situation, long stored) {
    long present = situation.rosterTime();
    return !config.skipsWhenLate
        || all.stream().noneMatch(each -> each.latePass != null)
        || (all.stream().allMatch(each -> present - each.pass.judgedThrough() < 2 * CALM_MICROS)
            && present - stored < Timing.AGENT_RESENDS + Timing.RETRY);
  }

  /** A late pass has many slices at hand, and would otherwise ask all their questions at once. */
  boolean mayGoOn(Pass late, Pass first) {
    return late.nextSlice < first.nextSlice && late.waitingKeys() < WAITING_MAX;
  }

  void stop(Partition partition) {
    if (partition.latePass != null) {
      passes.close(partition.latePass);
      partition.latePass = null;
    }
  }

  /** Starts or ends the partition's late pass, if either is due. Its end adds to the gaps. */
  void review(Partition partition, List<Partition> all, long present, List<Gap> checked) {
    dropLostCopies(partition);
    followAwaited(partition);
    Copy copy = partition.copy;
    Pass late = partition.latePass;
    long frontier = partition.pass.moment.frontier();
    partition.pass.scope.skipsAreCheckedLate = copy != null && copy.skipped;
    partition.pass.scope.silenceIsCheckedLate =
        node ->
            copy != null && copy.silent.contains(node) && hasStatus(node, NodeState.Status.LIVE);
    boolean returned = copy != null && hasJustReturned(copy, frontier);
    partition.pass.silenceEndedAt = copy != null && returned ? copy.lastLackAt : 0;
    partition.pass.isBehind = returned && present - partition.pass.judgedThrough() > CALM_MICROS;
    Chunks memory = partition.pass.rows.arena().memory();
    if (copy == null) {
      return;
    } else if (late != null && memory.isNearlyOut()) {
      stop(partition);
      return;
    } else if (late != null) {
      // A late pass with keys that still wait for old answers would hold the present up.
      if (late.nextSlice >= partition.pass.nextSlice
          && partition.pass.hasSwept()
          && late.judgedThrough() >= partition.pass.judgedThrough() - CALM_MICROS) {
        long unchecked = unchecked(late) - copy.uncheckedBefore;
        IntSet awaited = new IntOpenHashSet();
        partition.copies().forEach(each -> awaited.addAll(each.awaited));
        checked.addAll(
            copy.gaps.checked(
                partition.number, plan.edition(), late.scope.coverage, awaited, unchecked));
        replace(partition, copy, late);
      }
      return;
    } else if (!copy.isDue()
        || !isCalm(frontier - copy.lastLackAt, present - frontier)
        || !room.mayStart(partition, copy, all)) {
      return;
    }
    partition.latePass = passes.restoreLate(partition, copy);
    partition.latePass.scope.isLate = true;
    partition.latePass.rows.arena().givesWay = true;
    copy.uncheckedBefore = unchecked(partition.latePass);
  }

  private static long unchecked(Pass pass) {
    return pass.scope.output.counts.sum(Counts.Kind.UNCHECKED);
  }

  /** A node whose batches always trail a little must not put the check off until it is too late. */
  private boolean isCalm(long sinceLack, long lag) {
    boolean mayGoOn = !config.skipsWhenLate || lag < 2 * CALM_MICROS;
    return lag <= CALM_MICROS ? sinceLack >= CALM_MICROS : mayGoOn && sinceLack >= Timing.PROMISE;
  }

  private boolean hasJustReturned(Copy copy, long frontier) {
    return config.skipsWhenLate
        && frontier < copy.lastLackAt + Timing.NODE_SILENT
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
    passes.close(partition.pass);
    late.scope.isLate = false;
    late.rows.arena().givesWay = false;
    partition.pass = late;
    partition.latePass = null;
    copy.skipped = false;
    copy.nodes.retainAll(copy.awaited);
    copy.silent.retainAll(copy.awaited);
    partition.copy = copy.awaited.isEmpty() ? null : copy;
  }
}
