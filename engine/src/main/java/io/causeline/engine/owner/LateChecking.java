package io.causeline.engine.owner;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.Counts;
import io.causeline.engine.order.Roster;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Remark;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.wire.Slices;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts, follows and ends the {@link Partition}s' late passes. */
final class LateChecking {
  /** The first pass must have had all its records, and have kept up, for this long. */
  private static final long CALM_MICROS = Timing.RETRY;

  private static final int WAITING_MAX = 50;

  private final EngineConfig config;
  private final Roster roster;
  private final Passes passes;

  LateChecking(EngineConfig config, Roster roster, Passes passes) {
    this.config = config;
    this.roster = roster;
    this.passes = passes;
  }

  /** Call it before a partition's pass takes a slice. */
  void beforeTaking(Partition partition, Outline outline, List<Partition> all) {
    for (Remark remark : outline.remarks()) {
      // A node may have sent its backlog and exited since the slice was sealed.
      if (remark.kind() == Remark.Kind.MISSING_PIECES && !isGone(remark.node())) {
        // A late pass would go without these pieces too, so it starts again once they have come.
        stop(partition);
        Copy copy = lack(partition, Slices.lastMicro(outline.extent().lastSlice()), all);
        if (copy != null) {
          copy.nodes.add(remark.node());
          if (hasStatus(remark.node(), NodeState.Status.SILENT)) {
            copy.silent.add(remark.node());
          }
        }
      }
    }
    Copy copy = partition.copy;
    Pass late = partition.latePass;
    if (copy != null
        && Slices.firstMicro(late == null ? copy.slice : late.nextSlice)
            < partition.pass.moment.frontier() - outline.retentionMicros()) {
      stop(partition);
      partition.copy = null;
    }
  }

  void beforeSkipping(Partition partition, long toSlice, List<Partition> all) {
    Copy copy = lack(partition, Slices.firstMicro(toSlice), all);
    if (copy != null) {
      copy.skipped = true;
    }
  }

  /** Returns null if there is no room for a copy. */
  private @Nullable Copy lack(Partition partition, long until, List<Partition> all) {
    if (partition.copy == null) {
      long taken =
          all.stream()
              .mapToLong(other -> other.copy == null ? 0 : other.copy.snapshot.length)
              .sum();
      if (taken + partition.pass.rows.arena().bytesHeld() > config.sliceBytes / 2) {
        return null;
      }
      partition.copy = new Copy(passes.copyOf(partition.pass), partition.pass.nextSlice);
    }
    partition.copy.lastLackAt = until;
    return partition.copy;
  }

  /** Late passes ask the same monitors as the present does, so they pause while any is behind. */
  boolean hasTimeToSpare(List<Partition> all, Situation situation) {
    long present = situation.rosterTime();
    return !config.skipsWhenLate
        || all.stream().noneMatch(each -> each.latePass != null)
        || (all.stream().allMatch(each -> present - each.pass.judgedThrough() < 2 * CALM_MICROS)
            && present - Collections.min(situation.checkedThrough())
                < Timing.AGENT_RESENDS + Timing.RETRY);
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
  void review(Partition partition, long present, List<Gap> checked) {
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
    if (copy == null) {
      return;
    } else if (late != null) {
      // A late pass with keys that still wait for old answers would hold the present up.
      if (late.nextSlice >= partition.pass.nextSlice
          && late.judgedThrough() >= partition.pass.judgedThrough() - CALM_MICROS) {
        long unchecked = unchecked(late) - copy.uncheckedBefore;
        checked.addAll(copy.gaps.checked(partition.number, late.scope.coverage, unchecked));
        replace(partition, late);
      }
      return;
    } else if (!isCalm(frontier - copy.lastLackAt, present - frontier)) {
      return;
    } else if (!copy.skipped && copy.nodes.intStream().allMatch(this::isGone)) {
      partition.copy = null;
      return;
    }
    partition.latePass = passes.restoreLate(partition, copy);
    partition.latePass.scope.isLate = true;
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
        && copy.silent.intStream().noneMatch(node -> hasStatus(node, NodeState.Status.SILENT));
  }

  private boolean hasStatus(int node, NodeState.Status status) {
    NodeState state = roster.get(node);
    return state != null && state.status() == status;
  }

  private boolean isGone(int node) {
    NodeState state = roster.get(node);
    return state == null || state.status() == NodeState.Status.GONE;
  }

  /** The late pass's counts take the place of the first one's. */
  private void replace(Partition partition, Pass late) {
    partition.statements.oweAll();
    passes.close(partition.pass);
    late.scope.isLate = false;
    partition.pass = late;
    partition.latePass = null;
    partition.copy = null;
  }
}
