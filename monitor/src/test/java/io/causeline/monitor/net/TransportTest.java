package io.causeline.monitor.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.PeerCodec;
import io.causeline.monitor.peer.Peers;
import io.causeline.wire.Release;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What becomes of failures on the network thread. */
class TransportTest {
  private static final Duration EVENTUALLY = Duration.ofSeconds(30);

  private final CompletableFuture<Boolean> halted = new CompletableFuture<>();
  private final Counters counters = new Counters(() -> halted.complete(true));
  private final Transport transport = new Transport(null, Runnable::run, counters);

  @AfterEach
  void stop() {
    transport.close();
  }

  @Test
  void aRepeatedTaskThatRunsOutOfMemoryHaltsTheMonitor() {
    transport.repeat(60_000_000, TransportTest::runOutOfMemory);
    assertThat(halted).succeedsWithin(EVENTUALLY);
  }

  @Test
  void aScheduledTaskThatRunsOutOfMemoryHaltsTheMonitor() {
    transport.schedule(0, TransportTest::runOutOfMemory);
    assertThat(halted).succeedsWithin(EVENTUALLY);
  }

  @Test
  void aRepeatedTaskOutlivesItsBugs() {
    AtomicInteger runs = new AtomicInteger();
    CompletableFuture<Boolean> recovered = new CompletableFuture<>();
    transport.repeat(
        1_000,
        () -> {
          switch (runs.incrementAndGet()) {
            case 1 -> throw new IllegalStateException();
            case 2 -> throw new StackOverflowError();
            default -> recovered.complete(true);
          }
        });
    assertThat(recovered).succeedsWithin(EVENTUALLY);
    assertThat(counters.snapshot()).containsEntry("internalErrorsTotal", 2L);
    assertThat(halted).isNotDone();
  }

  @Test
  void aHandlerThatRunsOutOfMemoryHaltsTheMonitor() {
    failInHandler(new DecoderException(new OutOfMemoryError()));
    assertThat(halted).isDone();
  }

  @Test
  void aLesserErrorInAHandlerIsABugAndNotThePeersFault() {
    failInHandler(new AssertionError());
    assertThat(halted).isNotDone();
    assertThat(counters.snapshot())
        .containsEntry("internalErrorsTotal", 1L)
        .containsEntry("badConnectionsTotal", 0L);
  }

  @Test
  void aWriteThatRunsOutOfMemoryHaltsTheMonitor() {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(ChannelHandlerContext context, Object bytes, ChannelPromise done) {
                runOutOfMemory();
              }
            });
    transport.write(channel, Unpooled.EMPTY_BUFFER);
    assertThat(halted).isDone();
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void withoutTlsNothingIsSentOffLoopback() throws Exception {
    try (ServerSocket listener = new ServerSocket(0)) {
      // This leads to the listener, but is not a loopback address.
      String outside = "0.0.0.0:" + (listener.getLocalPort() - 1);
      Peers peers = new Peers("self", List.of("self", outside), () -> 0);
      transport.execute(new PeerOutbound(transport, peers, Runnable::run, counters)::tick);
      await()
          .atMost(EVENTUALLY)
          .until(() -> counters.snapshot().getOrDefault("badConnectionsTotal", 0L) == 1);
      listener.setSoTimeout(1);
      assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void aGreetingOfAnotherProtocolIsRefusedByName() {
    byte[] own = PeerCodec.greeting("m").body();
    own[Long.BYTES] = 1;
    assertThatThrownBy(() -> PeerCodec.readGreeting(new PeerCodec.Encoded(0, own)))
        .hasMessageContaining(
            "runs release 0.1.0 with protocol 1, and this monitor release " + Release.NAME);
  }

  private void failInHandler(Throwable failure) {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                transport.fail(context.channel(), cause);
              }
            });
    channel.pipeline().fireExceptionCaught(failure);
    assertThat(channel.isOpen()).isFalse();
  }

  private static void runOutOfMemory() {
    throw new OutOfMemoryError("Cannot reserve direct buffer memory");
  }
}
