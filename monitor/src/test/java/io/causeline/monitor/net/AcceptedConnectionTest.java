package io.causeline.monitor.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.monitor.TestCredentials;
import io.causeline.monitor.peer.Counters;
import io.causeline.wire.protocol.AgentMessages;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The monitor's end of a connection, with real TLS, no sockets, and a clock that tests move. */
class AcceptedConnectionTest {
  @TempDir static Path folder;

  private final Counters counters = new Counters();
  private final Queue<Runnable> keyWork = new ArrayDeque<>();
  private final Sockets sockets =
      new Sockets(new RenewedCredentials(folder.resolve("monitor")), 1, keyWork::add, counters);
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private final List<Integer> frameSizes = new ArrayList<>();
  private final Socket socket = new Socket();
  private final EmbeddedChannel monitor = accept();
  private final EmbeddedChannel agent = keep(new EmbeddedChannel());

  AcceptedConnectionTest() throws IOException {
    monitor.pipeline().addFirst(socket);
  }

  @BeforeAll
  static void issueCredentials() throws Exception {
    TestCredentials.issue(folder);
  }

  @AfterEach
  void stop() {
    socket.full = false;
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    sockets.close();
  }

  @Test
  void aRecordDamagedAfterTheHandshakeIsCountedOnce() throws IOException {
    connect();
    agent.writeOutbound(frame(100));
    ByteBuf record = agent.readOutbound();
    monitor.writeInbound(record.setByte(20, ~record.getByte(20)));
    // BoringSSL answers with an alert, and fails at the next record.
    agent.writeOutbound(frame(100));
    carry(agent, monitor);

    assertThat(monitor.isOpen()).isFalse();
    assertThat(frameSizes).isEmpty();
    assertBadConnections(1);
  }

  @Test
  void anOrderlyEndIsNotCounted() throws IOException {
    connect();
    send(frame(100));
    var unused = agent.pipeline().get(SslHandler.class).closeOutbound();
    exchange();
    unused = monitor.close();

    assertThat(frameSizes).containsExactly(100);
    assertBadConnections(0);
  }

  @Test
  void theLargestFrameMayTakeMinutesWhileBytesFlow() throws IOException {
    connect();
    ByteBuf frame = frame(AgentMessages.MAX_BODY_BYTES);
    while (frame.isReadable()) {
      pass(15);
      send(frame.readRetainedSlice(Math.min(frame.readableBytes(), 256 << 10)));
    }

    assertThat(frameSizes).containsExactly(AgentMessages.MAX_BODY_BYTES);
    assertBadConnections(0);
  }

  @Test
  void aTrickleEndsAfterFiveMinutes() throws IOException {
    connect();
    ByteBuf frame = frame(100);
    for (int seconds = 0; seconds < 300; seconds += 15) {
      assertThat(monitor.isOpen()).isTrue();
      send(frame.readRetainedSlice(1));
      pass(15);
    }

    assertThat(monitor.isOpen()).isFalse();
    assertBadConnections(1);
  }

  @Test
  void silenceEndsAfterTwentySeconds() throws IOException {
    connect();
    pass(19);
    assertThat(monitor.isOpen()).isTrue();
    pass(1);
    assertThat(monitor.isOpen()).isFalse();
  }

  @Test
  void aCloseGivesUpOnAnAgentThatSendsAndNeverReads() throws IOException {
    connect();
    socket.full = true;
    sockets.write(monitor, frame(100));
    sockets.closeAfterWrites(monitor);
    for (int seconds = 0; seconds < 3; seconds++) {
      assertThat(monitor.isOpen()).isTrue();
      send(frame(1));
      pass(1);
    }

    assertThat(monitor.isOpen()).isFalse();
  }

  @Test
  void readingPausesWhileAHandshakeWaitsForItsThread() throws IOException {
    dial();
    carry(agent, monitor);
    doKeyWork();
    carry(monitor, agent);
    agent.writeOutbound(frame(2 * Strangers.BYTES_MAX));
    carry(agent, monitor);
    assertThat(keyWork).as("the check of the agent's certificate").isNotEmpty();

    socket.readAskedFor = false;
    monitor.pipeline().fireChannelReadComplete();
    assertThat(socket.readAskedFor).isFalse();

    exchange();
    assertThat(socket.readAskedFor).isTrue();
    assertThat(monitor.config().isAutoRead()).isTrue();
    assertThat(frameSizes).containsExactly(2 * Strangers.BYTES_MAX);
  }

  @Test
  void aCrowdOfStrangersLosesItsOldestAndNoAgent() throws IOException {
    connect();
    EmbeddedChannel oldest = accept();
    for (int more = 0; more < Strangers.CONNECTIONS_MAX; more++) {
      accept();
    }

    assertThat(channels).filteredOn(channel -> !channel.isOpen()).containsExactly(oldest);
  }

  private EmbeddedChannel accept() {
    EmbeddedChannel channel = keep(new EmbeddedChannel());
    channel.freezeTime();
    sockets.accept(
        channel,
        Access.AGENT,
        AgentMessages.MAX_BODY_BYTES,
        new SimpleChannelInboundHandler<FrameReader.Frame>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, FrameReader.Frame frame) {
            frameSizes.add(1 + frame.body().length);
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            sockets.fail(context.channel(), cause);
          }
        });
    return channel;
  }

  private void connect() throws IOException {
    dial();
    exchange();
  }

  private void dial() throws IOException {
    SSLEngine engine = load(Access.AGENT).context().createSSLEngine();
    engine.setUseClientMode(true);
    agent.freezeTime();
    agent.pipeline().addLast(new SslHandler(engine));
  }

  private void send(ByteBuf bytes) {
    agent.writeOutbound(bytes);
    exchange();
  }

  private void exchange() {
    do {
      carry(agent, monitor);
      doKeyWork();
      carry(monitor, agent);
    } while (monitor.isOpen() && !agent.outboundMessages().isEmpty());
  }

  private void doKeyWork() {
    while (!keyWork.isEmpty()) {
      keyWork.remove().run();
      monitor.runPendingTasks();
    }
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    while (to.isOpen() && !from.outboundMessages().isEmpty()) {
      to.writeInbound(from.<ByteBuf>readOutbound());
    }
  }

  private void pass(int seconds) {
    monitor.advanceTimeBy(seconds, TimeUnit.SECONDS);
    monitor.runPendingTasks();
  }

  private void assertBadConnections(long count) {
    assertThat(counters.snapshot()).containsEntry("badConnectionsTotal", count);
  }

  private EmbeddedChannel keep(EmbeddedChannel channel) {
    channels.add(channel);
    return channel;
  }

  private static ByteBuf frame(int bodyBytes) {
    return Unpooled.wrappedBuffer(new byte[AgentMessages.LENGTH_BYTES + bodyBytes])
        .setInt(0, bodyBytes);
  }

  private static Credentials load(Access role) throws IOException {
    return Credentials.load(folder.resolve(role.unit()));
  }

  /** Stands where the monitor's socket would. */
  private static final class Socket extends ChannelOutboundHandlerAdapter {
    boolean full;
    boolean readAskedFor;

    @Override
    public void flush(ChannelHandlerContext context) {
      if (!full) {
        context.flush();
      }
    }

    @Override
    public void read(ChannelHandlerContext context) {
      readAskedFor = true;
    }
  }
}
