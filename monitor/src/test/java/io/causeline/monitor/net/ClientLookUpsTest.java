package io.causeline.monitor.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.protocol.LocalUser;
import io.causeline.wire.protocol.LocalUser.Accepted;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ClientLookUpsTest {
  @Test
  void allWaitingConnectionsShareOneLookUpAndAClosedOneHasNoUser() throws IOException {
    List<Runnable> tasks = new ArrayList<>();
    AtomicInteger readings = new AtomicInteger();
    var lookUps =
        new ClientLookUps(
            tasks::add,
            connections -> {
              readings.incrementAndGet();
              return LocalUser.usersOfClients(connections);
            });
    try (ServerSocket server = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
        Socket one = connect(server);
        Socket other = connect(server)) {
      Accepted closed;
      try (Socket gaveUp = connect(server)) {
        closed = ends(gaveUp);
      }
      var answers =
          List.of(closed, ends(one), ends(other)).stream().map(lookUps::usersWith).toList();
      tasks.forEach(Runnable::run);

      assertThat(readings).hasValue(1);
      assertThat(answers.get(0).join()).doesNotContainKey(closed);
      assertThat(answers.get(1).join()).containsEntry(ends(one), LocalUser.id());
      assertThat(answers.get(2).join()).containsEntry(ends(other), LocalUser.id());
    }
  }

  private static Socket connect(ServerSocket server) throws IOException {
    return new Socket(server.getInetAddress(), server.getLocalPort());
  }

  private static Accepted ends(Socket client) {
    return new Accepted(
        (InetSocketAddress) client.getLocalSocketAddress(),
        (InetSocketAddress) client.getRemoteSocketAddress());
  }
}
