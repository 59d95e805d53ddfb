package io.causeline.monitor.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.Counters;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What becomes of failures on the network thread. */
class SocketsTest {
  private static final Duration EVENTUALLY = Duration.ofSeconds(30);

  private final CompletableFuture<Boolean> halted = new CompletableFuture<>();
  private final Counters counters = new Counters(() -> halted.complete(true));
  private final Sockets sockets = new Sockets(null, 1, Runnable::run, counters);

  SocketsTest() throws IOException {}

  @AfterEach
  void stop() {
    sockets.close();
  }

  @Test
  void aRepeatedTaskThatRunsOutOfMemoryHaltsTheMonitor() {
    sockets.repeat(60_000_000, SocketsTest::runOutOfMemory);
    assertThat(halted).succeedsWithin(EVENTUALLY);
  }

  @Test
  void aScheduledTaskThatRunsOutOfMemoryHaltsTheMonitor() {
    sockets.execute(sockets.nextNetworkThread(), 1, SocketsTest::runOutOfMemory);
    assertThat(halted).succeedsWithin(EVENTUALLY);
  }

  @Test
  void aRepeatedTaskOutlivesItsBugs() {
    AtomicInteger runs = new AtomicInteger();
    CompletableFuture<Boolean> recovered = new CompletableFuture<>();
    sockets.repeat(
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
    sockets.write(channel, Unpooled.EMPTY_BUFFER);
    assertThat(halted).isDone();
    assertThat(channel.isOpen()).isFalse();
  }

  private void failInHandler(Throwable failure) {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                sockets.fail(context.channel(), cause);
              }
            });
    channel.pipeline().fireExceptionCaught(failure);
    assertThat(channel.isOpen()).isFalse();
  }

  private static void runOutOfMemory() {
    throw new OutOfMemoryError("Cannot reserve direct buffer memory");
  }
}
