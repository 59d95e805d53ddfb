package io.causeline.engine.gap;

import io.causeline.engine.loss.Loss;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the incident that a node's gap, or a trigger which its loss touches, is a part of. */
final class Incidents {
  private static final long JOINED_WITHIN = 1_000_000;
  private static final int NODES_MAX = 4096;
  private static final int PER_NODE_MAX = 64;

  /** The id of an incident's first gap, and that gap's reason. */
  record Head(String id, String reason) {}

  private record Span(long to, String gap, Head head) {}

  /** By node, and then by the start of each of its gaps. */
  private final Map<Integer, NavigableMap<Long, Span>> spans = new LinkedHashMap<>();

  /** Notes a node's gap, and returns its incident. One that touches another goes on with that. */
  String add(int node, String gap, long from, long to, String reason) {
    NavigableMap<Long, Span> own = spans.computeIfAbsent(node, unused -> new TreeMap<>());
    Head head = new Head(gap, reason);
    for (Map.Entry<Long, Span> known : own.entrySet()) {
      Span span = known.getValue();
      if (span.gap.equals(gap)) {
        head = span.head;
        break;
      } else if (known.getKey() - JOINED_WITHIN <= to && from - JOINED_WITHIN <= span.to) {
        head = span.head;
      }
    }
    own.values().removeIf(span -> span.gap.equals(gap));
    own.put(from, new Span(to, gap, head));
    if (own.size() > PER_NODE_MAX) {
      own.pollFirstEntry();
    }
    if (spans.size() > NODES_MAX) {
      spans.remove(spans.keySet().iterator().next());
    }
    return head.id;
  }

  /** Null if this monitor has started since, or has forgotten it. */
  @Nullable Head of(Loss loss) {
    NavigableMap<Long, Span> own = spans.get(loss.node());
    Map.Entry<Long, Span> latest = own == null ? null : own.floorEntry(loss.to());
    return latest == null || latest.getValue().to < loss.from() - JOINED_WITHIN
        ? null
        : latest.getValue().head;
  }
}
