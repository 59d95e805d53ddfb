package io.causeline.engine.loss;

import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latest gaps that this engine has stated for all of one node's triggers. */
public final class NodeGaps {
  private static final int KEPT_PER_NODE = 4;

  private final Map<String, List<Gap>> byNode = new HashMap<>();

  void add(Gap stated) {
    if (stated.nodes() != null && stated.nodes().size() == 1) {
      List<Gap> gaps = byNode.computeIfAbsent(stated.nodes().get(0), unused -> new ArrayList<>());
      gaps.removeIf(gap -> gap.id().equals(stated.id()));
      gaps.add(stated);
      if (gaps.size() > KEPT_PER_NODE) {
        gaps.remove(0);
      }
    }
  }

  public @Nullable Gap covering(String node, String rule, long clock) {
    Instant time = Times.instant(clock);
    for (Gap gap : byNode.getOrDefault(node, List.of())) {
      if (!gap.from().isAfter(time)
          && (gap.to() == null || !gap.to().isBefore(time))
          && gap.rules().contains(rule)) {
        return gap;
      }
    }
    return null;
  }
}
