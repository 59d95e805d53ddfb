package io.causeline.cli.gate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.causeline.api.Refusal;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Knows all that a command has started, whoever is its parent now, by marks that it inherits. */
final class Offspring {
  private static final String MARK = "CAUSELINE_GATE";
  private static final Pattern NO_LIMIT = Pattern.compile("Max file size +unlimited");

  private final String token = UUID.randomUUID().toString();

  /**
   * The second mark is a limit on a file's size, of over 2^59 bytes. A process that sets its title
   * overwrites its environment, and none can be read during an exec.
   */
  private final long limit = ThreadLocalRandom.current().nextLong(1L << 59, 1L << 60);

  private final Set<String> strangers = new HashSet<>();

  ProcessBuilder marked(List<String> command) throws IOException, InterruptedException {
    var lookUp = new ProcessBuilder("/bin/sh", "-c", "command -v -- \"$0\"", command.get(0));
    if (lookUp.redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor() != 0) {
      throw Refusal.badInput("cannot run " + command.get(0) + ": no such program");
    }
    // A shell would set the limit too, but drops or rewrites some variables.
    List<String> words = new ArrayList<>();
    if (NO_LIMIT.matcher(read(ProcessHandle.current().pid(), "limits")).find()) {
      words.addAll(List.of("prlimit", "--fsize=" + limit + ":", "--"));
    }
    words.addAll(command);
    ProcessBuilder builder = new ProcessBuilder(words);
    CallersEnvironment.restore(builder.environment());
    builder.environment().put(MARK, token);
    return builder;
  }

  /**
   * A process that ends between the listing and the reading may have left a child that is not
   * listed. So this lists again, until no newly listed process has ended.
   */
  List<ProcessHandle> running() {
    List<ProcessHandle> found = new ArrayList<>();
    Set<String> listed = new HashSet<>();
    // The second listing also finds a child whose id has wrapped around to below its parent's.
    for (int calmListings = 0; calmListings < 2; calmListings++) {
      for (String name : allIds()) {
        if (listed.add(name)) {
          long pid = Long.parseLong(name);
          boolean marked = isMarked(pid);
          Optional<ProcessHandle> process = ProcessHandle.of(pid);
          if (process.isEmpty() || hasEnded(pid)) {
            calmListings = -1;
          } else if (marked) {
            found.add(process.get());
          }
        }
      }
    }
    return found;
  }

  /** A quick look for those that run now, which reads no other process twice. */
  List<Long> glance() {
    Set<String> all = Set.copyOf(allIds());
    strangers.retainAll(all);
    List<Long> found = new ArrayList<>();
    for (String name : all) {
      if (strangers.contains(name)) {
        continue;
      }
      long pid = Long.parseLong(name);
      if (isMarked(pid)) {
        found.add(pid);
      } else if (!read(pid, "cmdline").isEmpty() && !isMarked(pid)) {
        // The first reading may have fallen in an exec.
        strangers.add(name);
      }
    }
    return found;
  }

  private static List<String> allIds() {
    return Stream.of(Objects.requireNonNullElse(new File("/proc").list(), new String[0]))
        .filter(name -> Character.isDigit(name.charAt(0)))
        .toList();
  }

  private boolean isMarked(long pid) {
    return read(pid, "limits").contains(" " + limit + " ") || read(pid, "environ").contains(token);
  }

  /** One that no parent has collected is still listed. */
  private static boolean hasEnded(long pid) {
    String status = read(pid, "status");
    return status.isEmpty() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
  }

  static String read(long pid, String file) {
    try {
      return Files.readString(Path.of("/proc", String.valueOf(pid), file), ISO_8859_1);
    } catch (IOException endedOrAnotherUsers) {
      return "";
    }
  }
}
