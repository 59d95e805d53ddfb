package io.causeline.engine.owner;

import io.causeline.engine.gap.Unjudged;
import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.Scope;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.order.Roster;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Remark;
import io.causeline.report.NodeState;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells one pass's coverage what each slice lacks. */
final class LossNotes {
  private final Scope scope;
  private final Roster roster;

  /** The nodes that were silent in the last slice. */
  private final IntSet silent = new IntOpenHashSet(0);

  private boolean hadHole;
  private @Nullable String skipReason;

  LossNotes(Scope scope, Roster roster) {
    this.scope = scope;
    this.roster = roster;
  }

  void take(Delivery delivery) {
    noteLosses(delivery.outline);
    noteFalls(delivery);
  }

  void skip(long from, long to, String reason) {
    scope.coverage.skip(from, to);
    scope.output.unjudged.add(new Unjudged(from, to, List.of(), reason));
    skipReason = reason;
  }

  /** Whether no slice has been taken since the last skip. */
  boolean hasJustSkipped() {
    return skipReason != null;
  }

  /** Whether some piece of the last slice was not read. */
  boolean lacksLastSlice() {
    return hadHole || skipReason != null || !silent.isEmpty();
  }

  void restore(boolean lackedLastSlice) {
    hadHole = lackedLastSlice;
  }

  /** A loss may hide the stop or the start at which a clock fell. */
  private void noteFalls(Delivery delivery) {
    Extent extent = delivery.outline.extent();
    long from = Slices.firstMicro(extent.slice()) - 2 * Timing.CLOCK_ERROR_MAX;
    long end = Math.max(Slices.lastMicro(extent.lastSlice()), extent.latest());
    Coverage coverage = scope.coverage;
    if (!extent.whole()
        || coverage.clocks.mayDifferByMore(delivery.noFallWithin, Slices.firstMicro(extent.slice()))
        || coverage.lacksLinks(from, end)) {
      coverage.clocks.noteFall(Math.max(end, extent.latestEarlier()));
    }
  }

  private void noteLosses(Outline outline) {
    Coverage coverage = scope.coverage;
    long start = Slices.firstMicro(outline.extent().slice());
    coverage.clocks.add(
        Math.max(Slices.lastMicro(outline.extent().lastSlice()), outline.extent().latest()),
        outline.clockError());
    // A piece that was not read may have held records that are later than its slice.
    long latestEarlier = outline.extent().latestEarlier();
    if (latestEarlier >= start && (hadHole || skipReason != null || anyIsBack(outline, start))) {
      coverage.forget(start, latestEarlier);
      coverage.add(Remark.of(Remark.Kind.LOST_STEPS, 0, start, latestEarlier, ""));
      String reason =
          skipReason != null ? skipReason : "records of a node are missing: they did not arrive";
      scope.output.unjudged.add(new Unjudged(start, latestEarlier, List.of(), reason));
    }
    skipReason = null;
    hadHole = false;
    silent.clear();
    for (Remark remark : outline.remarks()) {
      coverage.add(remark);
      if (remark.kind() == Remark.Kind.MISSING_PIECES && isSilence(remark)) {
        silent.add(remark.node());
      } else if (remark.kind() == Remark.Kind.MISSING_PIECES) {
        hadHole = true;
      }
    }
  }

  /** Whether a node's silence ends here. Its gap may not reach as far as its unread pieces do. */
  private boolean anyIsBack(Outline outline, long start) {
    return !silent.isEmpty()
        && silent
            .intStream()
            .anyMatch(
                node ->
                    roster.endedAt(node) >= start
                        && outline.remarks().stream()
                            .noneMatch(
                                remark ->
                                    remark.kind() == Remark.Kind.MISSING_PIECES
                                        && remark.node() == node
                                        && remark.from() <= start));
  }

  /** A node that is silent or gone has a gap until it is back, or for all the rest of its life. */
  private boolean isSilence(Remark hole) {
    NodeState node = roster.get(hole.node());
    return node != null
        && (node.status() == NodeState.Status.SILENT
            ? node.since() < hole.from()
            : hole.to() >= roster.endedAt(node.id()));
  }
}
