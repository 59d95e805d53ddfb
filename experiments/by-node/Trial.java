package io.causeline.engine.slice;

import com.sun.management.OperatingSystemMXBean;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.slice.Division.Held;
import io.causeline.engine.slice.Mesh.Kind;
import io.causeline.engine.slice.Mesh.Message;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleSet;
import io.causeline.simulator.VirtualRun;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import io.causeline.workload.Hardships;
import io.causeline.workload.Load;
import io.causeline.workload.RuleFile;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * One of several processes. It plays one recorded load in real time, in both divisions by turns.
 */
public final class Trial implements Callable<Integer> {
  private static final long SLICE_NANOS = Slices.MICROS * 1_000;
  private static final long PATIENCE_NANOS = 150_000_000_000L;
  private static final int SLICES_COMPARED = 10;

  @Parameters(index = "0", description = "This process's place in the list, from 0.")
  int self;

  @Parameters(index = "1", split = ",", description = "Every process's HOST:PORT.")
  List<String> addresses;

  @Option(names = "--rate")
  long rate = 1_500_000;

  @Option(names = "--nodes")
  int nodes = 400;

  @Option(names = "--seconds")
  int seconds = 12;

  @Option(names = "--turns", description = "The first warms the JVM.")
  int turns = 3;

  @Option(names = "--awkward")
  boolean awkward;

  @Option(names = "--exhaustive", description = "By slice, always ask all 6 slices before.")
  boolean exhaustive;

  private final List<List<Held>> tape = new ArrayList<>();
  private Mesh mesh;
  private int barriersSeen;
  private int barriersPassed;
  private final List<Message> beforeStart = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Trial()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    RuleSet rules = RuleCompiler.compile("reference.rules", RuleFile.REFERENCE.text());
    RuleEdition edition = RuleEdition.NONE.next(rules.rules(), 1, VirtualRun.START_MICROS - 1);
    mesh = new Mesh(self, addresses.stream().map(Trial::address).toList());
    record(rules);
    List<byte[]> bySlice = List.of();
    List<byte[]> byNode = List.of();
    for (int turn = 0; turn < turns; turn++) {
      bySlice = play("turn=" + turn + " by=slice", new BySlice(mesh, edition, exhaustive));
      byNode = play("turn=" + turn + " by=node ", new ByNode(mesh, edition));
    }
    System.out.println(Comparison.of(bySlice, byNode));
    return 0;
  }

  private static InetSocketAddress address(String text) {
    return new InetSocketAddress(text.split(":")[0], Integer.parseInt(text.split(":")[1]));
  }

  /** Every process simulates the whole run, and keeps its own nodes' batches. */
  private void record(RuleSet rules) {
    Stream.generate(ArrayList<Held>::new).limit(seconds * 10L).forEach(tape::add);
    Load load =
        new Load(rate, seconds + 1, Load.REFERENCE_BUG_RATE, List.of(), Load.Burst.NONE)
            .with(new Hardships(awkward, 0));
    new VirtualRun(
            1,
            nodes,
            load,
            rules.capturePlan(1),
            batch -> {
              BatchHeader header = BatchHeader.read(batch);
              long slice = header.slice() - Slices.of(VirtualRun.START_MICROS);
              if (header.node() % mesh.size == self && slice >= 0 && slice < tape.size()) {
                tape.get((int) slice).add(new Held(header, batch));
              }
            })
        .runTo(seconds + 0.3);
  }

  /** Returns the cells of the last few slices. */
  private List<byte[]> play(String name, Division division) throws InterruptedException {
    System.gc();
    awaitAll(null);
    Arrays.fill(mesh.bytesSent, 0);
    List<byte[]> compared = new ArrayList<>();
    int[] cellMessages = new int[tape.size()];
    List<Long> delays = new ArrayList<>();
    long cpu = processNanos();
    long start = System.nanoTime();
    for (int next = 0; delays.size() < tape.size(); ) {
      long wait =
          next < tape.size() ? start + next * SLICE_NANOS - System.nanoTime() : PATIENCE_NANOS;
      // What has come goes first, so that a process that is behind finishes its old slices.
      Message message = beforeStart.isEmpty() ? mesh.take(wait) : beforeStart.remove(0);
      if (message == null && next == tape.size()) {
        throw new IllegalStateException("another process has stopped");
      } else if (message == null) {
        division.begin(next, tape.get(next++));
      } else if (message.kind() == Kind.BARRIER) {
        barriersSeen++;
      } else if (message.kind() != Kind.CELLS) {
        division.handle(message);
      } else {
        if (message.slice() >= tape.size() - SLICES_COMPARED) {
          compared.add(message.body());
        }
        if (++cellMessages[message.slice()] == division.cellMessages()) {
          delays.add(System.nanoTime() - start - message.slice() * SLICE_NANOS);
        }
      }
    }
    awaitAll(division);
    print(name, division, processNanos() - cpu, delays);
    return compared;
  }

  /** Until all have come, messages are for the division that is ending, or else for the next. */
  private void awaitAll(Division ending) throws InterruptedException {
    for (int peer = 0; peer < mesh.size; peer++) {
      mesh.send(peer, Kind.BARRIER, 0, new ByteWriter());
    }
    barriersPassed++;
    while (barriersSeen < barriersPassed * mesh.size) {
      Message message = mesh.take(PATIENCE_NANOS);
      if (message == null) {
        throw new IllegalStateException("another process has stopped");
      } else if (message.kind() == Kind.BARRIER) {
        barriersSeen++;
      } else if (ending != null) {
        ending.handle(message);
      } else {
        beforeStart.add(message);
      }
    }
  }

  /** Costs are for each message that this process linked. */
  private void print(String name, Division division, long cpuNanos, List<Long> delays) {
    double messages = division.messages;
    long[] bytes = mesh.bytesSent;
    delays.sort(null);
    System.out.printf(
        "%s messages=%d cpu_ns=%.0f piece_bytes=%.1f witness_bytes=%.1f cell_bytes=%.1f"
            + " rounds_mean=%.1f rounds_max=%d delay_ms_p50=%.1f delay_ms_p99=%.1f%n",
        name,
        division.messages,
        cpuNanos / messages,
        (bytes[Kind.PIECES.ordinal()] + bytes[Kind.COPY.ordinal()]) / messages,
        (bytes[Kind.ASK.ordinal()] + bytes[Kind.ANSWER.ordinal()] + bytes[Kind.RECEIVES.ordinal()])
            / messages,
        bytes[Kind.CELLS.ordinal()] / messages,
        division.rounds.stream().mapToInt(it -> it).average().orElse(0),
        division.rounds.stream().mapToInt(it -> it).max().orElse(0),
        delays.get(delays.size() / 2) / 1e6,
        delays.get(delays.size() * 99 / 100) / 1e6);
  }

  private static long processNanos() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }
}
