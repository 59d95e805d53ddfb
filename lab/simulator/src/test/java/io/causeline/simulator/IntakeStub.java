package io.causeline.simulator;

import io.causeline.wire.CapturePlan;
import io.causeline.wire.protocol.AgentMessage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Takes recorders in, acknowledges their batches and notes who said goodbye. */
final class IntakeStub implements AutoCloseable {
  final Set<String> exited = ConcurrentHashMap.newKeySet();

  private final StandIn standIn;

  IntakeStub(CapturePlan plan) throws IOException {
    standIn =
        new StandIn(
            new ServerSocket(0, 500, InetAddress.getLoopbackAddress()),
            plan,
            (name, message, bytes) -> {
              if (message instanceof AgentMessage.Goodbye) {
                exited.add(name);
              }
            });
  }

  List<String> addresses() {
    return List.of(standIn.address());
  }

  @Override
  public void close() throws IOException {
    standIn.close();
  }
}
