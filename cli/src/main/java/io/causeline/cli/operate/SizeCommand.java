package io.causeline.cli.operate;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Table;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "size",
    description =
        "Watch the present load, and forecast the disk and cores that each monitor needs.")
public final class SizeCommand implements Callable<Integer> {
  private static final int DAYS_MOST = 3_650;
  private static final int SECONDS_LEAST = 20;

  @Mixin ClusterOptions cluster;

  @Option(
      names = "--days",
      required = true,
      paramLabel = "N",
      description = "How far back the archive is to reach.")
  double days;

  @Option(names = "--seconds", paramLabel = "N", description = "How long to watch. Default: 60.")
  int seconds = 60;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!(days > 0 && days <= DAYS_MOST)) {
      throw Refusal.badInput("--days must be above 0, and at most " + DAYS_MOST);
    } else if (seconds < SECONDS_LEAST) {
      throw Refusal.badInput("--seconds must be at least " + SECONDS_LEAST);
    }
    ApiClient client = cluster.client();
    Forecast.Reading first = read(client);
    System.err.println("Watching the load for " + seconds + " s...");
    Thread.sleep(Duration.ofSeconds(seconds).toMillis());
    Forecast forecast = Forecast.of(days, first, read(client));
    if (json) {
      Out.json(forecast);
    } else {
      Out.lines(describe(forecast));
    }
    return Exit.OK;
  }

  private static Forecast.Reading read(ApiClient client) {
    return new Forecast.Reading(client.status(), client.stored().reportBytes());
  }

  static String describe(Forecast it) {
    Table table = new Table("each of " + it.monitors(), "needs", "");
    long hours = (long) Math.ceil(24 * it.days());
    table.row("archive", size(it.archiveBytes()), "--archive-size, with --archive-hours " + hours);
    table.row("log", size(it.logBytes()), "--log-size, for 10 minutes");
    table.row("state", size(it.stateBytes()), "with checkpoints, if it grows no more");
    table.row("reports", size(it.reportBytes()), "at the present rate");
    table.row("disk", size(it.diskBytes()), "in all, with the reserve that must stay free");
    table.row("heap", size(it.archiveHeapBytes()), "at least, to index that archive");
    table.row(
        "cores", it.cores(), it.monitors() > 2 ? "half idle with two monitors down" : "half idle");
    return String.format(
        Locale.ROOT,
        "%,d messages a second take %.2f cores, and %d bytes a message in all archives.%n%n%s",
        it.messagesPerSecond(),
        it.coresInUse(),
        it.archiveBytesPerMessage(),
        table);
  }

  /** As the monitors' options take it, rounded up to three digits. */
  private static String size(long bytes) {
    int unit = bytes >= 1L << 40 ? 2 : bytes >= 1L << 30 ? 1 : 0;
    BigDecimal amount =
        BigDecimal.valueOf(bytes / (double) (1L << (20 + 10 * unit)))
            .setScale(unit == 0 ? 0 : 2, RoundingMode.UP)
            .round(new MathContext(3, RoundingMode.UP));
    return amount.stripTrailingZeros().toPlainString() + "mgt".charAt(unit);
  }
}
