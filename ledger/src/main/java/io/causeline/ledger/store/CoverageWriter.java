package io.causeline.ledger.store;

import io.causeline.ledger.Codec;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.StoredGap;
import io.causeline.report.Judged;
import io.causeline.report.NodeState;
import io.causeline.report.coverage.GapList;
import io.causeline.report.coverage.LateChecks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Stores the partitions' coverage, and with it what follows for the gaps. */
final class CoverageWriter implements GapList {
  private final Roster roster;
  private final Head head;
  private final Database.Writing writing;
  private final Map<String, List<Integer>> idsByName = new HashMap<>();

  CoverageWriter(Roster roster, Head head, Database.Writing writing) {
    this.roster = roster;
    this.head = head;
    this.writing = writing;
  }

  void add(Map<Integer, Judged> coverage) {
    if (!coverage.isEmpty()) {
      coverage.forEach((partition, judged) -> writing.put(Layout.COVERAGE + partition, judged));
      head.reviews = LateChecks.review(coverage, head.reviews, this);
    }
  }

  static Map<Integer, Judged> read(Database.Reading stored) {
    Map<Integer, Judged> all = new HashMap<>();
    stored.ascend(
        Layout.COVERAGE,
        "",
        (key, json) -> all.put(Integer.valueOf(key), Codec.read(json, Judged.class)) == null);
    return all;
  }

  @Override
  public long positionBefore(long time) {
    long before = 0;
    for (long atMost = head.sequence; before < atMost; ) {
      long middle = before + (atMost - before) / 2;
      List<StoredGap> next = storedAfter(middle, 1);
      if (next.isEmpty() || next.get(0).changedAt() >= time) {
        atMost = middle;
      } else {
        before = next.get(0).sequence();
      }
    }
    return before;
  }

  @Override
  public long end() {
    return head.sequence;
  }

  @Override
  public List<Item> after(long position, int limit) {
    return storedAfter(position, limit).stream()
        .map(it -> new Item(it.sequence(), it.trusted(), it.statement(), it.lookedAgain()))
        .toList();
  }

  private List<StoredGap> storedAfter(long position, int limit) {
    return writing
        .firstUnder(Layout.GAP_CHANGES, Layout.sortable(position + 1), limit)
        .values()
        .stream()
        .map(id -> writing.get(Layout.gap(Codec.read(id, String.class)), StoredGap.class))
        .map(Objects::requireNonNull)
        .toList();
  }

  @Override
  public void mark(Item item, Map<Integer, Long> checkedLate) {
    new GapWriter(head, writing).mark(item.gap().id(), checkedLate);
  }

  @Override
  public List<Integer> idsOfNode(String name) {
    if (idsByName.isEmpty()) {
      for (NodeState node : roster.list()) {
        idsByName.computeIfAbsent(node.name(), none -> new ArrayList<>()).add(node.id());
      }
    }
    return idsByName.getOrDefault(name, List.of());
  }
}
