package io.causeline.engine.owner;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.causeline.engine.gap.GapBook;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.order.NodesById;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.WireException;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The gaps for what one partition has left to late checking. Once that is done, each gap is stated
 * again and says so.
 */
final class LackGaps {
  /** Further gaps never say that they were checked. */
  private static final int KEPT_MAX = 2_048;

  private final Map<String, Gap> byId = new LinkedHashMap<>();
  private final Set<String> unsaved = new HashSet<>();

  /** Takes a gap that the monitor states. */
  void note(Gap gap, GapBook.Stated stated, int partition) {
    if (stated.awaitsLateCheck(gap, partition)) {
      keep(gap);
    }
  }

  void addAll(LackGaps later) {
    later.byId.values().forEach(this::keep);
  }

  /** The ledger has its keys and suspects. */
  void keep(Gap gap) {
    if (byId.size() < KEPT_MAX || byId.containsKey(gap.id())) {
      Gap bare = gap.keys() == null ? gap : gap.withKeys(List.of());
      byId.merge(gap.id(), bare.withSuspects(List.of()), Gap::mergedWith);
      unsaved.add(gap.id());
    }
  }

  /** Those in whose time the partition's pass has lacked only what other gaps stand for. */
  List<Gap> checked(Partition partition, RuleEdition rules, UncheckedTimes left) {
    Coverage late = partition.pass.scope.coverage;
    IntSet awaited = new IntOpenHashSet();
    partition.copies().forEach(copy -> awaited.addAll(copy.awaited));
    long silenceStatedFrom =
        partition.copies().stream().mapToLong(copy -> copy.gaps.latestOpening()).max().orElse(0);
    return byId.values().stream()
        .filter(
            gap ->
                isWhole(gap, partition.pass, awaited)
                    && !standsInForSilence(gap, late, silenceStatedFrom))
        .filter(gap -> gap.rules().stream().allMatch(rule -> isUnchanged(rule, gap, rules, late)))
        .map(gap -> gap.checkedLateIn(partition.number, left.under(gap)))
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

  private static boolean isWhole(Gap gap, Pass pass, IntSet awaited) {
    Coverage late = pass.scope.coverage;
    Instant end = gap.to();
    long from = Times.micros(gap.from());
    return end != null
        && !late.lacksRecords(
            from, Times.micros(end), loss -> standsFor(gap, loss, pass.roster, awaited))
        && !late.lacksState(from, Times.micros(end));
  }

  /** A silence that lasts has a gap of its own, and so has a killed node's last moment. */
  private static boolean standsFor(Gap gap, Loss loss, NodesById roster, IntSet awaited) {
    NodeState node = roster.get(loss.node());
    if (awaited.contains(loss.node())) {
      return false;
    } else if (node == null) {
      return true;
    } else if (gap.nodes() != null) {
      return gap.nodes().contains(node.name());
    }
    return node.status() != NodeState.Status.GONE || loss.to() < node.since();
  }

  private long latestOpening() {
    return byId.values().stream()
        .filter(open -> open.to() == null)
        .mapToLong(open -> Times.micros(open.from()))
        .max()
        .orElse(0);
  }

  /** A silence that is stated late leaves its earlier part to a skip's gap, or the leader's. */
  private static boolean standsInForSilence(Gap gap, Coverage late, long latestStart) {
    Instant end = gap.to();
    return gap.nodes() == null
        && gap.keys() == null
        && end != null
        && late.lacksRecords(
            Times.micros(gap.from()), Math.min(latestStart - 1, Times.micros(end)));
  }

  /** Writes all, or those that have changed since the last call. */
  void write(ByteWriter out, boolean all) {
    List<Gap> news =
        byId.values().stream().filter(gap -> all || unsaved.contains(gap.id())).toList();
    unsaved.clear();
    try {
      out.blob(Json.MAPPER.writeValueAsBytes(news));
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
