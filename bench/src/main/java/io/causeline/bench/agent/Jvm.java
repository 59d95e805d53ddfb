package io.causeline.bench.agent;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** An application's JVM, pinned to cores. It reports on standard output, a line at a time. */
final class Jvm implements AutoCloseable {
  private static final Path ROOT = Path.of(System.getProperty("causeline.root", "."));
  private static final Path BENCH_JAR = ROOT.resolve("bench/target/causeline-bench.jar");
  private static final int MINUTES_MAX = 10;

  private final Process process;
  private final BufferedReader output;

  Jvm(Cores cores, List<String> flags, Class<?> main, Object... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("taskset", "-c", cores.toString()));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xms1g", "-Xmx1g", "-XX:+AlwaysPreTouch", "-XX:-UsePerfData"));
    command.add("-Dslf4j.internal.verbosity=ERROR");
    command.addAll(flags);
    command.addAll(List.of("-cp", BENCH_JAR.toString(), main.getName()));
    Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    output = process.inputReader();
    CompletableFuture.delayedExecutor(MINUTES_MAX, TimeUnit.MINUTES)
        .execute(process::destroyForcibly);
  }

  /** A run of neighbours among the cores that this process was started on. */
  record Cores(int first, int count) {
    private static final List<String> ALLOWED = allowed();

    private static List<String> allowed() {
      try {
        String status = Files.readString(Path.of("/proc/self/status"));
        String hex = status.replaceFirst("(?s).*Cpus_allowed:\\s*(\\S+).*", "$1").replace(",", "");
        BigInteger mask = new BigInteger(hex, 16);
        return IntStream.range(0, mask.bitLength())
            .filter(mask::testBit)
            .mapToObj(String::valueOf)
            .toList();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    Cores half(int which) {
      return new Cores(first + which * count / 2, count / 2);
    }

    @Override
    public String toString() {
      return String.join(",", ALLOWED.subList(first, first + count));
    }
  }

  static String causeline(Sink sink) {
    Path jar = ROOT.resolve("agent/target/causeline-agent.jar");
    return "-javaagent:" + jar + "=monitors=" + sink.address();
  }

  /** With no exporters, so that carrying the context is all that it does. */
  static List<String> openTelemetry() {
    return List.of(
        "-javaagent:" + ROOT.resolve("bench/target/opentelemetry-javaagent.jar"),
        "-Dotel.javaagent.logging=none",
        "-Dotel.traces.exporter=none",
        "-Dotel.metrics.exporter=none",
        "-Dotel.logs.exporter=none");
  }

  /** Waits for the line that begins with this word, and returns the numbers on it. */
  double[] await(String word) throws IOException {
    for (String line; (line = output.readLine()) != null; ) {
      String[] words = line.split(" ");
      if (words[0].equals(word)) {
        return Arrays.stream(words).skip(1).mapToDouble(Double::parseDouble).toArray();
      }
      System.err.println(line);
    }
    throw new IOException("the application ended before it said '" + word + "'");
  }

  /** Lets an application that is ready begin. */
  void go() throws IOException {
    process.getOutputStream().write('\n');
    process.getOutputStream().flush();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
