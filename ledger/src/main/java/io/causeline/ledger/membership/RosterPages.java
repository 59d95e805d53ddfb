package io.causeline.ledger.membership;

import io.causeline.ledger.View;
import io.causeline.report.NodeState;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * A roster, or part of one, in pages of node ids. It grows with every run of a node, so two
 * monitors compare the pages' digests and send only those that differ.
 */
public record RosterPages(
    List<NodeState> nodes, Map<String, Integer> idByRun, Map<Integer, Long> digests) {
  public static final RosterPages NONE = of(List.of(), Map.of());

  private static final int PAGE_NODES = 512;

  public static RosterPages of(List<NodeState> nodes, Map<String, Integer> idByRun) {
    Map<Integer, Long> digests = new HashMap<>();
    nodes.forEach(node -> digests.merge(node.id() / PAGE_NODES, digest(node), Long::sum));
    return new RosterPages(nodes, idByRun, digests);
  }

  public RosterPages only(Set<Integer> pages) {
    Map<String, Integer> ids = new HashMap<>();
    idByRun.forEach(
        (run, id) -> {
          if (pages.contains(id / PAGE_NODES)) {
            ids.put(run, id);
          }
        });
    return of(nodes.stream().filter(node -> pages.contains(node.id() / PAGE_NODES)).toList(), ids);
  }

  public RosterPages plus(View others) {
    Map<String, Integer> ids = new HashMap<>(idByRun);
    ids.putAll(others.nodeByRun());
    return of(
        Stream.concat(nodes.stream(), others.roster().stream())
            .sorted(Comparator.comparingInt(NodeState::id))
            .toList(),
        Collections.unmodifiableMap(ids));
  }

  /** The id and the time of joining stand for all that never changes. */
  private static long digest(NodeState node) {
    long digest = Objects.hashCode(node.origin());
    for (long part :
        new long[] {node.id(), node.joinedAt(), node.status().ordinal(), node.since()}) {
      digest = new SplittableRandom(digest ^ part).nextLong();
    }
    return digest;
  }
}
