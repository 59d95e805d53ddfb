package io.causeline.engine.owner;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.loss.Coverage;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Times;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.WireException;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The gaps for the records that one partition's first pass went without. Once a late pass has read
 * those records, each gap is stated again and says so.
 */
final class LackGaps {
  /** Each node of a cut-off fleet has a gap, and the first stands for the incident. */
  private static final int KEPT_MAX = 64;

  private final Map<String, Gap> byId = new LinkedHashMap<>();

  /** Takes any gap that the monitor states. */
  void note(Gap gap, boolean isOfSkip, int partition) {
    List<Integer> ranges = gap.keyRanges();
    boolean lacks =
        ranges == null
            ? gap.keys() == null && (gap.isOfDeclaredLoss() || gap.incident() != null)
            : isOfSkip && ranges.contains(partition);
    if (lacks) {
      keep(gap);
    }
  }

  void addAll(LackGaps later) {
    later.byId.values().forEach(this::keep);
  }

  private void keep(Gap gap) {
    if (byId.size() < KEPT_MAX || byId.containsKey(gap.id())) {
      byId.merge(gap.id(), gap.withSuspects(List.of()), Gap::mergedWith);
    }
  }

  /** Those in whose time the late pass has lacked nothing but the nodes that are still awaited. */
  List<Gap> checked(
      int partition, RuleEdition rules, Coverage late, IntSet awaited, long stillUnchecked) {
    return byId.values().stream()
        .filter(gap -> isWhole(gap, late, awaited) && !standsInForSilence(gap, late))
        .filter(gap -> gap.rules().stream().allMatch(rule -> isUnchanged(rule, gap, rules, late)))
        .map(gap -> gap.checkedLateIn(partition, stillUnchecked))
        .toList();
  }

  /** A late pass has only the present clauses, and only what was recorded for them. */
  private static boolean isUnchanged(String name, Gap gap, RuleEdition rules, Coverage late) {
    for (InstalledRule rule : rules.rules()) {
      if (rule.rule().name().equals(name)) {
        // An edit that only removed clauses leaves no note of when it came.
        boolean isDated = rule.clauses().stream().anyMatch(it -> it.serial() == rule.serial());
        return !late.wasBlind(isDated ? rule.since() : rules.version(), Times.micros(gap.from()));
      }
    }
    return false;
  }

  private static boolean isWhole(Gap gap, Coverage late, IntSet awaited) {
    Instant end = gap.to();
    long from = Times.micros(gap.from());
    return end != null
        && !late.lacksRecordsOfOthers(awaited::contains, from, Times.micros(end))
        && !late.lacksState(from, Times.micros(end));
  }

  /** A silence that is stated late begins late, and leaves its earlier part to a skip's gap. */
  private boolean standsInForSilence(Gap gap, Coverage late) {
    Instant end = gap.to();
    long latestStart =
        byId.values().stream()
            .filter(open -> open.to() == null)
            .mapToLong(open -> Times.micros(open.from()))
            .max()
            .orElse(0);
    return gap.keyRanges() != null
        && end != null
        && late.lacksRecordsOfOthers(
            node -> false, Times.micros(gap.from()), Math.min(latestStart - 1, Times.micros(end)));
  }

  void write(ByteWriter out) {
    try {
      out.blob(Json.MAPPER.writeValueAsBytes(byId.values()));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  void read(ByteReader in) {
    try {
      for (Gap gap : Json.MAPPER.readValue(in.blob(), Gap[].class)) {
        byId.put(gap.id(), gap);
      }
    } catch (IOException e) {
      throw new WireException("a checkpoint's gaps cannot be read: " + e.getMessage());
    }
  }
}
