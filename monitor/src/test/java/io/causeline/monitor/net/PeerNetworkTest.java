package io.causeline.monitor.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.HeapPool.Use;
import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.monitor.TestCredentials;
import io.causeline.monitor.peer.Counters;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Release;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two monitors' networks on real sockets. */
@Timeout(60)
class PeerNetworkTest {
  private static final Duration EVENTUALLY = Duration.ofSeconds(30);
  private static final String SENDER = "127.0.0.1:1";

  @TempDir Path folder;

  private final Counters counters = new Counters();
  private final HeapPool pool = new HeapPool(1 << 30);
  private final List<Sockets> allSockets = new ArrayList<>();
  private final BlockingQueue<FrameReader.Frame> received = new LinkedBlockingQueue<>();
  private final Semaphore receiverRuns = new Semaphore(1);
  private String receiver = "";

  @AfterEach
  void stop() {
    receiverRuns.release();
    allSockets.forEach(Sockets::close);
  }

  @Test
  void framesOfAnySizeArriveWholeAndInEachSendersOrder() throws Exception {
    PeerNetwork sender = connect();
    assertThat(OpenSsl.isAvailable()).isTrue();
    IntStream.range(1, 4)
        .parallel()
        .forEach(
            type -> {
              for (int i = 0; i < 2_000; i++) {
                byte[] body = ByteBuffer.allocate(4 + i).putInt(i).array();
                sender.send(receiver, type, body, SendTiming.values()[i % 2]);
              }
            });
    int[] next = new int[4];
    for (int i = 0; i < 6_000; i++) {
      FrameReader.Frame frame = received.take();
      assertThat(frame.body()).hasSize(4 + next[frame.type()]);
      assertThat(ByteBuffer.wrap(frame.body()).getInt()).isEqualTo(next[frame.type()]++);
    }
    byte[] largest = new byte[PeerNetwork.BODY_BYTES_MAX];
    new Random(1).nextBytes(largest);
    sender.send(receiver, 255, largest, SendTiming.GATHERED);
    assertThat(ByteBuffer.wrap(received.take().body())).isEqualTo(ByteBuffer.wrap(largest));
  }

  @Test
  void aStuckReceiverBoundsBothEndsAndAnUrgentFramePassesTheBacklog() throws Exception {
    PeerNetwork sender = connect();
    receiverRuns.acquire();
    byte[] megabyte = new byte[1 << 20];
    int queued = 0;
    // Every refusal is tried again, so a receiver that never paused would take them all.
    for (int i = 0; i < 400; i++) {
      queued += sender.send(receiver, 1, megabyte, SendTiming.AT_ONCE) ? 1 : 0;
      Thread.sleep(2);
    }
    assertThat(queued).isBetween(32, 200);
    assertThat(sender.send(receiver, 2, new byte[0], SendTiming.AHEAD)).isTrue();
    receiverRuns.release();
    List<Integer> types = new ArrayList<>();
    while (types.size() <= queued) {
      types.add(received.take().type());
    }
    assertThat(types.indexOf(2)).isBetween(0, queued - 1);
    assertThat(sender.send(receiver, 1, megabyte, SendTiming.AT_ONCE)).isTrue();
  }

  /** frames-outside-the-pool. Their assured room is 8 MB, and a link's own limit 128. */
  @Test
  void framesForAStuckReceiverCountInTheHeapsPoolAndGiveWayToOtherUses() throws Exception {
    PeerNetwork sender = connect();
    receiverRuns.acquire();
    pool.share(Use.KEYS, 1 << 30).hold(650 << 20);
    byte[] megabyte = new byte[1 << 20];
    for (int i = 0; i < 200; i++) {
      sender.follow(List.of(receiver), peer -> true, peer -> {});
      sender.send(receiver, 1, megabyte, SendTiming.AT_ONCE);
    }
    await()
        .atMost(EVENTUALLY)
        .until(
            () -> {
              sender.send(receiver, 1, megabyte, SendTiming.AT_ONCE);
              sender.follow(List.of(receiver), peer -> true, peer -> {});
              return pool.heldBy(Use.FRAMES_FOR_PEERS) > 5 << 20;
            });
    assertThat(pool.heldBy(Use.FRAMES_FOR_PEERS)).isLessThanOrEqualTo(10 << 20);
  }

  @Test
  void withoutTlsNothingIsSentOffLoopback() throws Exception {
    try (ServerSocket listener = new ServerSocket(0)) {
      // This leads to the listener, but is not a loopback address.
      String outside = "0.0.0.0:" + (listener.getLocalPort() - 1);
      network(SENDER, null).follow(List.of(outside), peer -> true, peer -> {});
      assertThat(counters.snapshot()).containsEntry("badConnectionsTotal", 1L);
      listener.setSoTimeout(1);
      assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void aPeerWhosePortRefusesIsToldOfAndOneThatIsOnlySilentIsNot() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String stopped;
      try (ServerSocket closed = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        stopped = "127.0.0.1:" + (closed.getLocalPort() - 1);
      }
      List<String> peers = List.of("127.0.0.1:" + (silent.getLocalPort() - 1), stopped);
      PeerNetwork network = network(SENDER, null);
      List<String> refused = new ArrayList<>();
      await()
          .atMost(EVENTUALLY)
          .until(
              () -> {
                network.follow(peers, peer -> false, refused::add);
                return refused.size() >= 3;
              });
      assertThat(refused).containsOnly(stopped);
    }
  }

  @Test
  void aGreetingOfAnotherProtocolIsRefusedByName() {
    byte[] first =
        new ByteWriter().int64(0x43534c4e50454552L).varint(5).text("0.5.0").text("m").toArray();
    assertThatThrownBy(() -> network(SENDER, null).readGreeting(0, first))
        .hasMessageContaining("0.5.0 with protocol 5, and this monitor release " + Release.NAME);
  }

  private PeerNetwork connect() throws Exception {
    TestCredentials.issue(folder);
    RenewedCredentials tls = new RenewedCredentials(folder.resolve("monitor"));
    int port;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    receiver = "127.0.0.1:" + (port - 1);
    // It is named as the sender is, so that it hears the sender and has nobody to connect to.
    PeerNetwork far = network(SENDER, tls);
    far.follow(List.of(SENDER), peer -> true, peer -> {});
    far.listen(
        "127.0.0.1",
        port,
        (peer, type, body) -> {
          receiverRuns.acquireUninterruptibly();
          received.add(new FrameReader.Frame(type, body));
          receiverRuns.release();
        });
    PeerNetwork near = network(SENDER, tls);
    near.follow(List.of(receiver), peer -> true, peer -> {});
    await().atMost(EVENTUALLY).until(() -> near.send(receiver, 9, new byte[0], SendTiming.AHEAD));
    assertThat(received.take().type()).isEqualTo(9);
    return near;
  }

  private PeerNetwork network(String self, @Nullable RenewedCredentials tls) throws IOException {
    allSockets.add(new Sockets(tls, 2, Runnable::run, counters));
    return new PeerNetwork(
        allSockets.get(allSockets.size() - 1),
        self,
        2,
        Runnable::run,
        pool.share(Use.FRAMES_FOR_PEERS, 200 << 20),
        counters);
  }
}
