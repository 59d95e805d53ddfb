package io.causeline.cli.gate;

import io.causeline.cli.cluster.AgentFlag;
import io.causeline.cli.cluster.Home;
import io.causeline.wire.gate.GateRoll;
import io.causeline.wire.gate.TestEnd;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Runs the gate's command, and tells what the processes that it leaves may still do. */
final class GatedJvms {
  /** The agent's jar has it in another package than its source. */
  private static final String SENDER = ".recorder.Shipper";

  private static final List<String> ACTOR_SYSTEMS =
      List.of("org/apache/pekko/actor/ActorSystem.class", "akka/actor/ActorSystem.class");

  /** The framework's jar inside an application's, as Spring Boot packs it. */
  private static final Pattern INNER_JAR = Pattern.compile("(.*/)?(pekko|akka)-actor_[^/]*\\.jar");

  private static final String OPTION = "-D" + GateRoll.PROPERTY;

  /** A JVM reads options from these variables alone. */
  private static final Pattern IN_VARIABLE =
      Pattern.compile(
          "(^|\0)(JAVA_TOOL_OPTIONS|JDK_JAVA_OPTIONS|_JAVA_OPTIONS)=[^\0]*"
              + Pattern.quote(OPTION));

  /** Starting an actor system takes a JVM several times as long. */
  private static final long WATCH_MILLIS = 50;

  private final Offspring offspring = new Offspring();
  private final Set<Long> withoutAgent = new TreeSet<>();
  private final Set<Long> unableToSign = new HashSet<>();
  private final Set<Map<String, Object>> otherFiles = new HashSet<>();
  private final Path roll;
  private final Path ends;

  GatedJvms(Path folder) throws IOException {
    roll = Files.createFile(folder.resolve("roll"));
    ends = Files.createFile(Path.of(roll + TestEnd.SUFFIX));
  }

  /** Every JVM reads this variable, so the agent also reaches those that a build tool forks. */
  int run(List<String> command, AgentFlag agent) throws IOException, InterruptedException {
    ProcessBuilder builder = offspring.marked(command).inheritIO();
    String options = "\"%s\" \"-D%s=%s\"".formatted(agent, GateRoll.PROPERTY, roll);
    builder.environment().merge("JAVA_TOOL_OPTIONS", options, (own, added) -> own + " " + added);
    Process process = builder.start();
    while (!process.waitFor(WATCH_MILLIS, TimeUnit.MILLISECONDS)) {
      watch();
    }
    return process.exitValue();
  }

  /** Notes the JVMs that would leave no trace once they have ended. */
  void watch() {
    for (long pid : offspring.glance()) {
      if (unableToSign.contains(pid) || !isJvm(pid)) {
        continue;
      }
      String words = Offspring.read(pid, "cmdline");
      if (words.contains(SENDER) || words.contains(Home.MAIN_CLASS)) {
        continue;
      }
      if (showsAgent(pid, words)) {
        // With its options in a file, it opens its jars before its agent opens the roll.
        withoutAgent.remove(pid);
        if (hasThread(pid, GateRoll.THREAD)) {
          unableToSign.add(pid);
        }
      } else if (isJvm(pid) && hasFramework(pid)) {
        // One that is exiting shows no options, and is then no JVM any more.
        withoutAgent.add(pid);
      }
    }
  }

  /** The ids of the JVMs that had the framework and not the gate's agent. */
  Set<Long> withoutAgent() {
    return withoutAgent;
  }

  private boolean showsAgent(long pid, String words) {
    return words.contains("\0" + OPTION)
        || IN_VARIABLE.matcher(Offspring.read(pid, "environ")).find()
        || hasOpen(pid, this::isRoll);
  }

  private boolean isRoll(Path descriptor) {
    try {
      return Files.isSameFile(descriptor, roll);
    } catch (IOException closed) {
      return false;
    }
  }

  private static boolean isJvm(long pid) {
    return Offspring.read(pid, "maps").contains("/libjvm.so");
  }

  private static boolean hasThread(long pid, String name) {
    String[] threads = new File("/proc/" + pid + "/task").list();
    return threads != null
        && Stream.of(threads)
            .anyMatch(id -> Offspring.read(pid, "task/" + id + "/comm").strip().equals(name));
  }

  /** How many JVMs have started an actor system, whether or not they reached the monitor. */
  long withActors() throws IOException {
    return Files.size(roll) + unableToSign.size();
  }

  /** When tests and actor systems have ended. */
  List<TestEnd> ends() throws IOException {
    return new String(Files.readAllBytes(ends), StandardCharsets.UTF_8)
        .lines()
        .map(TestEnd::parse)
        .filter(Objects::nonNull)
        .toList();
  }

  /** The command's processes that still run. Any of them may yet start an actor system. */
  List<ProcessHandle> left() {
    return offspring.running();
  }

  /** Whether an agent's process still runs. The monitor knows none that has yet to connect. */
  boolean maySendMore() {
    return left().stream().anyMatch(it -> Offspring.read(it.pid(), "cmdline").contains(SENDER));
  }

  /**
   * Tells an application from a build tool's daemon. A JVM opens every jar of its class path to
   * find the agent, which comes last.
   */
  boolean hasFramework(long pid) {
    return hasOpen(pid, this::isFramework);
  }

  private static boolean hasOpen(long pid, Predicate<Path> wanted) {
    try (Stream<Path> open = Files.list(Path.of("/proc", String.valueOf(pid), "fd"))) {
      return open.filter(Files::isRegularFile).anyMatch(wanted);
    } catch (IOException | UncheckedIOException ended) {
      return false;
    }
  }

  private boolean isFramework(Path descriptor) {
    try {
      var file = Files.readAttributes(descriptor, "fileKey,size");
      if (otherFiles.contains(file)) {
        return false;
      }
      boolean found = holdsFramework(descriptor);
      // The process may have given the descriptor to another file meanwhile.
      if (!found && file.equals(Files.readAttributes(descriptor, "fileKey,size"))) {
        otherFiles.add(file);
      }
      return found;
    } catch (IOException closed) {
      return false;
    }
  }

  private static boolean holdsFramework(Path file) {
    try (ZipFile jar = new ZipFile(file.toFile())) {
      return ACTOR_SYSTEMS.stream().anyMatch(name -> jar.getEntry(name) != null)
          || jar.stream()
              .map(ZipEntry::getName)
              .anyMatch(it -> it.endsWith(".jar") && INNER_JAR.matcher(it).matches());
    } catch (IOException noJar) {
      return false;
    }
  }
}
