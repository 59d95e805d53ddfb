package io.causeline.cli.operate;

import static java.util.Objects.requireNonNullElse;

import io.causeline.api.ApiClient;
import io.causeline.api.StorageUse;
import io.causeline.cli.cluster.ChangeOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Size;
import io.causeline.cli.terminal.Table;
import io.causeline.ledger.Retention;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "retention",
    description = {
      "Show or set how long reports, gaps and ended nodes are kept.",
      "What is past a limit is deleted for good. 'none' lifts a limit, and one that is not given stays."
    })
public final class RetentionCommand implements Callable<Integer> {
  private static final long HOUR_SECONDS = 3_600;
  private static final long DAY_SECONDS = 24 * HOUR_SECONDS;
  private static final String NONE = "none";

  @Mixin ChangeOptions cluster;

  @Option(
      names = "--reports",
      paramLabel = "AGE",
      converter = Age.class,
      description = "Such as 12h or 90d, from when a report was settled.")
  @Nullable Long reportSeconds;

  @Option(
      names = "--reports-size",
      paramLabel = "SIZE",
      converter = Bytes.class,
      description = "Such as 50g. The oldest reports go first.")
  @Nullable Long reportBytes;

  @Option(
      names = "--gaps",
      paramLabel = "AGE",
      converter = Age.class,
      description = "From a gap's end. Open gaps stay.")
  @Nullable Long gapSeconds;

  @Option(
      names = "--nodes",
      paramLabel = "AGE",
      converter = Age.class,
      description = "From a node's end.")
  @Nullable Long nodeSeconds;

  @Override
  public Integer call() throws IOException {
    ApiClient client = cluster.client();
    StorageUse stored = client.stored();
    Retention old = stored.retention();
    Retention kept =
        new Retention(
            requireNonNullElse(reportSeconds, old.reportSeconds()),
            requireNonNullElse(reportBytes, old.reportBytes()),
            requireNonNullElse(gapSeconds, old.gapSeconds()),
            requireNonNullElse(nodeSeconds, old.nodeSeconds()));
    if (!kept.equals(old)) {
      client.retain(kept);
    }
    String size = kept.reportBytes() == 0 ? NONE : megabytes(kept.reportBytes());
    Table table = new Table("", "stored", "age limit", "size limit");
    table.row(
        "reports",
        stored.reports() + ", " + megabytes(stored.reportBytes()),
        age(kept.reportSeconds()),
        size);
    table.row("gaps", String.valueOf(stored.gaps()), age(kept.gapSeconds()), "");
    table.row("nodes", String.valueOf(stored.nodes()), age(kept.nodeSeconds()), "");
    Out.lines(table.toString());
    return Exit.OK;
  }

  private static String age(long seconds) {
    if (seconds == 0) {
      return NONE;
    }
    return seconds % DAY_SECONDS == 0 ? seconds / DAY_SECONDS + "d" : seconds / HOUR_SECONDS + "h";
  }

  private static String megabytes(long bytes) {
    return Math.round(bytes / (double) (1 << 20)) + " MB";
  }

  /** Reads an age as seconds, or no limit as 0. */
  static final class Age implements ITypeConverter<Long> {
    private static final Pattern FORM = Pattern.compile("([1-9]\\d{0,5}) ?(h|hours?|d|days?)");

    @Override
    public Long convert(String text) {
      String word = text.strip().toLowerCase(Locale.ROOT);
      Matcher age = FORM.matcher(word);
      if (age.matches()) {
        return Long.parseLong(age.group(1))
            * (age.group(2).startsWith("h") ? HOUR_SECONDS : DAY_SECONDS);
      } else if (word.equals(NONE)) {
        return 0L;
      }
      throw new TypeConversionException("'" + text + "' is not an age such as 12h or 90d, or none");
    }
  }

  /** Reads a size, or no limit as 0. A size of nothing is passed on as one byte, to be refused. */
  static final class Bytes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return text.strip().equalsIgnoreCase(NONE) ? 0 : Math.max(1, new Size().convert(text));
    }
  }
}
