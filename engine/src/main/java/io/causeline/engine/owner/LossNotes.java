package io.causeline.engine.owner;

import io.causeline.engine.gap.Unjudged;
import io.causeline.engine.host.Moment;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.judge.partition.JudgedPartition;
import io.causeline.engine.loss.ClockErrors;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Fate;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Silences;
import io.causeline.report.NodeState;
import io.causeline.wire.LossCause;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;

/** Tells one pass's coverage what each slice lacks. */
final class LossNotes {
  private static final long TIDY_TIES_EVERY = 60_000_000;
  private static final LossCause OVERHANG_MISSING =
      LossCause.of(
          LossCause.Kind.DID_NOT_ARRIVE, "records of a node are missing: they did not arrive");

  private final JudgedPartition scope;
  private final NodesById roster;

  /** Nothing is known of the slice before the next. */
  private boolean beginsBlind;

  private long tiesTidiedAt;
  private boolean hasJustSkipped;

  LossNotes(JudgedPartition scope, NodesById roster) {
    this.scope = scope;
    this.roster = roster;
  }

  void take(Delivery delivery) {
    scope.coverage.noteServices(roster::serviceOf);
    noteLosses(delivery.outline);
    noteFalls(delivery);
    Coverage coverage = scope.coverage;
    coverage.noteOutages(roster.outages(), roster.doubtsUnheardRaces());
    coverage.noteUnmonitoredWrites(delivery.unmonitored);
    coverage.fates().add(delivery.outline.fates());
  }

  /** An outcome that may lie in a loss can also still be to come, so it is awaited for a while. */
  boolean getsNoOutcome(Fate open, Moment moment) {
    int node = Stamp.node(open.record());
    return hasEnded(node, moment.frontier())
        || (open.clock() <= moment.horizon()
            && (scope.coverage.hasLost(node, open.clock(), moment.horizon())
                || scope.coverage.wasSkipped(open.clock(), moment.horizon())));
  }

  void skip(long from, long to) {
    scope.coverage.skip(from, to);
    scope.output.unjudged.add(new Unjudged(from, to, List.of(), LossCause.SKIPPED));
    hasJustSkipped = true;
  }

  /** Whether no slice has been taken since the last skip. */
  boolean hasJustSkipped() {
    return hasJustSkipped;
  }

  /** Whether the last slice was not read at all. */
  boolean lacksLastSlice() {
    return beginsBlind || hasJustSkipped;
  }

  void restore(boolean lackedLastSlice) {
    beginsBlind = lackedLastSlice;
  }

  /** The falls that a loss may hide are left to {@link Coverage#fallSince}. */
  private void noteFalls(Delivery delivery) {
    Extent extent = delivery.outline.extent();
    long earliest = Slices.firstMicro(extent.slice()) - delivery.outline.clockErrors().worst();
    ClockErrors clocks = scope.coverage.clocks;
    if (clocks.exceeds(delivery.noFallWithin, earliest) || exitMayHideStop(delivery.outline)) {
      long end = Math.max(Slices.lastMicro(extent.lastSlice()), extent.latest());
      clocks.noteFall(Math.max(end, extent.latestEarlier()));
    }
  }

  /** An entity whose start went unrecorded may end with its node, and then has no stop either. */
  private boolean exitMayHideStop(Outline outline) {
    Coverage coverage = scope.coverage;
    for (Announcement exit : outline.announcements()) {
      if (exit.kind() == Announcement.Kind.ENTITIES_STOPPED) {
        NodeState node = roster.get(exit.node());
        long joined = node == null ? 0 : node.joinedAt();
        if (coverage.mayHideStart(exit.node(), joined, exit.to())
            || coverage.hasLost(exit.node(), joined, exit.to())
            || coverage.lacksState(joined, exit.to())) {
          return true;
        }
      }
    }
    return false;
  }

  private void noteLosses(Outline outline) {
    Coverage coverage = scope.coverage;
    long start = Slices.firstMicro(outline.extent().slice());
    coverage.nodeClocks.add(
        Math.max(Slices.lastMicro(outline.extent().lastSlice()), outline.extent().latest()),
        outline.clockErrors());
    Silences silences = outline.silences();
    boolean areStillSilent = roster.areSilent(silences.nodes());
    List<Announcement> announcements = outline.announcements();
    boolean goOn = areStillSilent && !hasJustSkipped && silences.nodes().equals(coverage.silent());
    if (!goOn) {
      coverage.endSilences();
      announcements = new ArrayList<>(silences.holes(outline.extent()));
      announcements.addAll(outline.announcements());
    }
    // A piece that was not read may have held records that are later than its slice.
    long latestEarlier = outline.extent().latestEarlier();
    if (latestEarlier >= start) {
      noteOverhang(announcements, start, latestEarlier);
    }
    hasJustSkipped = false;
    beginsBlind = false;
    coverage.lacking().clear();
    for (Announcement announcement : announcements) {
      coverage.add(announcement);
      if (announcement.kind() == Announcement.Kind.MISSING_PIECES) {
        coverage.lacking().add(announcement.node());
      }
    }
    coverage.prolongSilences(start, Slices.lastMicro(outline.extent().lastSlice()));
    coverage.followRemovals(
        start, announcements, silences.removed(), this::isLive, node -> hasEnded(node, start));
    if (!goOn && areStillSilent) {
      coverage.beginSilences(silences.nodes());
    }
    if (start - tiesTidiedAt > TIDY_TIES_EVERY) {
      tiesTidiedAt = start;
      coverage.dropTies(node -> roster.get(node) == null && hasEnded(node, start));
    }
  }

  private boolean isLive(int id) {
    NodeState node = roster.get(id);
    return node != null && node.status() == NodeState.Status.LIVE;
  }

  /** A node with a higher id than the roster knows has only just joined. */
  private boolean hasEnded(int node, long by) {
    return roster.get(node) != null
        ? roster.endedAt(node) < by
        : roster.all().stream().anyMatch(other -> other.id() > node);
  }

  private void noteOverhang(List<Announcement> announcements, long start, long end) {
    LossCause cause = hasJustSkipped ? LossCause.SKIPPED : OVERHANG_MISSING;
    boolean lost = beginsBlind || hasJustSkipped;
    if (lost) {
      scope.coverage.forget(start, end);
      scope.coverage.add(Announcement.of(Announcement.Kind.LOST_STEPS, 0, start, end, cause));
    }
    Loss culprit = null;
    for (int node : scope.coverage.lacking()) {
      if (isBack(node, announcements, start)) {
        var unread = Announcement.of(Announcement.Kind.LOST_EVENTS, node, start, end, cause);
        scope.coverage.add(unread);
        culprit = Loss.of(unread).get(0);
      }
    }
    if (lost || culprit != null) {
      scope.output.unjudged.add(new Unjudged(start, end, List.of(), cause, lost ? null : culprit));
    }
  }

  /** Whether a node's hole ends here. Its gap may not reach as far as its unread pieces do. */
  private boolean isBack(int node, List<Announcement> announcements, long start) {
    return roster.endedAt(node) >= start
        && announcements.stream()
            .noneMatch(
                announcement ->
                    announcement.kind() == Announcement.Kind.MISSING_PIECES
                        && announcement.node() == node
                        && announcement.from() <= start);
  }
}
