package io.causeline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.causeline.api.server.ApiServer;
import io.causeline.report.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes whose requests are held up on their way. */
@Timeout(90)
class LateRequestTest {
  private static final String OFF = "{\"scope\": \"fleet\", \"name\": \"\", \"on\": false}";
  private static final String WAITING_READ =
      "GET /api/v1/changes?waitMs=20000 HTTP/1.1\r\nHost: localhost\r\n\r\n";
  private static final Switch FLEET = new Switch(Switch.Scope.FLEET, "");

  @TempDir Path dir;

  @Test
  void aRequestThatHadReachedTheMonitorDoesNotUndoALaterChange() throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve();
        Socket slow = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      BufferedReader answers = sendHead(slow, basisOf(monitor) + "\r\nExpect: 100-continue");
      assertThat(answers.readLine()).contains("100");
      answers.readLine();
      new ApiClient(List.of("127.0.0.1:" + server.port()), null).setSwitch(FLEET, true);

      slow.getOutputStream().write(OFF.getBytes(UTF_8));

      assertThat(answers.readLine()).contains("409");
      assertThat(monitor.ledger().view().fleetOff()).isFalse();
    }
  }

  @Test
  void aChangeWithNoBasisIsRefusedSinceItCouldBeOfAnyAge() throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve();
        Socket plain = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      BufferedReader answers = sendHead(plain, "Connection: close");
      plain.getOutputStream().write(OFF.getBytes(UTF_8));

      assertThat(answers.readLine()).contains("428");
      assertThat(answers.lines()).anyMatch(line -> line.contains("GET /api/v1/basis"));
      assertThat(monitor.ledger().view().fleetOff()).isFalse();
    }
  }

  @Test
  void oneThatWaitsBehindAnotherOnItsConnectionUndoesNothing() throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve();
        Socket slow = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      slow.getOutputStream().write(WAITING_READ.getBytes(UTF_8));
      BufferedReader answers = sendHead(slow, basisOf(monitor) + "\r\nConnection: close");
      slow.getOutputStream().write(OFF.getBytes(UTF_8));

      new ApiClient(List.of("127.0.0.1:" + server.port()), null).setSwitch(FLEET, true);
      monitor.store(Samples.reports(0, 1, "wakes the read"));

      assertThat(answers.lines()).anyMatch(line -> line.contains("HTTP/1.1 409"));
      assertThat(monitor.ledger().view().fleetOff()).isFalse();
    }
  }

  @Test
  void plainChangesInARowAllSucceedOnNewAndOldConnections() throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      URI at = URI.create("http://127.0.0.1:" + server.port());
      Connection one = new Connection(List.of(at.getAuthority()), null);
      Connection other = new Connection(List.of(at.getAuthority()), null);
      boolean on = true;

      for (Connection client : List.of(one, one, other, one, other)) {
        on = !on;
        String basis = Long.toString(monitor.ledger().latestChange());
        var change =
            new Connection.Post(
                new Requests.SetSwitch(Switch.Scope.FLEET, "", on), basis, Map.of());
        client.ask(at, "/api/v1/switches", change, Duration.ofMinutes(1));
        assertThat(monitor.ledger().view().fleetOff()).isEqualTo(!on);
      }
    }
  }

  @Test
  void theCommandTriesAgainAndItsFirstAttemptUndoesNothing() throws Exception {
    HttpServer relay =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve();
        Socket late = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      CompletableFuture<String> heldBasis = new CompletableFuture<>();
      relay.createContext(
          "/",
          http -> {
            String basis = http.getRequestHeaders().getFirst(Requests.BASIS);
            if (http.getRequestMethod().equals("GET") || !heldBasis.complete(basis)) {
              passOn(http, server.port(), basis);
            }
          });
      relay.start();
      ApiClient client = new ApiClient(List.of("127.0.0.1:" + relay.getAddress().getPort()), null);
      client.setSwitch(FLEET, false);
      assertThat(monitor.ledger().view().fleetOff()).isTrue();
      client.setSwitch(FLEET, true);

      BufferedReader answers = sendHead(late, Requests.BASIS + ": " + heldBasis.get());
      late.getOutputStream().write(OFF.getBytes(UTF_8));

      assertThat(answers.readLine()).contains("200");
      assertThat(monitor.ledger().view().fleetOff()).isFalse();
    } finally {
      relay.stop(0);
    }
  }

  private static String basisOf(TestMonitor monitor) {
    return Requests.BASIS + ": " + monitor.ledger().latestChange();
  }

  private static void passOn(HttpExchange http, int port, String basis) throws IOException {
    URI monitor = URI.create("http://127.0.0.1:" + port);
    Connection.Post post =
        http.getRequestMethod().equals("GET")
            ? null
            : new Connection.Post(Json.MAPPER.readTree(http.getRequestBody()), basis, Map.of());
    byte[] answer =
        new Connection(List.of(monitor.getAuthority()), null)
            .ask(monitor, http.getRequestURI().getPath(), post, Duration.ofMinutes(1));
    try (http) {
      http.sendResponseHeaders(200, answer.length);
      http.getResponseBody().write(answer);
    }
  }

  private static BufferedReader sendHead(Socket socket, String header) throws IOException {
    String head =
        "POST /api/v1/switches HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
            + ("Content-Length: " + OFF.length() + "\r\n" + header + "\r\n\r\n");
    socket.getOutputStream().write(head.getBytes(UTF_8));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }
}
