package io.causeline.cli;

import io.causeline.wire.GateRoll;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipFile;

/** Runs the gate's command, and tells what the processes that it leaves may still do. */
final class GatedJvms {
  /** The agent's jar has it in another package than its source. */
  private static final String SENDER = ".recorder.Shipper";

  private static final List<String> ACTOR_SYSTEMS =
      List.of("org/apache/pekko/actor/ActorSystem.class", "akka/actor/ActorSystem.class");

  private final Offspring offspring = new Offspring();
  private final Path roll;

  GatedJvms(Path folder) throws IOException {
    roll = Files.createFile(folder.resolve("roll"));
  }

  /** Every JVM reads this variable, so the agent also reaches those that a build tool forks. */
  int run(List<String> command, AgentFlag agent) throws IOException, InterruptedException {
    ProcessBuilder builder = offspring.marked(command).inheritIO();
    String options = "\"%s\" \"-D%s=%s\"".formatted(agent, GateRoll.PROPERTY, roll);
    builder.environment().merge("JAVA_TOOL_OPTIONS", options, (own, added) -> own + " " + added);
    return builder.start().waitFor();
  }

  /** How many JVMs have started an actor system, whether or not they reached the monitor. */
  long withActors() throws IOException {
    return Files.size(roll);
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
  static boolean hasFramework(ProcessHandle process) {
    try (Stream<Path> open = Files.list(Path.of("/proc", String.valueOf(process.pid()), "fd"))) {
      return open.filter(Files::isRegularFile).anyMatch(GatedJvms::isFramework);
    } catch (IOException | UncheckedIOException ended) {
      return false;
    }
  }

  private static boolean isFramework(Path file) {
    try (ZipFile jar = new ZipFile(file.toFile())) {
      return ACTOR_SYSTEMS.stream().anyMatch(name -> jar.getEntry(name) != null);
    } catch (IOException noJar) {
      return false;
    }
  }
}
