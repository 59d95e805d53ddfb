package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Each command line that the manual shows names only commands and options that exist. */
class ManualTest {
  /** It ends with its line, its code span, a comment, a pipe, or the gate's own command. */
  private static final Pattern COMMAND =
      Pattern.compile(
          "(?:^|`|\\$ |\\$\\()(?:\\./)?causeline ([a-z].*?)(?=$|[`#|)]| -- )", Pattern.MULTILINE);

  private final CommandLine causeline = Main.commandLine();

  @Test
  void itsCommandsExist() throws IOException {
    StringBuilder manual = new StringBuilder(Files.readString(Path.of("../README.md")));
    try (DirectoryStream<Path> pages = Files.newDirectoryStream(Path.of("../docs"), "*.md")) {
      for (Path page : pages) {
        manual.append(Files.readString(page));
      }
    }
    List<String> lines =
        COMMAND
            .matcher(manual.toString().replace("\\\n", " "))
            .results()
            .map(line -> line.group(1))
            .toList();

    assertThat(lines).hasSizeGreaterThan(50);
    assertThat(lines.stream().flatMap(line -> unknownIn(line).stream())).isEmpty();
  }

  @Test
  void aMisspeltOneWouldBeFound() {
    assertThat(unknownIn("rules aply a.rules")).isNotEmpty();
    assertThat(unknownIn("rules apply a.rules --strikt")).hasSize(1);
  }

  private List<String> unknownIn(String line) {
    List<String> unknown = new ArrayList<>();
    CommandLine command = causeline;
    for (String word : line.strip().split(" +", -1)) {
      CommandLine below = command.getSubcommands().get(word);
      var spec = command.getCommandSpec();
      boolean mustBeCommand =
          !spec.subcommands().isEmpty() && !(command.getCommand() instanceof Callable);
      if (below != null) {
        command = below;
      } else if (word.startsWith("--") ? spec.findOption(word) == null : mustBeCommand) {
        unknown.add(word + " in: " + line);
      }
    }
    return unknown;
  }
}
