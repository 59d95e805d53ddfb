package io.causeline.cli.rules;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.api.StudiesClient;
import io.causeline.report.study.Period;
import io.causeline.report.study.Progress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Says which time a study of recorded traffic reads. */
class PeriodOptions {
  /** For a command whose {@code --from} names no message. */
  static final class WithFrom extends PeriodOptions {
    @Option(names = "--from", paramLabel = "TIME", description = "Read from this RFC 3339 time.")
    @Nullable Instant from;

    @Override
    @Nullable Instant from() {
      return from;
    }
  }

  private static final long PROGRESS_EVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

  @Option(
      names = "--since",
      paramLabel = "AGE",
      description = "How far back to read, such as 2h. Default: " + Period.SINCE_USUAL + ".")
  @Nullable String since;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "Read up to this RFC 3339 time. Default: now.")
  @Nullable Instant to;

  @Option(
      names = "--for",
      paramLabel = "LENGTH",
      description = "Follow live traffic for so long, in place of the past.")
  @Nullable String lasting;

  private long toldAt = System.nanoTime();

  @Nullable Instant from() {
    return null;
  }

  Period period() {
    try {
      return new Period(since, from(), to, lasting);
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
  }

  StudiesClient studies(ApiClient client) {
    return new StudiesClient(client, this::tell);
  }

  private void tell(Progress progress) {
    if (System.nanoTime() - toldAt >= PROGRESS_EVERY_NANOS) {
      toldAt = System.nanoTime();
      System.err.printf(
          "Read up to %s, of %s%s%n",
          seconds(progress.reached()),
          seconds(progress.to()),
          progress.waiting() ? ". It waits for checking, or for another study" : "");
    }
  }

  static Instant seconds(Instant time) {
    return time.truncatedTo(ChronoUnit.SECONDS);
  }
}
