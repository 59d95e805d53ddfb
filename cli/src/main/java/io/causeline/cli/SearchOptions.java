package io.causeline.cli;

import io.causeline.api.Refusal;
import io.causeline.ledger.Search;
import java.time.Instant;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Picks reports. */
final class SearchOptions {
  @Option(names = "--rule", paramLabel = "NAME", description = "Only this rule's reports.")
  @Nullable String rule;

  @Option(
      names = "--key",
      paramLabel = "VALUE",
      description = "Only those with a variable of this value.")
  @Nullable String key;

  @Option(
      names = "--actor",
      paramLabel = "KIND/ID",
      description = "Only those with this actor in the chain.")
  @Nullable String actor;

  @Option(names = "--group", paramLabel = "ID", description = "Only those of this group.")
  @Nullable String group;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Only those settled at or after this RFC 3339 time.")
  @Nullable Instant from;

  @Option(names = "--to", paramLabel = "TIME", description = "Only those settled at or before it.")
  @Nullable Instant to;

  Search search() {
    // An unset shell variable must not turn a narrow choice into all reports.
    if (Stream.of(rule, key, actor, group).anyMatch(""::equals)) {
      throw Refusal.badInput("--rule, --key, --actor and --group cannot be empty");
    }
    return new Search(rule, key, actor, group, from, to);
  }

  boolean picksAll() {
    return search().equals(Search.ALL);
  }
}
