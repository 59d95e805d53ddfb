package io.causeline.cli.reports;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.recorder.base.KeyedHash;
import io.causeline.report.Story;
import io.causeline.report.StoryQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "trace",
    description = "Show the recorded events of one key or actor, and what each rule decided.")
public final class TraceCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(
      names = "--key",
      paramLabel = "VALUE",
      description = "A field's value or an actor's id, without quotes.")
  @Nullable String key;

  @Option(
      names = "--field",
      paramLabel = "NAME",
      description = "The key counts only in this field.")
  @Nullable String field;

  @Option(names = "--actor", paramLabel = "KIND/ID", description = "An actor, in place of a key.")
  @Nullable String actor;

  @Option(
      names = "--since",
      paramLabel = "AGE",
      description = "How far back to search, such as 2h. Default: 10m.")
  @Nullable String since;

  @Option(names = "--from", paramLabel = "TIME", description = "Search from this RFC 3339 time.")
  @Nullable Instant from;

  @Option(names = "--to", paramLabel = "TIME", description = "Search up to this one. Default: now.")
  @Nullable Instant to;

  @Option(
      names = "--why",
      paramLabel = "EVENT",
      description = "Only this event's causes. Give its id, or a message's name for its last send.")
  @Nullable String why;

  @Option(
      names = "--after",
      paramLabel = "EVENT",
      description =
          "Only this event's effects. Give its id, or a message's name for its first send.")
  @Nullable String after;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The key's or actor's own events on a page. Default: ${DEFAULT-VALUE}.")
  int limit = StoryQuery.LIMIT_USUAL;

  @Option(
      names = "--page",
      paramLabel = "NEXT",
      description = "The older page that an earlier one named.")
  @Nullable String page;

  @Option(
      names = "--hash-key",
      paramLabel = "FILE",
      description = "Send only the hash of the key or id, made with the agents' hash key.")
  @Nullable Path hashKey;

  @Option(names = "--full", description = "Print every event, with none folded.")
  boolean full;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    StoryQuery query = query(hashKey == null ? UnaryOperator.identity() : hashing(hashKey));
    ApiClient client = cluster.client();
    Story story = client.story(query, TraceCommand::printProgress);
    String subject = actor != null ? actor : Objects.requireNonNullElse(field, "key") + " " + key;
    // JSON has room for one story, and an event that was asked about is in this one.
    boolean showsBoth = !json && story.focus() == null && !story.hashed().isEmpty();
    Path localKey = story.mayBeHashed() || showsBoth ? cluster.localAgentsHashKey() : null;
    Story ofHash =
        localKey == null
            ? null
            : client.story(query(hashing(localKey)), TraceCommand::printProgress);
    print(ofHash != null && story.mayBeHashed() ? ofHash : story, subject);
    if (ofHash != null && !story.mayBeHashed() && !ofHash.matches().isEmpty()) {
      Out.lines("\nThe cluster's own hash key finds these too.");
      print(ofHash, "the hash of " + subject);
    }
    return Exit.OK;
  }

  private void print(Story story, String subject) {
    if (json) {
      Out.json(story);
    } else {
      Out.lines(StoryText.of(story, subject, full));
    }
  }

  private StoryQuery query(UnaryOperator<String> hidden) {
    int idAt = actor == null ? 0 : actor.indexOf('/') + 1;
    try {
      return new StoryQuery(
          key == null ? null : hidden.apply(key),
          field,
          actor == null ? null : actor.substring(0, idAt) + hidden.apply(actor.substring(idAt)),
          since,
          from,
          to,
          why,
          after,
          limit,
          StoryQuery.Page.parse(page));
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
  }

  private static UnaryOperator<String> hashing(Path keyFile) {
    if (!Files.exists(keyFile)) {
      throw Refusal.badInput("there is no hash key at " + keyFile);
    }
    KeyedHash hash =
        KeyedHash.load(
            keyFile,
            problem -> {
              throw Refusal.badInput(problem);
            });
    return value -> String.valueOf(hash.of(value));
  }

  private static void printProgress(Story unfinished) {
    System.err.println(StoryText.progressOf(unfinished));
  }
}
