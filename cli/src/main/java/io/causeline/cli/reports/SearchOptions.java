package io.causeline.cli.reports;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.StoredFindings;
import io.causeline.report.Report;
import io.causeline.rules.classes.Spelling;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Picks reports. */
final class SearchOptions {
  @Option(names = "--rule", paramLabel = "NAME", description = "Only those of this rule.")
  @Nullable String rule;

  @Option(
      names = "--key",
      paramLabel = "VALUE",
      description = "Only those with a variable of this value, without quotes.")
  @Nullable String key;

  @Option(
      names = "--actor",
      paramLabel = "KIND/ID",
      description = "Only those with this actor in the chain.")
  @Nullable String actor;

  @Option(
      names = "--trace",
      paramLabel = "ID",
      description = "Only those whose chain began in this OpenTelemetry trace.")
  @Nullable String trace;

  @Option(names = "--group", paramLabel = "ID", description = "Only those of this group.")
  @Nullable String group;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Only those settled at or after this RFC 3339 time.")
  @Nullable Instant from;

  @Option(names = "--to", paramLabel = "TIME", description = "Only those settled at or before it.")
  @Nullable Instant to;

  boolean picksAll() {
    return search().equals(ReportSearch.ALL);
  }

  /** Refuses options of a list that do not go together. */
  void requireOneWay(@Nullable String id, boolean follow, boolean groups, @Nullable Long limit) {
    boolean selects = limit != null || !picksAll();
    if (Stream.of(id != null, follow, groups || selects).filter(given -> given).count() > 1) {
      throw Refusal.badInput("give only one of: an id, --follow, or options that select or group");
    }
    if (groups && limit != null) {
      throw Refusal.badInput("give only one of --groups and --limit");
    }
    if (limit != null && limit < 1) {
      throw Refusal.badInput("--limit must be at least 1");
    }
  }

  /** Passes on the reports that fit, latest first, up to a limit. */
  void find(ApiClient client, long limit, Consumer<Report> consumer) {
    client.search(checked(client), limit, consumer);
  }

  ReportSearch checked(ApiClient client) {
    if (rule != null) {
      requireKnown(rule, client);
    }
    return search();
  }

  List<StoredFindings.Group> groups(ApiClient client) {
    if (rule != null) {
      requireKnown(rule, client);
    }
    return client.groupsOf(search());
  }

  private ReportSearch search() {
    if (actor != null && !actor.contains("/")) {
      throw Refusal.badInput("--actor takes a kind and an id, such as Dock/D-12");
    }
    if (from != null && to != null && from.isAfter(to)) {
      throw Refusal.badInput("--from is later than --to");
    }
    return new ReportSearch(rule, key, actor, group, from, to).inTrace(trace);
  }

  /** A misspelt name must not pass for a rule that holds. A removed rule may still have reports. */
  private static void requireKnown(String rule, ApiClient client) {
    Set<String> known = new TreeSet<>();
    client.status().rules().forEach(installed -> known.add(installed.name()));
    if (!known.contains(rule)) {
      client.groups().forEach(reported -> known.add(reported.rule()));
    }
    if (!known.contains(rule)) {
      throw Refusal.badInput("no rule is named '" + rule + "'" + Spelling.hint(rule, known));
    }
  }
}
