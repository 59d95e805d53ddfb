package io.causeline.engine.match;

import io.causeline.engine.log.Excerpt;
import io.causeline.engine.log.Fact;
import io.causeline.engine.log.Graph;
import io.causeline.engine.log.NodeLog;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.match.Ruling.Cause;
import io.causeline.engine.order.Answer;
import io.causeline.engine.state.Arena;
import io.causeline.engine.state.Cells;
import io.causeline.report.Gap;
import io.causeline.wire.Stamp;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The key that a thread is judging: its events, its history, and what may be missing from it. */
final class KeyView {
  static final int NO_CELL = -1;

  final Cells cells = new Cells();
  Partition partition;
  long key;

  /** How often the key's history has been seen to start, and when it first did. */
  int starts;

  long startedAt;

  /** When its history first ended, or {@code Long.MAX_VALUE}. */
  long endedAt;

  /** Then its end may have come first, and freed the key's events. */
  private boolean startCameLate;

  /** The kind of loss that {@link #unseen} last found for the trigger at hand. */
  Cause lossFound = Cause.LOSS;

  private final Plan plan;
  private final Routes routes;
  private final Graph graph;
  private final Coverage coverage;
  private final BitSet excerptsRead = new BitSet();

  KeyView(Plan plan, Routes routes, Graph graph, Coverage coverage, Partition any) {
    this.routes = routes;
    this.plan = plan;
    this.graph = graph;
    this.coverage = coverage;
    this.partition = any;
  }

  boolean open(Partition in, long blockKey) {
    partition = in;
    key = blockKey;
    if (!in.cells.load(blockKey, cells)) {
      return false;
    }
    graph.forgetExcerpts();
    excerptsRead.clear();
    starts = 0;
    startCameLate = false;
    startedAt = Long.MAX_VALUE;
    endedAt = Long.MAX_VALUE;
    for (int cell = 0; cell < cells.size(); cell++) {
      Slot.Part part = slot(cell).part;
      if (part == Slot.Part.HISTORY_FROM) {
        starts++;
        startCameLate |= cells.is(cell, Cells.LATE);
        startedAt = Math.min(startedAt, cells.clock(cell));
      } else if (part == Slot.Part.HISTORY_UNTIL) {
        endedAt = Math.min(endedAt, cells.clock(cell));
      }
    }
    return true;
  }

  Slot slot(int cell) {
    return plan.slot(cells.slot(cell));
  }

  /** A cell's record, which the graph can find from now on if anything can. */
  long record(int cell) {
    if (cells.excerpt(cell) != Arena.NONE && !excerptsRead.get(cell)) {
      excerptsRead.set(cell);
      graph.keep(Excerpt.decode(partition.cells.arena().getBytes(cells.excerpt(cell))));
    }
    return cells.record(cell);
  }

  @Nullable Fact fact(int cell) {
    return slot(cell).namesActorId ? graph.fact(record(cell)) : graph.anonymousFact(record(cell));
  }

  /** Whether the ledger knows that a trigger is open no more, though this copy may think so. */
  boolean isDealtWith(Check check, int cell) {
    return cells.clock(cell) < plan.openSince.get(check.rule.name(), partition.number)
        && (!cells.is(cell, Cells.LATE) || cells.clock(cell) <= partition.coveredByOthers);
  }

  /** For a trigger that came late: the gap of its node, which has stood for it meanwhile. */
  @Nullable Gap gapOfLateNode(Check check, int cell) {
    NodeLog node =
        cells.is(cell, Cells.LATE) ? graph.log().find(Stamp.node(cells.record(cell))) : null;
    return node == null
        ? null
        : coverage.nodeGaps.covering(node.name, check.rule.name(), cells.clock(cell));
  }

  /** Whether the cell is of this slot, and old enough to be judged. */
  boolean isOf(int cell, Slot slot) {
    return cells.slot(cell) == slot.id && cells.clock(cell) <= coverage.frontier();
  }

  /** The end of history that closes the window of a trigger at this time. */
  int closingCell(Check check, long from) {
    int first = NO_CELL;
    Slot until = check.historyUntil;
    if (until != null && endedAt != Long.MAX_VALUE && check.closesWithHistory()) {
      for (int cell = 0; cell < cells.size(); cell++) {
        if (isOf(cell, until)
            && cells.clock(cell) >= from
            && (first == NO_CELL || cells.clock(cell) < cells.clock(first))) {
          first = cell;
        }
      }
    }
    return first;
  }

  /** Whether an event of the slot could lie in this time unseen. */
  Doubt unseen(Check check, Slot slot, long from, long to) {
    Doubt doubt = coverage.events(from, to);
    if (check.blindThrough != 0 && from <= check.blindThrough) {
      lossFound = Cause.BEFORE_RULE;
    } else if (doubt == Doubt.LOST) {
      lossFound = Cause.NODE_LOSS;
    } else if (slot.unreadable.mayMatch(from, to, () -> keyValues(check))) {
      lossFound = Cause.UNREADABLE;
    } else if (partition.hasLost(slot, from, to)) {
      lossFound = Cause.FORGOTTEN;
    } else {
      return doubt;
    }
    return Doubt.LOST;
  }

  /** The values of the key at hand, as a trigger has them; null if none can be read any more. */
  private @Nullable List<@Nullable Object> keyValues(Check check) {
    for (int cell = 0; cell < cells.size(); cell++) {
      Fact fact = cells.slot(cell) == check.trigger.id ? fact(cell) : null;
      if (fact == null) {
        continue;
      }
      for (Route route : routes.of(fact.vertex())) {
        @Nullable Object[] bindings = Route.unbound(route.slot.variables);
        if (route.slot == check.trigger
            && route.bind(fact.actorId(), fact.values(), bindings) == Answer.YES
            && (route.keyHash(bindings) ^ route.slot.space) == key) {
          return route.keyValues(bindings);
        }
      }
    }
    return null;
  }

  /** Whether history leaves it in doubt that a trigger can see all of its key's earlier events. */
  Doubt pastInDoubt(Check check, long clock) {
    boolean within = startedAt <= clock && (starts > 1 || endedAt >= clock);
    boolean mayBeFreed = startCameLate && check.historyUntil != null;
    return check.rule.history() == null || (within && !mayBeFreed)
        ? Doubt.NONE
        : coverage.unknownAt(clock);
  }

  /** No event of the key in this slot is earlier than this, by the author's word. */
  long earliest(Check check, Slot slot, long skew) {
    boolean stated = check.rule.history() != null && starts == 1 && !slot.mayPrecedeHistory;
    return stated ? startedAt - skew : 0;
  }
}
