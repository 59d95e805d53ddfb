package io.causeline.simulator;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Takes recorders in, acknowledges their batches and notes who said goodbye. */
final class IntakeStub implements AutoCloseable {
  final Set<String> exited = ConcurrentHashMap.newKeySet();

  private final ServerSocket server = new ServerSocket(0, 500, InetAddress.getLoopbackAddress());
  private final AtomicInteger lastNode = new AtomicInteger();
  private final CapturePlan plan;

  IntakeStub(CapturePlan plan) throws IOException {
    this.plan = plan;
    new Thread(this::serve).start();
  }

  List<String> addresses() {
    return List.of("127.0.0.1:" + server.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void serve() {
    try (Socket socket = server.accept()) {
      new Thread(this::serve).start();
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      AgentMessage.Hello hello = (AgentMessage.Hello) AgentMessages.read(in);
      int node = hello.node() != 0 ? hello.node() : lastNode.incrementAndGet();
      send(socket, new AgentMessage.Welcome(1, node, now(), 0, hello.oldestBatch(), addresses()));
      send(socket, new AgentMessage.Plan(plan.encode(), false, 0));
      for (AgentMessage message = AgentMessages.read(in);
          !(message instanceof AgentMessage.Goodbye);
          message = AgentMessages.read(in)) {
        if (message instanceof AgentMessage.Ping ping) {
          send(socket, new AgentMessage.Pong(ping.nonce(), now(), 0));
        } else if (message instanceof AgentMessage.Batch batch) {
          send(socket, new AgentMessage.Ack(BatchHeader.read(batch.bytes()).number()));
        }
      }
      exited.add(hello.name());
    } catch (IOException closed) {
      // The node was killed, or the test is over.
    }
  }

  private static void send(Socket socket, AgentMessage message) throws IOException {
    socket.getOutputStream().write(AgentMessages.encode(message));
  }

  private static long now() {
    return 1_800_000_000_000_000L + System.nanoTime() / 1_000;
  }
}
