package io.causeline.api.server;

import io.causeline.api.Backend;
import io.causeline.api.PageAddress;
import io.causeline.api.Status;
import io.causeline.api.Switch;
import io.causeline.api.webhook.Webhooks;
import io.causeline.ledger.Meter;
import io.causeline.ledger.MissedNews;
import io.causeline.ledger.RuleTags;
import io.causeline.ledger.View;
import io.causeline.report.OpenSince;
import io.causeline.report.RuleCost;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.javalin.http.Context;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A status as Prometheus metrics. Labels name rules and states, never nodes, actors or keys. */
final class Metrics {
  private static final String PREFIX = "causeline_";

  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final InfoSnapshot.Builder ruleInfo =
      InfoSnapshot.builder().name(PREFIX + "rule").help("A rule's set and labels");

  private Metrics() {}

  static void write(Context http, Backend backend, Webhooks webhooks, PageAddress page)
      throws IOException {
    Status status = backend.status();
    Metrics metrics = new Metrics();
    metrics.addCluster(status);
    View view = backend.ledger().view();
    Map<String, Meter> meters = new HashMap<>(view.meters());
    status.rules().forEach(rule -> meters.putIfAbsent(rule.name(), Meter.NONE));
    meters.forEach(metrics::addReports);
    meters.forEach((rule, meter) -> metrics.addAges(rule, meter, status.now()));
    meters.keySet().forEach(rule -> metrics.addTags(rule, view.rules().tagsOf(rule)));
    status
        .rules()
        .forEach(
            rule -> metrics.addRule(rule, meters.getOrDefault(rule.name(), Meter.NONE).counts()));
    for (Status.Rule rule : status.rules()) {
      double never = status.neverRules().contains(rule.name()) ? 1 : 0;
      metrics.gauge(
          "rule_says_never",
          "1 if it is healthy with no trigger",
          never,
          Labels.of("rule", rule.name()));
    }
    status.monitors().stream()
        .filter(monitor -> monitor.name().equals(status.monitor()))
        .forEach(metrics::addOwn);
    metrics.gauge("webhook_failing", "Webhooks whose latest call failed", webhooks.failing());
    // A starting monitor does not know the ledger's count, which would then seem to have risen.
    if (view.clusterId() != 0) {
      metrics.counter(
          "webhook_given_up",
          "Reports and gaps refused for good, or deleted first",
          (double) MissedNews.total(view),
          Labels.EMPTY);
    }
    metrics.gauge(
        "page", "Always 1. Alerts link to this address", 1, Labels.of("url", page.root()));
    metrics.addOpenMatches(status, view.openSince());

    MetricSnapshots.Builder all = MetricSnapshots.builder();
    all.metricSnapshot(metrics.ruleInfo.build());
    metrics.gauges.values().forEach(gauge -> all.metricSnapshot(gauge.build()));
    metrics.counters.values().forEach(counter -> all.metricSnapshot(counter.build()));
    http.contentType(PrometheusTextFormatWriter.CONTENT_TYPE);
    PrometheusTextFormatWriter.create().write(http.outputStream(), all.build());
  }

  private void addCluster(Status status) {
    gauge("ready", "1 if this monitor can acknowledge", status.problem() == null ? 1 : 0);
    gauge("monitors", "Members of the cluster", status.monitors().size());
    gauge(
        "monitors_up",
        "Members that this monitor hears, and that take part",
        status.monitors().stream().filter(Status.Monitor::works).count());
    if (status.checkedThrough() != null) {
      double seconds = secondsBetween(status.checkedThrough(), status.now());
      gauge("checked_lag_seconds", "How far checkedThrough is behind", seconds, Labels.EMPTY);
      addStored(status);
    }
    gauge(
        "wall_clock_distance_seconds",
        "How far cluster time is ahead of this machine's clock",
        secondsBetween(Instant.now(), status.now()),
        Labels.EMPTY);
  }

  /** A monitor knows these only once it has caught up. */
  private void addStored(Status status) {
    gauge("reports", "Stored reports", status.reports());
    gauge("gaps", "Stored gaps, with one incident's parts as one", status.gaps());
    gauge("open_gaps", "Gaps that have not ended", status.openGaps());
    gauge("rules_version", "Version of the installed rules", status.rulesVersion());
    gauge("switches_off", "Rules, nodes or the fleet switched off", status.off().size());
    for (String state : List.of("live", "silent", "exited", "gone")) {
      long nodes = status.nodes().stream().filter(node -> node.state().equals(state)).count();
      gauge("nodes", "Runs of application JVMs", (double) nodes, Labels.of("state", state));
    }
  }

  private void addTags(String rule, RuleTags tags) {
    Labels labels = Labels.of("rule", rule, "set", tags.set(), "shadow", "" + tags.shadow());
    for (var label : tags.labels().entrySet()) {
      labels = labels.add(label.getKey(), label.getValue());
    }
    ruleInfo.dataPoint(new InfoSnapshot.InfoDataPointSnapshot(labels));
  }

  private void addReports(String rule, Meter meter) {
    counter(
        "quiet_reports",
        "Reports that alerted nobody when they were stored",
        (double) meter.quietReports(),
        Labels.of("rule", rule));
    Map.of(
            "nothing",
            meter.plainReports(),
            "little",
            meter.modestReports(),
            "something",
            meter.assumingReports())
        .forEach(
            (assumes, count) ->
                counter(
                    "reported",
                    "Reports that were ever stored, but for the quiet ones",
                    count.doubleValue(),
                    Labels.of("rule", rule, "assumes", assumes)));
  }

  /** A restore takes the counts back, so they alone cannot tell what is new. */
  private void addAges(String rule, Meter meter, Instant now) {
    Meter.Rises rises = meter.latestRises();
    Labels name = Labels.of("rule", rule);
    addAge("reported", rises.plainReports(), now, name.add("assumes", "nothing"));
    addAge("reported", rises.modestReports(), now, name.add("assumes", "little"));
    addAge("reported", rises.assumingReports(), now, name.add("assumes", "something"));
    addAge("suspects", rises.suspects(), now, name);
  }

  private void addAge(String counter, long risenAt, Instant now, Labels labels) {
    double age =
        risenAt == 0 ? Double.POSITIVE_INFINITY : secondsBetween(Times.instant(risenAt), now);
    gauge(counter + "_age_seconds", "Time since that count last rose", age, labels);
  }

  private void addRule(Status.Rule rule, RuleCounts counts) {
    Labels name = Labels.of("rule", rule.name());
    counter("triggers", "Triggers, once for each clause", (double) counts.triggers(), name);
    Map.of("held", counts.held(), "violated", counts.violated(), "unchecked", counts.unchecked())
        .forEach(
            (verdict, count) ->
                counter("verdicts", "Verdicts", count.doubleValue(), name.add("verdict", verdict)));
    counter(
        "assumed_violations",
        "Violations that take something on trust",
        (double) counts.assumed(),
        name);
    counter(
        "suspects",
        "Unchecked triggers that look like violations",
        (double) counts.suspected(),
        name);
    gauge("rule_errors", "Problems seen in running a rule", rule.counts().errors().size(), name);
    gauge(
        "rule_triggered",
        "1 if it has had a trigger since it was installed",
        Long.signum(rule.counts().triggers()),
        name);
    gauge("rule_unmatched_patterns", "Patterns never matched", rule.neverMatched().size(), name);
    RuleCost cost = rule.costHere();
    counter(
        "monitor_rule_cpu_seconds",
        "This monitor's processor time for judging a rule",
        (double) cost.cpuMicros() / 1e6,
        name);
    gauge(
        "monitor_rule_state_bytes",
        "A rule's open matches and look-back events on this monitor",
        (double) cost.stateBytes(),
        name);
    counter(
        "monitor_rule_questions",
        "Questions that this monitor has asked for a rule",
        (double) cost.questions(),
        name);
  }

  /** A rule's time window bounds this, so the ledger's figure stands still once it has one. */
  private void addOpenMatches(Status status, OpenSince openSince) {
    for (Status.Rule rule : status.rules()) {
      Map<Integer, Long> byPartition = openSince.byRule().getOrDefault(rule.name(), Map.of());
      if (!byPartition.isEmpty()
          && !rule.hasTimeWindow()
          && !status.off().contains(new Switch(Switch.Scope.RULE, rule.name()))) {
        long oldest = Math.max(Collections.min(byPartition.values()), Times.micros(rule.since()));
        gauge(
            "oldest_open_match_seconds",
            "The most that any trigger has waited for its verdict",
            secondsBetween(Times.instant(oldest), status.now()),
            Labels.of("rule", rule.name()));
      }
    }
  }

  private static double secondsBetween(Instant from, Instant to) {
    return Duration.between(from, to).toMillis() / 1e3;
  }

  private void addOwn(Status.Monitor monitor) {
    gauge("leader", "1 if this monitor leads", monitor.leader() ? 1 : 0);
    monitor.figures().forEach(this::addFigure);
  }

  /** Prometheus wants snake case and seconds. */
  private void addFigure(String figure, Number number) {
    String name = "monitor_" + figure.replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
    String inSeconds = name.replaceFirst("_ms(_total)?$", "_seconds$1");
    double value = number.doubleValue() / (inSeconds.equals(name) ? 1 : 1e3);
    String help = "This monitor's " + figure;
    if (inSeconds.endsWith("_total")) {
      counter(inSeconds.replaceFirst("_total$", ""), help, value, Labels.EMPTY);
    } else {
      gauge(inSeconds, help, value, Labels.EMPTY);
    }
  }

  private void gauge(String name, String help, long value) {
    gauge(name, help, (double) value, Labels.EMPTY);
  }

  private void gauge(String name, String help, double value, Labels labels) {
    gauges
        .computeIfAbsent(name, absent -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(GaugeDataPointSnapshot.builder().value(value).labels(labels).build());
  }

  private void counter(String name, String help, double value, Labels labels) {
    // The library would refuse the whole page.
    if (value < 0) {
      return;
    }
    counters
        .computeIfAbsent(name, absent -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(CounterDataPointSnapshot.builder().value(value).labels(labels).build());
  }
}
