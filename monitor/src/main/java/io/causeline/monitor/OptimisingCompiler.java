package io.causeline.monitor;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Leaves the JVM's optimising compiler little more than the time that cores have to spare. It would
 * take a third of a cold or overloaded monitor's. The JVM's own option lowers the quick compiler
 * too, which a cold monitor needs at once. See journal/decisions/cold-monitors.md.
 */
public final class OptimisingCompiler {
  /** A monitor that is never idle still gives each of its threads about 3% of a core. */
  private static final String NICENESS = "15";

  private OptimisingCompiler() {}

  /** It needs Linux and {@code renice}, and does nothing without them. */
  public static void lowerPriority() {
    List<String> command = new ArrayList<>(List.of("renice", NICENESS, "-p"));
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) {
          command.add(thread.getFileName().toString());
        }
      }
      new ProcessBuilder(command)
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start();
    } catch (IOException e) {
      LoggerFactory.getLogger(OptimisingCompiler.class).debug("the compiler keeps its priority", e);
    }
  }
}
