package io.causeline.bench.agent;

import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Notice;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocket;

/**
 * Stands where the monitors would. An agent does the same work for it as for them, and it counts
 * what arrives, so that a run in which the agent shed records is not taken for a cheap one.
 */
public final class Sink implements AutoCloseable {
  private static final String RULES =
      """
      show shipment
      rule paid-release {
        when Station sends DockRelease(shipment: s)
        must be preceded by Station sends CaptureAck(shipment: s) within 1m
      }
      rule approved-once {
        when any sends Approve(order.id: o)
        must not be preceded by any sends Approve(order.id: o) within 1m
      }
      """;

  /** Everything on the wire above TCP: batches, their framing, and pings. */
  public final AtomicLong bytes = new AtomicLong();

  public final AtomicLong records = new AtomicLong();
  public final AtomicLong losses = new AtomicLong();

  /** Like a stopped process: connections are accepted, and nothing is read. */
  public volatile boolean stalled;

  private final ServerSocket server;
  private final AgentMessage.Plan plan;
  private final Map<Long, Integer> nodes = new ConcurrentHashMap<>();
  private final Map<Integer, Long> nextBatches = new ConcurrentHashMap<>();
  private final AtomicInteger lastNode = new AtomicInteger();

  Sink() throws IOException, RuleException {
    this(new ServerSocket(0, 200, InetAddress.getLoopbackAddress()));
  }

  public Sink(ServerSocket server) throws IOException, RuleException {
    this.server = server;
    if (server instanceof SSLServerSocket secure) {
      // Like the monitors' BoringSSL, it lets the agent choose the cipher.
      SSLParameters parameters = secure.getSSLParameters();
      parameters.setUseCipherSuitesOrder(false);
      secure.setSSLParameters(parameters);
    }
    plan =
        new AgentMessage.Plan(
            RuleCompiler.compile("bench", RULES).capturePlan(1).encode(), false, 0);
    inBackground(
        () -> {
          while (true) {
            Socket socket = server.accept();
            inBackground(() -> serve(socket));
          }
        });
  }

  public String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  void resetCounts() {
    bytes.set(0);
    records.set(0);
    losses.set(0);
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void serve(Socket socket) throws IOException {
    try (socket) {
      socket.setTcpNoDelay(true);
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      long token = ((AgentMessage.Hello) next(in)).token();
      int node = nodes.computeIfAbsent(token, unused -> lastNode.incrementAndGet());
      long wanted = nextBatches.getOrDefault(node, 0L);
      send(socket, new AgentMessage.Welcome(1, node, now(), 0, wanted, List.of(address())));
      send(socket, plan);
      for (AgentMessage message = next(in);
          !(message instanceof AgentMessage.Goodbye);
          message = next(in)) {
        if (message instanceof AgentMessage.Ping ping) {
          send(socket, new AgentMessage.Pong(ping.nonce(), now(), 0));
        } else if (message instanceof AgentMessage.Batch batch) {
          BatchHeader header = BatchHeader.read(batch.bytes());
          records.addAndGet(header.records());
          losses.addAndGet(header.notices().stream().filter(Notice.Loss.class::isInstance).count());
          nextBatches.put(node, header.number() + 1);
          send(socket, new AgentMessage.Ack(header.number()));
        }
      }
    }
  }

  private AgentMessage next(DataInputStream in) throws IOException {
    while (stalled && !server.isClosed()) {
      LockSupport.parkNanos(100_000_000);
    }
    int length = AgentMessages.checkLength(in.readInt());
    bytes.addAndGet(AgentMessages.LENGTH_BYTES + length);
    return AgentMessages.decode(in.readNBytes(length));
  }

  private static void send(Socket socket, AgentMessage message) throws IOException {
    socket.getOutputStream().write(AgentMessages.encode(message));
  }

  private static long now() {
    return 1_800_000_000_000_000L + System.nanoTime() / 1000;
  }

  private interface Task {
    void run() throws IOException;
  }

  private static void inBackground(Task task) {
    Thread thread =
        new Thread(
            () -> {
              try {
                task.run();
              } catch (IOException closed) {
                // The application has ended, or the sink has.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }
}
