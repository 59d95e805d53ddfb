package io.causeline.engine.story;

import io.causeline.engine.order.NodesById;
import io.causeline.engine.protocol.ScanReply;
import io.causeline.engine.protocol.ScanReply.Lost;
import io.causeline.engine.protocol.Span;
import io.causeline.report.Gap;
import io.causeline.report.Story;
import io.causeline.report.Times;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Gathers the times of which a story may lack events. */
final class Missing {
  private static final String NOT_HELD =
      "the records did not arrive, or no live monitor keeps them";
  private static final int ANY_NODE = 0;

  /** Slices go to the monitors in turn, so what one monitor lacks is a comb, told as one loss. */
  private static final long APART_MICROS = 5_000_000;

  private final NodesById roster;
  private final List<Lost> all = new ArrayList<>();
  private long archivedThrough;

  Missing(NodesById roster) {
    this.roster = roster;
  }

  void add(Span slices, ScanReply reply) {
    all.addAll(reply.losses);
    archivedThrough = Math.max(archivedThrough, Slices.lastMicro(reply.lastArchived));
    if (reply.holdings.cover(slices.first(), slices.last(), any -> true)) {
      return;
    }
    Map<Integer, Integer> latestByNode = new HashMap<>();
    for (long slice = slices.first(); slice <= slices.last(); slice++) {
      long from = Slices.firstMicro(slice);
      long to = Slices.lastMicro(slice);
      IntCollection nodes = reply.holdings.lackingIn(slice);
      if (nodes == null) {
        nodes = roster.anyRanBetween(from, to) ? IntList.of(ANY_NODE) : IntList.of();
      }
      for (int node : nodes) {
        Integer at = latestByNode.get(node);
        if (at != null && from - all.get(at).to() < APART_MICROS) {
          all.set(at, new Lost(node, all.get(at).from(), to, NOT_HELD));
        } else {
          latestByNode.put(node, all.size());
          all.add(new Lost(node, from, to, NOT_HELD));
        }
      }
    }
  }

  /** Those that overlap a time, cut to it, earliest first. */
  List<Story.Loss> between(long from, long to, Sources sources) {
    if (archivedThrough >= from) {
      sources
          .gaps(from, archivedThrough)
          .filter(Gap::isOfDeclaredLoss)
          .map(gap -> new Lost(ANY_NODE, Times.micros(gap.from()), endOf(gap), gap.reason()))
          .filter(it -> it.from() <= it.to())
          .forEach(all::add);
    }
    List<Story.Loss> losses = new ArrayList<>();
    all.stream()
        .filter(it -> it.from() <= to && it.to() >= from)
        .sorted(Comparator.comparingLong(Lost::from))
        .collect(Collectors.groupingBy(Lost::reason))
        .values()
        .forEach(alike -> merge(alike, from, to, losses));
    losses.sort(Comparator.comparing(Story.Loss::from).thenComparing(Story.Loss::reason));
    return losses;
  }

  private long endOf(Gap gap) {
    return gap.to() == null ? archivedThrough : Math.min(archivedThrough, Times.micros(gap.to()));
  }

  private void merge(List<Lost> byStart, long from, long to, List<Story.Loss> into) {
    for (int at = 0; at < byStart.size(); ) {
      Lost first = byStart.get(at);
      long end = first.to();
      Set<Integer> nodes = new TreeSet<>();
      do {
        end = Math.max(end, byStart.get(at).to());
        nodes.add(byStart.get(at++).node());
      } while (at < byStart.size() && byStart.get(at).from() - end < APART_MICROS);
      into.add(
          new Story.Loss(
              Times.instant(Math.max(from, first.from())),
              Times.instant(Math.min(to, end)),
              nodes.contains(ANY_NODE)
                  ? List.of()
                  : nodes.stream().map(roster::nameOf).distinct().toList(),
              first.reason()));
    }
  }
}
