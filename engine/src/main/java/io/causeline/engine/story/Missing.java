package io.causeline.engine.story;

import io.causeline.engine.host.NodesById;
import io.causeline.engine.protocol.ScanReply;
import io.causeline.engine.protocol.ScanReply.Lost;
import io.causeline.engine.protocol.Span;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Story;
import io.causeline.report.Times;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Gathers the times of which a story may lack events. */
final class Missing {
  private static final String NOT_HELD =
      "the records did not arrive, or no live monitor keeps them";
  private static final String DELETED =
      "the gaps that told which records are missing have been deleted";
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
    List<Story.Loss> known = new ArrayList<>();
    for (Lost lost : all) {
      List<String> nodes =
          lost.node() == ANY_NODE ? List.of() : List.of(roster.nameOf(lost.node()));
      addPart(lost, nodes, from, to, known);
    }
    // A loss may be told in a later slice than the story reads, or in none, as an outage is.
    Set<String> reasons = all.stream().map(Lost::reason).collect(Collectors.toSet());
    sources
        .gaps(from, to)
        .filter(gap -> gap.isOfMissingRecords() && !cameAfterAll(gap))
        .forEach(
            gap ->
                addPart(
                    lostIn(gap, reasons),
                    Objects.requireNonNullElse(gap.nodes(), List.of()),
                    from,
                    to,
                    known));
    addPart(
        new Lost(ANY_NODE, 1, sources.lossesDeletedThrough(), DELETED), List.of(), from, to, known);

    List<Story.Loss> losses = new ArrayList<>();
    known.stream()
        .sorted(Comparator.comparing(Story.Loss::from))
        .collect(Collectors.groupingBy(Story.Loss::reason))
        .values()
        .forEach(alike -> merge(alike, losses));
    losses.sort(Comparator.comparing(Story.Loss::from).thenComparing(Story.Loss::reason));
    return losses;
  }

  private static void addPart(
      Lost lost, List<String> nodes, long from, long to, List<Story.Loss> into) {
    long start = Math.max(from, lost.from());
    long end = Math.min(to, lost.to());
    if (start <= end) {
      into.add(new Story.Loss(Times.instant(start), Times.instant(end), nodes, lost.reason()));
    }
  }

  /** A silence is checked late only once all its records are there, whatever that has left. */
  private static boolean cameAfterAll(Gap gap) {
    return gap.cause() == Cause.NODE_SILENT && gap.checkedLate().size() == Keys.PARTITIONS;
  }

  private Lost lostIn(Gap gap, Set<String> reasonsOfNotices) {
    long end = gap.to() == null ? Long.MAX_VALUE : Times.micros(gap.to());
    return new Lost(
        ANY_NODE,
        Times.micros(gap.from()),
        // A silent node's records may have come after all, and the log knows which have not.
        gap.cause() == Cause.NODE_SILENT ? Math.min(archivedThrough, end) : end,
        reasonOf(gap, end, reasonsOfNotices));
  }

  /** A gap takes the words in which the slices tell of its loss, so that both make one line. */
  private String reasonOf(Gap gap, long end, Set<String> reasonsOfNotices) {
    Predicate<Lost> isItsHole =
        lost ->
            lost.reason().equals(NOT_HELD)
                && lost.from() <= end
                && lost.to() >= Times.micros(gap.from())
                && lost.node() != ANY_NODE
                && List.of(roster.nameOf(lost.node())).equals(gap.nodes());
    return gap.cause() == Cause.NODE_SILENT && all.stream().anyMatch(isItsHole)
        ? NOT_HELD
        : reasonsOfNotices.stream().filter(gap.reason()::endsWith).findAny().orElse(gap.reason());
  }

  private static void merge(List<Story.Loss> byStart, List<Story.Loss> into) {
    for (int at = 0; at < byStart.size(); ) {
      Story.Loss first = byStart.get(at);
      long end = 0;
      Set<String> nodes = new TreeSet<>();
      boolean isOfAnyNode = false;
      do {
        Story.Loss next = byStart.get(at++);
        end = Math.max(end, Times.micros(next.to()));
        nodes.addAll(next.nodes());
        isOfAnyNode |= next.nodes().isEmpty();
      } while (at < byStart.size() && Times.micros(byStart.get(at).from()) - end < APART_MICROS);
      into.add(
          new Story.Loss(
              first.from(),
              Times.instant(end),
              isOfAnyNode ? List.of() : List.copyOf(nodes),
              first.reason()));
    }
  }
}
