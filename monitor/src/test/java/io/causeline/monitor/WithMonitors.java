package io.causeline.monitor;

import static org.awaitility.Awaitility.await;

import io.causeline.api.ApiClient;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Whole monitors on real sockets and disks, with mutual TLS, and the real recorder as client. */
abstract class WithMonitors {
  static final String RULES =
      """
      rule paid {
        when any sends Release(id: s)
        must be preceded by any receives Ack(id: s) within 1h
      }
      """;

  record Ack(long id) {}

  record Release(long id) {}

  @TempDir Path folder;

  final List<Monitor> monitors = new ArrayList<>();
  final List<MonitorAddress> addresses = new ArrayList<>();

  @BeforeEach
  void issueCredentials() throws Exception {
    TestCredentials.issue(folder);
  }

  @AfterEach
  void stop() {
    monitors.forEach(Monitor::close);
  }

  ApiClient start(int count) throws IOException {
    int firstPort = freePorts(count * MonitorAddress.PORTS);
    IntStream.range(0, count).forEach(at -> addresses.add(MonitorAddress.local(firstPort, at)));
    Monitor.allowFounding(config(0).dir());
    for (int at = 0; at < count; at++) {
      monitors.add(Monitor.start(config(at)));
    }
    ApiClient client =
        new ApiClient(
            addresses.stream().map(it -> it.member().httpAddress()).toList(),
            Credentials.load(credentials(Access.ADMIN)));
    eventually().until(client::allReady);
    // A monitor is ready a moment before it takes agents.
    eventually()
        .until(
            () ->
                client.status().monitors().stream()
                    .allMatch(it -> it.up() && !it.state().equals("starting")));
    return client;
  }

  static MonitorAddress unusedAddress() {
    return MonitorAddress.local(freePorts(MonitorAddress.PORTS), 0);
  }

  MonitorConfig config(int index) {
    return MonitorConfig.of(
        folder.resolve("monitor-" + index),
        addresses.get(index),
        addresses,
        credentials(Access.MONITOR));
  }

  static ActorState dock(Recorder recorder) {
    ActorState dock = new ActorState("Dock", "1", Object.class, () -> "");
    recorder.start(new Context(), dock, 0, 0);
    return dock;
  }

  Path credentials(Access role) {
    return folder.resolve(role.unit());
  }

  AgentMessage ask(int port, Access role, byte[] bytes) throws IOException {
    try (Socket socket = connect(port, role)) {
      return ask(socket, bytes);
    }
  }

  SSLSocket connect(int port, Access role) throws IOException {
    var sockets = Credentials.load(credentials(role)).context().getSocketFactory();
    return (SSLSocket) sockets.createSocket(InetAddress.getLoopbackAddress(), port);
  }

  static AgentMessage ask(Socket socket, byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
    return AgentMessages.read(new DataInputStream(socket.getInputStream()));
  }

  static ConditionFactory eventually() {
    return await().atMost(Duration.ofSeconds(60)).ignoreExceptions();
  }

  /** Below the ports that the system hands out by itself. */
  private static int freePorts(int count) {
    while (true) {
      int first = ThreadLocalRandom.current().nextInt(10_000, 20_000);
      if (IntStream.range(first, first + count).allMatch(WithMonitors::isFree)) {
        return first;
      }
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException taken) {
      return false;
    }
  }
}
