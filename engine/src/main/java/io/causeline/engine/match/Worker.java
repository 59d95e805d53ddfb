package io.causeline.engine.match;

import io.causeline.engine.log.ActorIndex;
import io.causeline.engine.log.Graph;
import io.causeline.engine.log.StepLog;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.match.Visit.Reason;
import io.causeline.engine.order.Causes;
import io.causeline.engine.order.Effects;
import io.causeline.engine.order.HandOffs;
import io.causeline.engine.order.Search;
import io.causeline.engine.state.Cells;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;

/** One thread's tools, and the round of visits that moves a partition up to the frontier. */
final class Worker {
  /**
   * A sweep judges every open match, so losses that come close together share one. An old loss does
   * not wait: it holds {@code checkedThrough} back at its start.
   */
  private static final long SWEEP_EVERY = 1_500_000;

  private static final int FEW_KEYS = 500;

  final Routes routes;
  final Router router;
  final Output output = new Output();
  private final Foresight foresight;
  private final Visit visit;
  private final Coverage coverage;

  Worker(
      Plan plan,
      StepLog log,
      ActorIndex index,
      Coverage coverage,
      Partition[] partitions,
      int searchBudget) {
    this.coverage = coverage;
    Graph graph = new Graph(log);
    foresight = new Foresight(plan, log);
    HandOffs handOffs = new HandOffs(graph, index, coverage);
    Search search = new Search(graph, handOffs, coverage, searchBudget);
    Orders orders = new Orders(graph, search, new Causes(graph, searchBudget), new Effects(graph));
    routes = new Routes(plan, graph);
    KeyView view = new KeyView(plan, routes, graph, coverage, partitions[0]);
    StepWindow stepWindow = new StepWindow(graph, index, handOffs, search, coverage);

    router = new Router(graph, routes, partitions);
    visit =
        new Visit(
            plan,
            view,
            new Prosecutor(view, routes, orders, stepWindow, coverage, output),
            coverage);
  }

  void advance(Partition partition, long agedThrough) {
    long frontier = coverage.frontier();
    visit.now = partition.acting ? frontier : Math.min(frontier, partition.covered);
    visit.agedThrough = agedThrough;
    foresight.agedThrough = agedThrough;
    visit.forgetBefore = 0;
    partition.retiredThrough =
        Math.max(partition.retiredThrough, Math.min(visit.now, coverage.complete()));

    boolean sweeps =
        partition.acting
            && !partition.isReplayingAt(frontier)
            && partition.sweepOwedFrom <= frontier
            && (frontier >= partition.sweptAt + SWEEP_EVERY
                || partition.sweepOwedFrom < frontier - 2 * SWEEP_EVERY
                || partition.cells.size() < FEW_KEYS);
    if (sweeps || partition.waitingOn != coverage.complete()) {
      partition.waitingOn = coverage.complete();
      partition.waitingFrom = Long.MAX_VALUE;
      visitAll(partition, partition.waiting, Reason.DUE);
    }
    visitAll(partition, partition.woken, Reason.STEP);
    if (sweeps) {
      partition.sweepOwedFrom = partition.sweepOwedUntil > frontier ? frontier + 1 : Long.MAX_VALUE;
      partition.sweptAt = frontier;
      partition.cells.forEachWithTrigger(key -> visit.visit(partition, key, Reason.SWEEP));
    }
    partition.cells.forEachDue(
        visit.now, foresight, key -> visit.visit(partition, key, Reason.DUE));
    partition.cells.forEachAgeing(
        agedThrough, foresight, key -> visit.visit(partition, key, Reason.DUE));
    if (partition.outOfMemory) {
      forgetOlderHalf(partition);
    }
    partition.judgedThrough = partition.acting ? frontier : partition.judgedThrough;
  }

  private void visitAll(Partition partition, LongArrayList keys, Reason reason) {
    if (!keys.isEmpty()) {
      LongLinkedOpenHashSet distinct = new LongLinkedOpenHashSet(keys);
      keys.clear();
      distinct.forEach((long key) -> visit.visit(partition, key, reason));
    }
  }

  private void forgetOlderHalf(Partition partition) {
    long[] keys = partition.cells.keys();
    Cells cells = new Cells();
    LongArrayList clocks = new LongArrayList();
    for (long key : keys) {
      partition.cells.load(key, cells);
      for (int cell = 0; cell < cells.size(); cell++) {
        clocks.add(cells.clock(cell));
      }
    }
    if (!clocks.isEmpty()) {
      clocks.unstableSort(null);
      long oldest = clocks.getLong(0);
      long median = clocks.getLong(clocks.size() / 2);
      partition.lose(oldest, median);
      partition.cover(
          new Blanket(oldest, median, List.of(), "", "old matches were forgotten to make room"));
      visit.forgetBefore = median + 1;
      for (long key : keys) {
        visit.visit(partition, key, Reason.DUE);
      }
    }
    partition.outOfMemory = false;
    partition.forgot = true;
  }
}
