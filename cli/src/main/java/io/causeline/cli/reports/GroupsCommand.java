package io.causeline.cli.reports;

import io.causeline.cli.cluster.ChangeOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "groups",
    description =
        "Silence a known bug, or hear if it comes back. 'reports --groups' lists the groups.",
    synopsisSubcommandLabel = "COMMAND")
public final class GroupsCommand {
  /** Names a group. */
  static final class Group {
    @Parameters(paramLabel = "ID", description = "The group's id, or its first 6 digits or more.")
    String id;
  }

  @Command(name = "mute", description = "Store and count its new reports, but alert nobody.")
  int mute(
      @Mixin ChangeOptions cluster,
      @Mixin Group group,
      @Option(
              names = "--for",
              paramLabel = "TIME",
              converter = Seconds.class,
              description = "Such as 30m or 7d. Default: until it is resolved or reopened.")
          long seconds)
      throws IOException {
    String id = cluster.client().muteGroup(group.id, seconds, cluster.note);
    Out.line("Muted the group " + id + ". Its reports are still stored and counted");
    return Exit.OK;
  }

  @Command(
      name = "resolve",
      description = "Say that it is fixed. A later violation alerts as a regression.")
  int resolve(@Mixin ChangeOptions cluster, @Mixin Group group) throws IOException {
    String id = cluster.client().resolveGroup(group.id, cluster.note);
    Out.line("Resolved the group " + id + ". It alerts if it comes back");
    return Exit.OK;
  }

  @Command(name = "reopen", aliases = "unmute", description = "Take back a mute or a resolve.")
  int reopen(@Mixin ChangeOptions cluster, @Mixin Group group) throws IOException {
    Out.line("Reopened the group " + cluster.client().reopenGroup(group.id));
    return Exit.OK;
  }

  /** Reads a length of time. */
  static final class Seconds implements ITypeConverter<Long> {
    private static final Pattern FORM = Pattern.compile("([1-9]\\d{0,8})([smhd])");
    private static final Map<String, Long> UNITS =
        Map.of("s", 1L, "m", 60L, "h", 3_600L, "d", 86_400L);

    @Override
    public Long convert(String text) {
      Matcher time = FORM.matcher(text);
      if (!time.matches()) {
        throw new TypeConversionException(
            "'" + text + "' is not a time such as 90s, 30m, 12h or 7d");
      }
      return Long.parseLong(time.group(1)) * Objects.requireNonNull(UNITS.get(time.group(2)));
    }
  }
}
