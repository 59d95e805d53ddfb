package io.causeline.engine.gap;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The gaps that one monitor has yet to say. Every gap that the engine states is made here. */
final class Gaps {
  private final Progress progress;
  private final Map<String, Gap> unsaid = new LinkedHashMap<>();

  /** Which triggers of its time a gap is for. Null stands for all. */
  record Extent(
      @Nullable List<String> nodes,
      @Nullable List<Map<String, Object>> keys,
      @Nullable List<Integer> keyRanges) {
    static final Extent ALL = new Extent(null, null, null);

    static Extent ofNodes(@Nullable List<String> nodes) {
      return new Extent(nodes, null, null);
    }

    static Extent ofPartition(int partition) {
      return new Extent(null, null, List.of(partition));
    }
  }

  Gaps(Progress progress) {
    this.progress = progress;
  }

  /**
   * States a gap, widened by the clocks' error. Statements with one id merge, on any monitor.
   *
   * @param to {@code Long.MAX_VALUE} for a gap that is open
   */
  Gap state(
      String id,
      List<String> rules,
      long from,
      long to,
      Reason reason,
      Extent extent,
      List<Report> suspects) {
    return state(id, null, rules, from, to, reason, extent, suspects);
  }

  /** The same for a part of an incident. With none, the ledger joins gaps by their reason. */
  Gap state(
      String id,
      @Nullable String incident,
      List<String> rules,
      long from,
      long to,
      Reason reason,
      Extent extent,
      List<Report> suspects) {
    long skew = progress.skewSince(from);
    Instant end = to == Long.MAX_VALUE ? null : Times.instant(to + skew);
    var gap =
        new Gap(
            id,
            rules,
            Times.instant(from - skew),
            end,
            reason.text(),
            extent.nodes,
            extent.keys,
            extent.keyRanges,
            suspects,
            incident,
            Map.of(),
            false,
            reason.cause(),
            0);
    unsaid.merge(id, gap, Gap::mergedWith);
    return gap;
  }

  /** States an open gap again, for other rules. */
  Gap restate(Gap open, List<String> rules) {
    var gap =
        new Gap(
            open.id(),
            rules,
            open.from(),
            null,
            open.reason(),
            open.nodes(),
            null,
            null,
            List.of(),
            open.incident(),
            Map.of(),
            false,
            open.cause(),
            0);
    unsaid.merge(gap.id(), gap, Gap::mergedWith);
    return gap;
  }

  List<Gap> take() {
    List<Gap> gaps = List.copyOf(unsaid.values());
    unsaid.clear();
    return gaps;
  }
}
