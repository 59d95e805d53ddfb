package io.causeline.simulator;

import io.causeline.truth.Truth;
import io.causeline.truth.TruthLog;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** A simulator's machine, as it deals with the {@link FleetCollector}. */
public final class FleetMember implements Fleet, AutoCloseable {
  private static final long SHIP_EVERY_MILLIS = 100;

  /** A large fleet ships less often, so that the collector gets at most so many pieces a second. */
  private static final long PIECES_PER_SECOND_MAX = 2_000;

  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;
  private final Path folder;
  private final List<String> machines;
  private final Map<Integer, TruthLog> logs = new ConcurrentHashMap<>();
  private final List<Integer> lost = new CopyOnWriteArrayList<>();
  private final Queue<List<String>> complaints = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> stored = new CompletableFuture<>();
  private volatile boolean running;
  private volatile boolean ending;

  /**
   * Returns once every machine has tested its links, and throws if this one is left out.
   *
   * @param address where the other simulators reach this one
   * @param folder where its logs are written
   */
  public FleetMember(
      String collector, String address, List<String> monitors, double peakRate, Path folder)
      throws IOException, InterruptedException {
    this.folder = folder;
    try (var probe = new FitnessProbe(address)) {
      socket = connect(collector);
      in = FleetProtocol.in(socket);
      out = FleetProtocol.out(socket);
      out.writeInt(FleetProtocol.VERSION);
      out.writeUTF(address);
      out.flush();
      probe.run(address, FleetProtocol.readTexts(in), monitors, peakRate).writeTo(out);
      out.flush();
      machines = FleetProtocol.readTexts(in);
    }
    String refusal = in.readUTF();
    if (!refusal.isEmpty()) {
      socket.close();
      throw new IOException("this machine takes no part: " + refusal);
    }
    FleetProtocol.daemon(this::shipUntilEnd).start();
    FleetProtocol.daemon(this::listen).start();
  }

  /** The addresses of all that take part, in the same order on each. */
  public List<String> machines() {
    return machines;
  }

  @Override
  public void ship(int node, TruthLog log) {
    logs.put(node, log);
  }

  @Override
  public void misses(List<Integer> places) {
    complaints.add(places.stream().map(machines::get).toList());
  }

  @Override
  public void started() {
    running = true;
  }

  /** It throws once the collector has given this machine up, since the others then have too. */
  @Override
  public List<Integer> lostProcesses() {
    if (stored.isCompletedExceptionally()) {
      throw new UncheckedIOException(new IOException("the connection to the collector was lost"));
    }
    return lost;
  }

  /** Returns when the collector has stored the whole of every log. */
  public void finish() throws IOException {
    ending = true;
    try {
      stored.join();
    } catch (CompletionException e) {
      throw new IOException("the collector did not get the end of the logs", e);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static Socket connect(String collector) throws IOException, InterruptedException {
    long giveUp = System.nanoTime() + Simulation.START_LIMIT.toNanos();
    while (true) {
      InetSocketAddress address = FleetProtocol.resolve(collector);
      try {
        return new Socket(address.getHostString(), address.getPort());
      } catch (SocketException notUpYet) {
        if (System.nanoTime() - giveUp > 0) {
          throw new IOException("no collector answers at " + collector, notUpYet);
        }
        Thread.sleep(1_000);
      }
    }
  }

  private void shipUntilEnd() {
    Map<Integer, Long> shipped = new HashMap<>();
    byte[] buffer = new byte[FleetProtocol.LOG_BYTES_MAX];
    long everyMillis =
        Math.max(SHIP_EVERY_MILLIS, 1_000L * machines.size() / PIECES_PER_SECOND_MAX);
    try {
      for (boolean last = false; !last; Thread.sleep(everyMillis)) {
        last = ending;
        for (var log : logs.entrySet()) {
          long size = log.getValue().size();
          send(log.getKey(), shipped.getOrDefault(log.getKey(), 0L), size, buffer);
          shipped.put(log.getKey(), size);
        }
        for (List<String> missed = complaints.poll(); missed != null; missed = complaints.poll()) {
          out.writeByte(FleetProtocol.MISSES);
          FleetProtocol.writeTexts(out, missed);
        }
        out.writeByte(
            last ? FleetProtocol.END : running ? FleetProtocol.RUNNING : FleetProtocol.BEAT);
        out.flush();
      }
    } catch (IOException | InterruptedException e) {
      stored.completeExceptionally(e);
    }
  }

  /** It sends a piece of no bytes last, which says that the log now ends with a whole record. */
  private void send(int node, long from, long to, byte[] buffer) throws IOException {
    ByteBuffer piece = ByteBuffer.wrap(buffer);
    try (FileChannel file = FileChannel.open(Truth.file(folder, node))) {
      long at = from;
      do {
        piece.clear().limit((int) Math.min(piece.capacity(), to - at));
        at += file.read(piece, at);
        out.writeByte(FleetProtocol.LOG);
        out.writeInt(node);
        out.writeInt(piece.position());
        out.write(buffer, 0, piece.position());
      } while (piece.position() > 0);
    }
  }

  private void listen() {
    try {
      for (int place = in.readInt(); place != FleetProtocol.STORED; place = in.readInt()) {
        lost.add(place);
      }
      stored.complete(null);
    } catch (IOException e) {
      stored.completeExceptionally(e);
    }
  }
}
