package io.causeline.engine.loss;

import io.causeline.engine.log.NodeLog;
import io.causeline.engine.log.StepLog;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Moves time on as the nodes' watermarks allow, and stops waiting for those that fall silent. */
public final class Fleet {
  /** How far a node may lag before verdicts that do not need it go ahead. */
  private static final long GRACE = 500_000;

  /** The ledger calls a node silent sooner. This is for what only this monitor lacks. */
  private static final long PATIENCE = 6_500_000;

  private static final long PATIENCE_WITH_THE_DEPARTED = 2_000_000;

  private final StepLog log;
  private final Coverage coverage;
  private final FleetGaps gaps;
  private final Map<Integer, Silence> silences = new HashMap<>();

  /** By node, the start of the silence that the ledger has, whose gap is open. */
  private final Map<Integer, Long> announced = new HashMap<>();

  private List<NodeState> roster = List.of();

  /** The roster without the nodes that are over and done with. */
  private List<NodeState> present = new ArrayList<>();

  private long rosterTime;

  /** Every node that is still waited for has been read up to this time. */
  private long readThrough;

  /** {@code announced} is the ledger's start of this silence, or 0 if the ledger has not said. */
  private record Silence(long from, long announced) {}

  public Fleet(StepLog log, Coverage coverage, FleetGaps gaps) {
    this.log = log;
    this.coverage = coverage;
    this.gaps = gaps;
  }

  @SuppressWarnings("ReferenceEquality") // Only a shortcut.
  public void roster(List<NodeState> nodes, long time) {
    rosterTime = Math.max(rosterTime, time);
    if (nodes != roster) {
      roster = nodes;
      present = new ArrayList<>(nodes);
      for (NodeState state : nodes) {
        NodeLog node = log.node(state.id());
        node.name = state.name();
        node.joinedAt = state.joinedAt();
        node.watermark = Math.max(node.watermark, state.joinedAt() - 1);
        if (state.status() == Status.GONE || state.status() == Status.EXITED) {
          node.endedAt = Math.min(node.endedAt, state.since());
        }
      }
    }
  }

  /** Gives up on the past of the nodes whose stream this engine has never read. */
  public void skipUnreadThrough(long checkedThrough) {
    for (NodeState state : roster) {
      NodeLog node = log.node(state.id());
      long through =
          state.status() == Status.LIVE ? checkedThrough : Math.min(checkedThrough, state.since());
      if (!node.everRead() && through > node.watermark) {
        node.watermark = through;
        node.skippedAhead = true;
        log.startsAfter(through);
      }
    }
  }

  public void advance() {
    present.forEach(this::followLedger);
    present.removeIf(this::isOver);
    long newest = 0;
    boolean anyLive = false;
    for (NodeState state : present) {
      anyLive |= state.status() == Status.LIVE;
      newest = Math.max(newest, log.node(state.id()).watermark);
    }
    long frontier = Math.max(coverage.frontier, Math.min(rosterTime, newest) - GRACE);
    long complete = rosterTime;
    List<NodeState> behind = new ArrayList<>();
    for (NodeState state : present) {
      NodeLog node = log.node(state.id());
      if (isAwaited(state, node, frontier, anyLive)) {
        complete = Math.min(complete, node.watermark);
      } else {
        behind.add(state);
      }
    }
    if (behind.stream().anyMatch(state -> state.status() != Status.GONE)) {
      // Leaves room for a node that returns to catch up.
      complete = complete == rosterTime ? rosterTime - GRACE : complete;
    }
    readThrough = Math.max(readThrough, complete);
    coverage.complete =
        Math.max(coverage.complete, readThrough - coverage.clocks.skewSince(coverage.complete));
    coverage.frontier = Math.max(frontier, coverage.complete);
    if (!behind.isEmpty() || !silences.isEmpty()) {
      noteSilences(behind);
    }
  }

  /**
   * Opens and closes a silence's gap as the ledger says. A monitor that has the node's records back
   * must not close it sooner: another may still lack them, and be leaning on the open gap.
   */
  private void followLedger(NodeState state) {
    NodeLog node = log.node(state.id());
    boolean silent = state.status() == Status.SILENT;
    Long since = announced.get(node.id);
    if (since != null && !(silent && since == state.since())) {
      announced.remove(node.id);
      // This copy has vouched up to its frontier on the strength of the open gap.
      boolean gone = state.status() == Status.GONE;
      long end = gone ? state.since() : Math.max(state.since(), coverage.frontier);
      gaps.silence(node, since + 1, since, end);
      if (!gone) {
        endSilence(node, end);
      }
    }
    if (silent && announced.putIfAbsent(node.id, state.since()) == null) {
      gaps.silence(node, state.since() + 1, state.since(), Long.MAX_VALUE);
    }
  }

  private boolean isAwaited(NodeState state, NodeLog node, long frontier, boolean anyLive) {
    if (node.watermark < readThrough || frontier - node.watermark > PATIENCE) {
      return false;
    }
    // What a departed node did send may still be on its way here from another monitor.
    long lag = (anyLive ? frontier : rosterTime) - node.watermark;
    boolean othersHaveMore = Math.max(node.watermark, node.joinedAt) < state.since();
    return switch (state.status()) {
      case LIVE -> true;
      case EXITED -> lag < PATIENCE;
      case SILENT -> lag < (othersHaveMore ? PATIENCE : PATIENCE_WITH_THE_DEPARTED);
      case GONE -> lag < PATIENCE_WITH_THE_DEPARTED;
    };
  }

  private boolean isOver(NodeState state) {
    NodeLog node = log.node(state.id());
    boolean over = node.exited || node.watermark >= node.endedAt;
    if (over) {
      endSilence(node, node.watermark);
    }
    return over;
  }

  private void noteSilences(List<NodeState> behind) {
    coverage.silences = new Intervals();
    for (NodeState state : present) {
      if (!behind.contains(state)) {
        endSilence(log.node(state.id()), coverage.frontier);
      }
    }
    for (NodeState state : behind) {
      NodeLog node = log.node(state.id());
      // A node that is gone stays so, and its last silence can share the id that the ledger gave
      // it.
      long announced =
          switch (state.status()) {
            case SILENT -> state.since();
            case GONE -> node.watermark;
            case LIVE, EXITED -> 0;
          };
      Silence silence = silences.get(node.id);
      if (silence == null) {
        coverage.noteNewLoss(node.watermark + 1);
        silence = new Silence(node.watermark + 1, announced);
        silences.put(node.id, silence);
      }
      coverage.addWidened(coverage.silences, node.watermark + 1, node.endedAt);
      // Only a silence that the ledger knows is left open: any monitor can then close it.
      boolean endKnown = node.endedAt != Long.MAX_VALUE || silence.announced() != 0;
      gaps.silence(
          node,
          silence.from(),
          silence.announced(),
          endKnown ? node.endedAt : FleetGaps.roundUp(coverage.frontier));
    }
  }

  private void endSilence(NodeLog node, long at) {
    Silence silence = silences.remove(node.id);
    if (silence != null) {
      if (silence.announced() == 0) {
        gaps.silence(node, silence.from(), 0, at);
      }
      coverage.silences = silences.isEmpty() ? new Intervals() : coverage.silences;
    }
  }
}
