package io.causeline.replay;

import io.causeline.engine.Engine;
import io.causeline.engine.GrowingReports;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.Timing;
import io.causeline.report.CountBook;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** One engine that holds every partition, and merges its findings as the ledger would. */
final class LoneEngine implements BatchSink {
  static final int PLAN_VERSION = 1;

  private final Engine engine;
  private final GrowingReports growing;
  private final Set<String> reported = new HashSet<>();
  private final Set<String> cleared = new HashSet<>();
  private final Map<String, Gap> gaps = new LinkedHashMap<>();
  private final List<String> ruleNames = new ArrayList<>();
  private final CountBook counts = new CountBook();
  private final List<NodeState> live = new ArrayList<>();
  private long longestWindow;
  private long time;

  /** The rules are installed before the nodes join, so they see the whole run. */
  LoneEngine(
      RuleSet rules,
      List<String> nodeNames,
      long startMicros,
      EngineConfig config,
      Consumer<Report> onReport) {
    growing = new GrowingReports(Long.MAX_VALUE, onReport);
    List<InstalledRule> installed = new ArrayList<>();
    for (Rule rule : rules.rules()) {
      installed.add(new InstalledRule(rule, installed.size() + 1, PLAN_VERSION, startMicros - 1));
      ruleNames.add(rule.name());
      for (Clause clause : rule.clauses()) {
        if (!clause.relation().backward()) {
          longestWindow = Math.max(longestWindow, clause.withinMicros());
        }
      }
    }
    for (String name : nodeNames) {
      live.add(new NodeState(live.size() + 1, name, startMicros, NodeState.Status.LIVE, 0));
    }
    engine = new Engine(config);
    engine.install(installed);
  }

  @Override
  public void accept(List<byte[]> batches, long watermark) {
    time = watermark;
    engine.roster(live, time);
    engine.ingest(batches);
    collect(engine.advance());
  }

  /** Once the nodes have exited, lets time run on until every deadline has passed. */
  Outcome finish() {
    long end = time;
    List<NodeState> exited =
        live.stream()
            .map(n -> new NodeState(n.id(), n.name(), n.joinedAt(), NodeState.Status.EXITED, end))
            .toList();
    for (long stride = 1_000_000;
        time <= end + longestWindow + GrowingReports.GROWTH_MICROS;
        stride *= 2) {
      time += stride;
      engine.roster(exited, time);
      collect(engine.advance());
    }
    // Counts trail their verdicts by a moment.
    engine.roster(exited, time + Timing.PROMISE);
    collect(engine.advance());
    growing.advance(Long.MAX_VALUE);
    Map<String, RuleCounts> byRule = new LinkedHashMap<>();
    ruleNames.forEach(rule -> byRule.put(rule, counts.of(rule)));
    return new Outcome(
        engine.messages(), byRule, gaps.values().stream().map(this::withOpenSuspects).toList());
  }

  private void collect(Findings findings) {
    findings.reports().forEach(report -> growing.add(report, reported.add(report.id()), time));
    findings.gaps().forEach(gap -> gaps.merge(gap.id(), gap, Gap::mergedWith));
    counts.add(findings);
    cleared.addAll(findings.cleared());
    growing.advance(time);
  }

  private Gap withOpenSuspects(Gap gap) {
    return gap.withSuspects(
        gap.suspects().stream()
            .filter(suspect -> !cleared.contains(suspect.id()) && !reported.contains(suspect.id()))
            .toList());
  }
}
