package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.causeline.agent.weave.Rebrand;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A test application in a JVM of its own. The system properties {@code framework} (a folder of
 * jars) and {@code jdk} choose what it runs on; the defaults are the build's own.
 */
final class App implements AutoCloseable {
  /** Any agent may be the one that clears up after a JVM that was killed long before this began. */
  private static final String OF_AN_EARLIER_TEST =
      "causeline: removing .*, since no agent that can ship it has come for 10 minutes\n";

  /** On two cores the test's own monitor can be slow to answer. Only then is this left out. */
  private static final String OF_A_SLOW_MONITOR =
      "causeline: .* cannot use monitor .*: it does not answer.*\ncauseline: reached monitor .*\n";

  static final Path AGENT = Path.of("target", "causeline-agent.jar").toAbsolutePath();
  static final Path TEST_CLASSES = Path.of("target", "test-classes").toAbsolutePath();

  private static final List<String> BUILD_JARS =
      Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
          .filter(entry -> entry.endsWith(".jar") && !entry.matches(".*causeline-[^/]*"))
          .toList();

  private static final int PATIENCE_SECONDS = 180;

  private final long startedAt = System.nanoTime();
  private final Process process;
  private final Path errors;
  private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();
  private final Thread reader;

  /** One line of the application's own log: a receive and what really caused it. */
  record Logged(
      String scenario, String kind, String actor, String id, Set<String> causes, String sender) {}

  /** How a run ended. */
  record Result(List<String> output, String errors) {
    List<Logged> log() {
      return output.stream()
          .filter(line -> line.startsWith("LOG\t"))
          .map(line -> line.split("\t", -1))
          .map(
              f ->
                  new Logged(f[1], f[2], f[3], f[4], new TreeSet<>(List.of(f[5].split(","))), f[6]))
          .toList();
    }

    /** The rest of the line that begins with this word. */
    String value(String key) {
      String line = output.stream().filter(l -> l.startsWith(key + " ")).findFirst().orElseThrow();
      return line.substring(key.length() + 1);
    }
  }

  App(List<String> jvmOptions, String classPath, String main, String... arguments)
      throws IOException {
    List<String> command = new ArrayList<>(List.of(java()));
    command.addAll(List.of("-Xmx384m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    command.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=off");
    command.add(lane(Integer.getInteger("lane-percent", 100)));
    command.add("-Dcauseline.test.generate-at-once=" + System.getProperty("generate", "true"));
    command.add("-Dcauseline.test.check-standstills=true");
    command.add("-Dskip=" + System.getProperty("skip", ""));
    command.add("-Dcauseline.test.any-build=" + Boolean.getBoolean("any-build"));
    if (classPath.contains("agrona-2.")) {
      // Pekko 2's remoting needs this, with or without the agent.
      command.add("--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED");
    }
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", classPath, "testapp." + main));
    command.addAll(List.of(arguments));
    errors = Files.createTempFile(Path.of("target"), main, ".err");
    process = new ProcessBuilder(command).redirectError(errors.toFile()).start();
    reader =
        new Thread(() -> process.inputReader(StandardCharsets.UTF_8).lines().forEach(lines::add));
    reader.start();
  }

  /** Skips the test if the run is without its scene, for want of a module. */
  static void assumePlayed(String scene) {
    assumeTrue(plays(scene));
  }

  static boolean plays(String scene) {
    return !List.of(System.getProperty("skip", "").split(",")).contains(scene);
  }

  static String java() {
    String jdk = System.getProperty("jdk", System.getProperty("java.home"));
    return Path.of(jdk, "bin", "java").toString();
  }

  static Result run(List<String> jvmOptions, String main, String... arguments) throws Exception {
    try (App app = new App(jvmOptions, classPath(), main, arguments)) {
      return app.finish();
    }
  }

  static String agent(FakeMonitor monitor, String name) {
    return agent(AGENT, monitor.address(), name);
  }

  static String agent(Path jar, String monitors, String name) {
    return "-javaagent:" + jar + "=monitors=" + monitors + ",name=" + name;
  }

  /**
   * Pekko 2 stops even a local system's actors at the exit, which adds records. This option turns
   * that off, and leaves any other framework's hook on.
   */
  static String noStopsAtExit() throws IOException {
    boolean isPekko2 = classPath().contains("pekko-actor_2.13-2.");
    return "-Dpekko.coordinated-shutdown.run-by-jvm-shutdown-hook=" + (isPekko2 ? "off" : "on");
  }

  /** The JVM option that keeps to the short path at this share of the hooks. */
  static String lane(int percent) {
    return "-Dcauseline.test.lane-percent=" + percent;
  }

  /** The JVM options that give the framework a setting, whether it is Pekko or Akka. */
  static List<String> setting(String belowRoot) {
    return List.of("-Dpekko." + belowRoot, "-Dakka." + belowRoot);
  }

  static String buildJar(String artifact) {
    return BUILD_JARS.stream().filter(jar -> jar.contains(artifact)).findFirst().orElseThrow();
  }

  static String classPath() throws IOException {
    return classPath(System.getProperty("framework"));
  }

  /** The test application and a framework: the build's own if {@code folder} is null. */
  static String classPath(@Nullable String folder) throws IOException {
    if (folder == null) {
      return classPathWith(buildJars());
    }
    try (Stream<Path> jars = Files.list(Path.of(folder))) {
      return classPathWith(jars.map(Path::toString).toList());
    }
  }

  static List<String> buildJars() {
    return BUILD_JARS.stream().filter(jar -> !jar.contains("opentelemetry")).toList();
  }

  /** The test application and these jars. */
  static String classPathWith(List<String> jars) throws IOException {
    List<String> entries = new ArrayList<>(jars);
    // Only one copy: with two, the application would be too large to read at once.
    // agent/on-jars has compiled its own.
    if (entries.stream().anyMatch(jar -> jar.contains("akka-actor_"))) {
      entries.add(rebrandedClasses().toString());
    } else if (entries.stream().noneMatch(entry -> entry.endsWith("on-jars/classes"))) {
      entries.add(TEST_CLASSES.toString());
    }
    return String.join(File.pathSeparator, entries);
  }

  /** Sends a line to the application and returns the next that it prints. */
  String ask(String line) throws InterruptedException, IOException {
    process.getOutputStream().write((line + "\n").getBytes(StandardCharsets.UTF_8));
    process.getOutputStream().flush();
    String answer = lines.poll(PATIENCE_SECONDS, TimeUnit.SECONDS);
    if (answer == null) {
      throw new AssertionError("no answer to '" + line + "'" + whereItIs());
    }
    return answer;
  }

  /** Closes the application's input and waits for it to exit by itself, successfully. */
  Result finish() throws InterruptedException, IOException {
    process.getOutputStream().close();
    boolean exited = process.waitFor(PATIENCE_SECONDS, TimeUnit.SECONDS);
    if (!exited) {
      throw new AssertionError("no exit" + whereItIs());
    }
    String said = Files.readString(errors);
    assertThat(process.exitValue()).as("a clean exit:%n%s", said).isZero();
    reader.join();
    for (long left = Silences.longOnesSince(startedAt); left > 0; left--) {
      said = said.replaceFirst(OF_A_SLOW_MONITOR, "");
    }
    return new Result(List.copyOf(lines), said.replaceAll(OF_AN_EARLIER_TEST, ""));
  }

  /** A hang may not come again, so its report holds all that can be learned from outside. */
  private String whereItIs() throws IOException {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Process dump =
        new ProcessBuilder(jcmd.toString(), "" + process.pid(), "Thread.print")
            .redirectErrorStream(true)
            .start();
    byte[] threads = dump.getInputStream().readAllBytes();
    return "\n" + Files.readString(errors) + new String(threads, StandardCharsets.UTF_8);
  }

  @Override
  public void close() throws IOException {
    // The process's own method would close the output under its reader.
    process.toHandle().destroyForcibly();
    Files.delete(errors);
  }

  private static synchronized Path rebrandedClasses() throws IOException {
    Path folder =
        Path.of("target", "akka-test-classes", Long.toString(ProcessHandle.current().pid()));
    if (!Files.exists(folder)) {
      copyTestClasses(folder);
      rebrand(TEST_CLASSES.resolve("testapp"), folder.resolve("testapp"));
      rebrand(TEST_CLASSES.resolve("org/apache/pekko/connector"), folder.resolve("akka/connector"));
    }
    return folder;
  }

  private static void copyTestClasses(Path to) throws IOException {
    Files.createDirectories(to.getParent());
    try (Stream<Path> files = Files.walk(TEST_CLASSES)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(TEST_CLASSES.relativize(file)));
      }
    }
  }

  private static void rebrand(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    try (Stream<Path> classes = Files.list(from)) {
      for (Path file : classes.toList()) {
        Files.write(to.resolve(file.getFileName()), Rebrand.toAkka(Files.readAllBytes(file)));
      }
    }
  }
}
