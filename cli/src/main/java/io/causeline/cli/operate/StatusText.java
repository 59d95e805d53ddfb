package io.causeline.cli.operate;

import io.causeline.api.Status;
import io.causeline.api.Switch;
import io.causeline.cli.terminal.Table;
import io.causeline.cli.terminal.Text;
import io.causeline.report.RuleCounts;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster's status as a person reads it in a terminal. */
public final class StatusText {
  /** With more nodes than this, only those that need attention are listed. */
  private static final int NODES_LISTED_MOST = 20;

  private static final int CLOCK_SECONDS_MOST = 5;

  private final Status status;
  private final List<String> lines = new ArrayList<>();

  private StatusText(Status status) {
    this.status = status;
  }

  public static String of(Status status) {
    StatusText text = new StatusText(status);
    text.summary();
    text.monitors();
    if (status.checkedThrough() != null) {
      text.nodes();
      text.rules();
    }
    return String.join("\n", text.lines);
  }

  /** For a monitor that served one command, and is of no interest itself. */
  public static String ofNodesAndRules(Status status) {
    StatusText text = new StatusText(status);
    text.nodes();
    text.rules();
    return String.join("\n", text.lines).strip();
  }

  static String name(Switch target) {
    return switch (target.scope()) {
      case RULE -> "rule " + target.name();
      case NODE -> "node " + target.name();
      case FLEET -> "the fleet";
    };
  }

  private void summary() {
    if (status.problem() != null) {
      say("NOTHING IS BEING ACKNOWLEDGED: " + status.problem());
    }
    if (status.warning() != null) {
      say("Warning: " + status.warning());
    }
    long secondsBehind = Duration.between(status.now(), Instant.now()).toSeconds();
    if (Math.abs(secondsBehind) > CLOCK_SECONDS_MOST) {
      say(
          "Warning: cluster time, which dates the reports, is %d s %s this machine's clock. If this clock is right, restart all monitors at once when no monitored JVM has run for 15 s%s"
              .formatted(
                  Math.abs(secondsBehind),
                  secondsBehind > 0 ? "behind" : "ahead of",
                  secondsBehind > 0
                      ? ""
                      : ". Keep them stopped for as long as it is ahead, and remove the file 'time' from each one's folder"));
    }
    Instant through = status.checkedThrough();
    if (through == null) {
      say("Reports, gaps, nodes and rules are not known until this monitor has caught up");
      return;
    }
    say("Checked through " + through + " (" + ago(through) + ")");
    say(
        "%s, %s (%d open)"
            .formatted(
                Text.count(status.reports(), "report"),
                Text.count(status.gaps(), "gap"),
                status.openGaps()));
    long records = total("recordsCheckedTotal");
    if (records > 0) {
      say(
          "The monitors that are up have read %s in %s"
              .formatted(
                  Text.count(total("messagesCheckedTotal"), "message"),
                  Text.count(records, "record")));
    }
    if (status.deletedThrough() != null) {
      say("Reports or gaps up to " + status.deletedThrough() + " have been deleted");
    }
    status.off().forEach(target -> say("Switched off: " + name(target)));
  }

  private long total(String figure) {
    return status.monitors().stream()
        .filter(Status.Monitor::up)
        .mapToLong(monitor -> monitor.figures().getOrDefault(figure, 0).longValue())
        .sum();
  }

  private void monitors() {
    Table table = new Table("monitor", "state", "role", "release");
    for (Status.Monitor monitor : status.monitors()) {
      String role = monitor.leader() ? "leader" : monitor.voter() ? "voter" : "no vote";
      table.row(
          monitor.name(),
          monitor.up() ? monitor.state() : "DOWN",
          role,
          Text.safe(Objects.requireNonNullElse(monitor.release(), "")));
    }
    lines.add("\nMonitors, as " + Text.safe(status.monitor()) + " sees them\n" + table);
  }

  private void nodes() {
    List<Status.Node> nodes = status.nodes();
    if (nodes.isEmpty()) {
      lines.add(
          "\nNo application has connected. 'causeline agent-flag' prints the argument for its JVM.");
      return;
    }
    Map<String, Long> byState =
        nodes.stream()
            .collect(
                Collectors.groupingBy(Status.Node::state, TreeMap::new, Collectors.counting()));
    lines.add(
        byState.entrySet().stream()
            .map(state -> state.getValue() + " " + state.getKey())
            .collect(Collectors.joining(", ", "\nNodes: ", "")));
    deploys(nodes);
    List<Status.Node> listed =
        nodes.stream()
            .filter(
                it ->
                    nodes.size() <= NODES_LISTED_MOST
                        || it.state().equals("silent")
                        || it.problem() != null)
            .toList();
    boolean named = listed.stream().anyMatch(it -> !deployOf(it).isEmpty());
    Table table = new Table("node", "state", "since", "monitor", named ? "service" : "", "");
    for (Status.Node it : listed) {
      table.row(it.name(), it.state(), ago(it.since()), it.intake(), deployOf(it), it.problem());
    }
    if (!listed.isEmpty()) {
      lines.add(table.toString());
    }
  }

  /** A fleet's nodes are too many to list, but its versions are few. */
  private void deploys(List<Status.Node> nodes) {
    Map<String, Long> live =
        nodes.stream()
            .filter(it -> it.state().equals("live") && !deployOf(it).isEmpty())
            .collect(
                Collectors.groupingBy(StatusText::deployOf, TreeMap::new, Collectors.counting()));
    if (nodes.size() > NODES_LISTED_MOST && !live.isEmpty()) {
      Table table = new Table("service", "live nodes");
      live.forEach(table::row);
      lines.add(table.toString());
    }
  }

  private static String deployOf(Status.Node node) {
    return Stream.of(node.service(), node.version())
        .filter(Objects::nonNull)
        .collect(Collectors.joining(" "));
  }

  private void rules() {
    if (status.rules().isEmpty()) {
      lines.add("\nNo rules are installed. 'causeline rules apply FILE' installs some.");
      return;
    }
    Table table =
        new Table("rule", "triggers", "held", "violated", "unchecked", "cpu", "state", "questions");
    for (Status.Rule rule : status.rules()) {
      RuleCounts counts = rule.counts();
      table.row(
          rule.name(),
          counts.triggers(),
          counts.held(),
          counts.violated(),
          counts.unchecked(),
          String.format(Locale.ROOT, "%.2f s", (double) rule.cost().cpuMicros() / 1e6),
          bytes(rule.cost().stateBytes()),
          rule.cost().questions());
    }
    lines.add("\nRules, version " + status.rulesVersion() + "\n" + table);
    for (Status.Rule rule : status.rules()) {
      rule.counts().errors().forEach(error -> say("  " + rule.name() + ": ERROR: " + error));
      if (rule.counts().inexact()) {
        say(
            "  "
                + rule.name()
                + ": its counts are inexact: some time went uncounted, in a fault or at an edit");
      }
      if (!status.nodes().isEmpty() && !status.neverRules().contains(rule.name())) {
        rule.neverMatched().forEach(it -> say("  " + rule.name() + ": never matched: " + it));
      }
    }
  }

  private static String bytes(long count) {
    return count < 10_000
        ? count + " B"
        : count < 10_000_000 ? count / 1_000 + " kB" : count / 1_000_000 + " MB";
  }

  private void say(String line) {
    lines.add(Text.safe(line));
  }

  private String ago(Instant time) {
    double seconds = Math.max(0, Duration.between(time, status.now()).toMillis() / 1e3);
    if (seconds < 120) {
      return String.format(Locale.ROOT, "%.1f s ago", seconds);
    }
    long minutes = (long) seconds / 60;
    return minutes < 120 ? minutes + " min ago" : minutes / 60 + " h ago";
  }
}
