package io.causeline.engine;

import io.causeline.engine.host.Situation;
import io.causeline.report.Gap;
import io.causeline.report.Judged;
import io.causeline.report.NodeState;
import io.causeline.report.coverage.GapList;
import io.causeline.report.coverage.LateChecks;
import io.causeline.report.coverage.Reviews;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Stands for the ledger's gaps beside an {@link Engine}, and derives their late checks alike. */
public final class GapsInMemory {
  private record Stored(GapList.Item item, long changedAt) {}

  /** In the order of their first statements. */
  private final Map<String, Stored> byId = new LinkedHashMap<>();

  private Reviews reviews = Reviews.NONE;
  private long position;

  public List<Gap> all() {
    return byId.values().stream().map(it -> it.item.gap()).toList();
  }

  /** Returns the gap as it is now. */
  public Gap add(Gap stated) {
    Stored old = byId.get(stated.id());
    Gap gap = old == null ? stated : old.item.gap().mergedWith(stated);
    boolean isUndone = old != null && LateChecks.isUndoneByRepeat(gap);
    gap = isUndone ? gap.withCheckedLate(Map.of()) : gap;
    if (old == null || isUndone || !gap.equals(old.item.gap())) {
      boolean lookedAgain = old != null && old.item.lookedAgain();
      if (gap.to() != null) {
        reviews = reviews.plusOne(LateChecks.concernsAll(gap, lookedAgain));
      }
      put(gap, reviews.statements(), lookedAgain);
    }
    return gap;
  }

  /** The change gets its time from the next review. */
  private void put(Gap gap, long statement, boolean lookedAgain) {
    var item = new GapList.Item(++position, gap, statement, lookedAgain);
    byId.put(gap.id(), new Stored(item, Long.MAX_VALUE));
  }

  /** Call it after each of the engine's findings. Returns the gaps that it has changed. */
  public List<Gap> review(Map<Integer, Judged> coverage, Engine engine) {
    Situation situation = engine.situation();
    var list = new Reviewed(situation.roster());
    reviews = LateChecks.review(coverage, reviews, list);
    engine.stored(reviews);
    byId.replaceAll(
        (id, it) -> it.changedAt > situation.now() ? new Stored(it.item, situation.now()) : it);
    return list.marked;
  }

  private final class Reviewed implements GapList {
    final List<NodeState> roster;
    final List<Gap> marked = new ArrayList<>();

    Reviewed(List<NodeState> roster) {
      this.roster = roster;
    }

    @Override
    public long positionBefore(long time) {
      return byId.values().stream()
          .filter(it -> it.changedAt < time)
          .mapToLong(it -> it.item.position())
          .reduce(0, Math::max);
    }

    @Override
    public long end() {
      return position;
    }

    @Override
    public List<Item> after(long start, int limit) {
      return byId.values().stream()
          .map(Stored::item)
          .filter(it -> it.position() > start)
          .sorted(Comparator.comparingLong(Item::position))
          .limit(limit)
          .toList();
    }

    @Override
    public void mark(Item item, Map<Integer, Long> checkedLate) {
      Gap gap = item.gap().withCheckedLate(checkedLate);
      put(gap, item.statement(), /* lookedAgain= */ true);
      marked.add(gap);
    }

    @Override
    public List<Integer> idsOfNode(String name) {
      return roster.stream().filter(it -> it.name().equals(name)).map(NodeState::id).toList();
    }
  }
}
