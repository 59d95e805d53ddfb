package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A time that a partition has judged without some nodes' records, or not at all.
 *
 * @param nodes the first and the last id of each run of ids. With none, it may be any node
 * @param hasOwnGap whether the triggers that it hides lie under a gap of their node that stands
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Lack(long from, long to, List<Integer> nodes, boolean hasOwnGap) {
  private static final int OF_A_KIND_MAX = 32;

  public static Lack ofNode(int node, long from, long to, boolean hasOwnGap) {
    return new Lack(from, to, List.of(node, node), hasOwnGap);
  }

  public static Lack ofAnyNode(long from, long to) {
    return new Lack(from, to, List.of(), false);
  }

  boolean mayBeOf(int node) {
    for (int at = 0; at < nodes.size(); at += 2) {
      if (nodes.get(at) <= node && node <= nodes.get(at + 1)) {
        return true;
      }
    }
    return nodes.isEmpty();
  }

  /** A short list that has all of these. The oldest of each kind run together. */
  public static List<Lack> bounded(List<Lack> all) {
    List<Lack> kept = new ArrayList<>();
    for (List<Lack> alike : all.stream().collect(Collectors.groupingBy(Lack::kind)).values()) {
      List<Lack> byStart = alike.stream().sorted(Comparator.comparingLong(Lack::from)).toList();
      int joined = Math.max(1, byStart.size() - OF_A_KIND_MAX + 1);
      kept.add(hull(byStart.subList(0, joined)));
      kept.addAll(byStart.subList(joined, byStart.size()));
    }
    return kept;
  }

  private int kind() {
    return nodes.isEmpty() ? 0 : hasOwnGap ? 1 : 2;
  }

  private static Lack hull(List<Lack> byStart) {
    List<Integer> runs = new ArrayList<>();
    for (int node : byStart.stream().flatMapToInt(Lack::ids).sorted().distinct().toArray()) {
      if (!runs.isEmpty() && runs.get(runs.size() - 1) == node - 1) {
        runs.set(runs.size() - 1, node);
      } else {
        runs.addAll(List.of(node, node));
      }
    }
    Lack first = byStart.get(0);
    long to = byStart.stream().mapToLong(Lack::to).max().orElseThrow();
    return new Lack(first.from, to, runs, first.hasOwnGap);
  }

  private IntStream ids() {
    return IntStream.range(0, nodes.size() / 2)
        .flatMap(run -> IntStream.rangeClosed(nodes.get(2 * run), nodes.get(2 * run + 1)));
  }
}
