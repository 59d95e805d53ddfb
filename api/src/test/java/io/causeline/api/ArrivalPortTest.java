package io.causeline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Known;
import io.javalin.Javalin;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ArrivalPortTest {
  private static final String REQUEST =
      "GET /known HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";

  /** A port that takes no connections is what a paused process has. */
  @Test
  void whatAMonitorLearnsOnWakingDoesNotCountForTheRequestsThatWaited() throws IOException {
    AtomicLong change = new AtomicLong(7);
    Javalin server =
        WebServer.start(
            TestMonitor.ANY_PORT,
            null,
            List::of,
            () -> new Known(change.get(), 0),
            routes ->
                routes.get(
                    "/known",
                    http -> http.result("change " + ArrivalPort.knownBefore(http).change())));
    try {
      ArrivalPort port = (ArrivalPort) server.jettyServer().server().getConnectors()[0];
      port.setAccepting(false);
      try (Socket waiting = ask(server)) {
        change.set(8);
        port.setAccepting(true);
        assertThat(waiting.getInputStream().readAllBytes()).asString().endsWith("change 7");
      }
      try (Socket later = ask(server)) {
        assertThat(later.getInputStream().readAllBytes()).asString().endsWith("change 8");
      }
    } finally {
      server.stop();
    }
  }

  private static Socket ask(Javalin server) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    socket.getOutputStream().write(REQUEST.getBytes(UTF_8));
    return socket;
  }
}
