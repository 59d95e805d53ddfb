package io.causeline.simulator;

import io.causeline.truth.TruthClock;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;

/** Stands where the monitors would: it takes agents in, tells the time and confirms batches. */
public final class StandIn implements AutoCloseable {
  /** Hears all that agents say, before it is answered, on a thread for each connection. */
  public interface Listener {
    /** {@code bytes} is what the message took on the wire. */
    void heard(String name, AgentMessage message, int bytes);
  }

  private final ServerSocket server;
  private final AgentMessage.Plan plan;
  private final TruthClock clock;
  private final ToIntFunction<String> numbering;
  private final Listener listener;
  private final Map<Long, Integer> nodesByToken = new ConcurrentHashMap<>();
  private final Map<Integer, Long> nextBatches = new ConcurrentHashMap<>();

  /** Numbers the nodes as they come. */
  public StandIn(ServerSocket server, CapturePlan plan, Listener listener) {
    this(
        server,
        plan,
        () -> VirtualRun.START_MICROS + System.nanoTime() / 1_000,
        inTurn(new AtomicInteger()),
        listener);
  }

  /** {@code numbering} gives a new node its id, by its name. */
  StandIn(
      ServerSocket server,
      CapturePlan plan,
      TruthClock clock,
      ToIntFunction<String> numbering,
      Listener listener) {
    this.server = server;
    this.plan = new AgentMessage.Plan(plan.encode(), false, 0);
    this.clock = clock;
    this.numbering = numbering;
    this.listener = listener;
    serveNext();
  }

  private static ToIntFunction<String> inTurn(AtomicInteger last) {
    return name -> last.incrementAndGet();
  }

  public String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void serveNext() {
    Thread thread =
        new Thread(
            () -> {
              try (Socket socket = server.accept()) {
                serveNext();
                serve(socket);
              } catch (IOException closed) {
                // The application has ended, or the stand-in has.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }

  private void serve(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    String name = "";
    int node = 0;
    while (true) {
      int length = AgentMessages.checkLength(in.readInt());
      byte[] body = new byte[length];
      in.readFully(body);
      AgentMessage message = AgentMessages.decode(body);
      name = message instanceof AgentMessage.Hello hello ? hello.name() : name;
      listener.heard(name, message, AgentMessages.LENGTH_BYTES + length);
      if (message instanceof AgentMessage.Hello hello) {
        node = welcome(socket, hello);
      } else if (message instanceof AgentMessage.Ping ping) {
        send(socket, new AgentMessage.Pong(ping.nonce(), clock.micros(), 0));
      } else if (message instanceof AgentMessage.Batch batch) {
        long number = BatchHeader.read(batch.bytes()).number();
        nextBatches.put(node, number + 1);
        send(socket, new AgentMessage.Ack(number));
      } else if (message instanceof AgentMessage.Goodbye) {
        return;
      }
    }
  }

  private int welcome(Socket socket, AgentMessage.Hello hello) throws IOException {
    int node =
        nodesByToken.computeIfAbsent(hello.token(), any -> numbering.applyAsInt(hello.name()));
    long wanted = nextBatches.getOrDefault(node, 0L);
    send(socket, new AgentMessage.Welcome(1, node, clock.micros(), 0, wanted, List.of(address())));
    send(socket, plan);
    return node;
  }

  private static void send(Socket socket, AgentMessage message) throws IOException {
    socket.getOutputStream().write(AgentMessages.encode(message));
  }
}
