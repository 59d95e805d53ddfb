package io.causeline.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Five {@link LedgerProcess}es, and a record of what they have acknowledged. */
final class ProcessCluster implements AutoCloseable {
  static final int SIZE = 5;

  record Ack(long atNanos, long waitedMicros) {}

  private record Running(Process process, BlockingQueue<String> answers) {}

  final Set<Integer> acknowledged = ConcurrentHashMap.newKeySet();
  final Queue<Ack> acks = new ConcurrentLinkedQueue<>();
  volatile int latest = -1;

  private final Path root;
  private final int reportsEachTime;
  private final int entriesKept;
  private final List<Integer> ports =
      IntStream.generate(TestCluster::freePort).limit(SIZE).boxed().toList();
  private final Map<Integer, Running> running = new ConcurrentHashMap<>();
  private int starts;

  ProcessCluster(Path root, int reportsEachTime, int entriesKept) {
    this.root = root;
    this.reportsEachTime = reportsEachTime;
    this.entriesKept = entriesKept;
  }

  Path dir(int i) {
    return root.resolve("m" + i);
  }

  /** Starts those that are down. */
  void start() throws IOException {
    for (int i = 0; i < SIZE; i++) {
      if (running.containsKey(i)) {
        continue;
      }
      List<String> command = new ArrayList<>();
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.addAll(List.of("-Xmx384m", "-XX:+UseSerialGC", "-Djava.io.tmpdir=" + root));
      command.addAll(List.of("-cp", System.getProperty("java.class.path")));
      command.addAll(List.of(LedgerProcess.class.getName(), dir(i).toString()));
      List.of(i, ++starts * 1_000_000, reportsEachTime, entriesKept)
          .forEach(n -> command.add("" + n));
      ports.forEach(port -> command.add("" + port));
      Process process =
          new ProcessBuilder(command)
              .redirectError(ProcessBuilder.Redirect.appendTo(root.resolve(i + ".log").toFile()))
              .start();
      Running one = new Running(process, new LinkedBlockingQueue<>());
      running.put(i, one);
      new Thread(() -> listen(one)).start();
    }
  }

  void kill(int... monitors) {
    List<Process> doomed =
        IntStream.of(monitors)
            .mapToObj(running::remove)
            .filter(Objects::nonNull)
            .map(Running::process)
            .toList();
    doomed.forEach(process -> process.toHandle().destroyForcibly());
    doomed.forEach(process -> process.onExit().join());
  }

  void signal(String name, int i) throws Exception {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + get(i).process().pid())
        .start()
        .waitFor();
  }

  void tell(int i, String line) throws IOException {
    get(i).process().getOutputStream().write((line + "\n").getBytes(UTF_8));
    get(i).process().getOutputStream().flush();
  }

  String answer(int i, String line) throws InterruptedException {
    String answer = get(i).answers().poll(60, TimeUnit.SECONDS);
    return Objects.requireNonNull(answer, "no answer from m" + i).substring(line.length() + 1);
  }

  String ask(int i, String line) throws Exception {
    tell(i, line);
    return answer(i, line);
  }

  /** Waits until all that run are ready, and gives the leader. */
  int awaitReady() throws Exception {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (System.nanoTime() - deadline < 0) {
      List<String> leaders = new ArrayList<>();
      for (int i : running.keySet()) {
        leaders.add(ask(i, "leader"));
      }
      if (Set.copyOf(leaders).size() == 1 && leaders.get(0).startsWith("m")) {
        return Integer.parseInt(leaders.get(0).substring(1));
      }
      Thread.sleep(20);
    }
    throw new AssertionError("the monitors are not ready; see the logs in " + root);
  }

  Duration cpu() {
    return running.values().stream()
        .map(one -> one.process().info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  @Override
  public void close() {
    kill(IntStream.range(0, SIZE).toArray());
  }

  private Running get(int i) {
    return Objects.requireNonNull(running.get(i));
  }

  private void listen(Running one) {
    try (var lines = one.process().inputReader(UTF_8)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        String[] words = line.split(" ");
        if (!words[0].equals("ack")) {
          one.answers().add(line);
          continue;
        }
        for (int n = Integer.parseInt(words[1]); n < Integer.parseInt(words[2]); n++) {
          acknowledged.add(n);
          latest = n;
        }
        acks.add(new Ack(System.nanoTime(), Long.parseLong(words[3])));
      }
    } catch (IOException e) {
      if (one.process().isAlive()) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
