package io.causeline.simulator;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Leads a run on many machines. It has them test their links, leaves out those that are unfit,
 * stores their logs as they grow, and tells the others when one vanishes. One that holds up the
 * start is dropped, as if it had vanished.
 */
public final class FleetCollector {
  /** The roll is closed when no further machine has come for this long. */
  private static final int STRAGGLER_MILLIS = 45_000;

  private static final int TEST_MILLIS_MAX = 180_000;
  private static final int SILENCE_MILLIS_MAX = 8_000;

  /** While every machine opens all its links at once, a network can stall for longer. */
  private static final int STARTING_SILENCE_MILLIS_MAX = 45_000;

  /** The machines begin to wait at about the same time, so their complaints come together. */
  private static final int COMPLAINTS_MILLIS = 3_000;

  private static final long SLOW_LINK_MILLIS = 2_000;
  private static final double TAKING_PART_SHARE_MIN = 0.75;

  private final Path folder;
  private final Consumer<String> lines;
  private final ExecutorService threads = Executors.newCachedThreadPool(FleetProtocol::daemon);
  private final Map<String, Machine> machines = new ConcurrentSkipListMap<>();
  private final AtomicBoolean loadStarted = new AtomicBoolean();
  private @Nullable BadLinks complaints;

  private record Machine(Socket socket, DataInputStream in, DataOutputStream out) {}

  private FleetCollector(Path folder, Consumer<String> lines) {
    this.folder = folder;
    this.lines = lines;
  }

  /** Returns when every machine that took part has sent the end of its logs, or is lost. */
  public static void collect(ServerSocket server, int expected, Path folder, Consumer<String> lines)
      throws IOException {
    var collector = new FleetCollector(folder, lines);
    try {
      collector.callRoll(server, expected);
      collector.store(collector.choose(expected));
    } finally {
      collector.threads.shutdown();
      for (Machine machine : collector.machines.values()) {
        machine.socket.close();
      }
    }
  }

  private void callRoll(ServerSocket server, int expected) throws IOException {
    server.setSoTimeout(100);
    long giveUp = System.nanoTime() + Simulation.START_LIMIT.toNanos();
    while (machines.size() < expected && System.nanoTime() - giveUp < 0) {
      try {
        Socket socket = server.accept();
        threads.execute(() -> greet(socket));
        giveUp = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(STRAGGLER_MILLIS);
      } catch (SocketTimeoutException nobodyCame) {
        // The loop looks again at how many have been greeted.
      }
    }
    lines.accept(machines.size() + " of " + expected + " machines have come, and test their links");
  }

  private void greet(Socket socket) {
    try {
      socket.setSoTimeout(TEST_MILLIS_MAX);
      var machine = new Machine(socket, FleetProtocol.in(socket), FleetProtocol.out(socket));
      if (machine.in.readInt() != FleetProtocol.VERSION
          || machines.putIfAbsent(machine.in.readUTF(), machine) != null) {
        socket.close();
        throw new IOException("it is no simulator of this version, or its address is taken");
      }
    } catch (IOException e) {
      lines.accept("Refused " + socket.getRemoteSocketAddress() + ": " + e.getMessage());
    }
  }

  /** Returns the addresses of the machines that take part. */
  private List<String> choose(int expected) throws IOException {
    List<String> all = List.copyOf(machines.keySet());
    Map<String, Fitness> tested = new ConcurrentHashMap<>();
    Map<String, String> unfit = new ConcurrentSkipListMap<>();
    onEach(
        all,
        (address, machine) -> {
          FleetProtocol.writeTexts(machine.out, all);
          machine.out.flush();
          tested.put(address, Fitness.readFrom(machine.in));
        },
        (address, failure) -> unfit.put(address, "it did not finish its tests: " + failure));
    unfit.putAll(Fitness.unfit(tested));
    unfit.forEach((address, reason) -> lines.accept("Left out " + address + ": " + reason));
    List<String> chosen = all.stream().filter(address -> !unfit.containsKey(address)).toList();
    chosen.stream()
        .filter(
            address ->
                Objects.requireNonNull(tested.get(address)).slowestMillis() > SLOW_LINK_MILLIS)
        .forEach(
            address ->
                lines.accept(
                    "Warning: a link of " + address + " may be too slow for the peak of the load"));
    String count = chosen.size() + " of " + expected + " machines are fit";
    boolean enough = chosen.size() >= TAKING_PART_SHARE_MIN * expected;
    onEach(
        all,
        (address, machine) -> {
          FleetProtocol.writeTexts(machine.out, chosen);
          machine.out.writeUTF(unfit.getOrDefault(address, enough ? "" : "only " + count));
          machine.out.flush();
        },
        (address, failure) -> {});
    if (!enough) {
      throw new IOException("only " + count);
    }
    lines.accept(count + ". The load starts once their nodes have connected");
    return chosen;
  }

  private void store(List<String> chosen) {
    var lost = new AtomicInteger();
    onEach(
        chosen,
        this::storeLogs,
        (address, failure) -> {
          lost.incrementAndGet();
          lines.accept("Lost " + address + ", and the end of its logs: " + failure);
          machines.values().forEach(other -> tell(other, chosen.indexOf(address)));
        });
    if (lost.get() > 0) {
      lines.accept(
          lost + " of " + chosen.size() + " machines were lost, and their share of the load too");
    }
    lines.accept("The logs are here, so the simulators' machines are no longer needed");
  }

  private void storeLogs(String address, Machine machine) throws IOException {
    try (Socket socket = machine.socket;
        var logs = new ArrivingLogs(folder)) {
      socket.setSoTimeout(STARTING_SILENCE_MILLIS_MAX);
      for (byte type = machine.in.readByte();
          type != FleetProtocol.END;
          type = machine.in.readByte()) {
        if (type == FleetProtocol.RUNNING) {
          socket.setSoTimeout(SILENCE_MILLIS_MAX);
          if (!loadStarted.getAndSet(true)) {
            lines.accept("The load has started");
          }
        } else if (type == FleetProtocol.MISSES) {
          hear(address, FleetProtocol.readTexts(machine.in));
        } else if (type == FleetProtocol.LOG) {
          int node = machine.in.readInt();
          byte[] piece =
              new byte[Math.max(0, Math.min(machine.in.readInt(), FleetProtocol.LOG_BYTES_MAX))];
          machine.in.readFully(piece);
          logs.append(node, ByteBuffer.wrap(piece));
        }
      }
      logs.markWhole();
      tell(machine, FleetProtocol.STORED);
    }
  }

  private synchronized void hear(String complainer, List<String> missed) {
    if (complaints == null) {
      complaints = new BadLinks();
      CompletableFuture.delayedExecutor(COMPLAINTS_MILLIS, TimeUnit.MILLISECONDS, threads)
          .execute(this::dropCulprits);
    }
    for (String other : missed) {
      complaints.add(complainer, other);
    }
  }

  /** If too many are to blame, the whole network has stalled, and the machines wait on. */
  private synchronized void dropCulprits() {
    Map<String, String> culprits = Objects.requireNonNull(complaints).culprits();
    complaints = null;
    if (loadStarted.get() || culprits.size() > (1 - TAKING_PART_SHARE_MIN) * machines.size()) {
      return;
    }
    culprits.forEach(
        (address, reason) -> {
          lines.accept("Dropped " + address + ", which holds up the start: " + reason);
          FleetProtocol.abort(Objects.requireNonNull(machines.get(address)).socket);
        });
  }

  private static void tell(Machine machine, int news) {
    synchronized (machine.out) {
      try {
        machine.out.writeInt(news);
        machine.out.flush();
      } catch (IOException gone) {
        // It has ended, or the thread that reads from it will find that it is lost.
      }
    }
  }

  private interface Exchange {
    void run(String address, Machine machine) throws IOException;
  }

  /** Deals with all the machines at once, and returns when it is done with each. */
  private void onEach(
      List<String> addresses, Exchange exchange, BiConsumer<String, IOException> onFailure) {
    addresses.stream()
        .map(
            address ->
                CompletableFuture.runAsync(
                    () -> {
                      try {
                        exchange.run(address, Objects.requireNonNull(machines.get(address)));
                      } catch (IOException e) {
                        onFailure.accept(address, e);
                      }
                    },
                    threads))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
