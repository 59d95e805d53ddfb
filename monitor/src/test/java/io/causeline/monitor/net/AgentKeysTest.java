package io.causeline.monitor.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.monitor.TestCredentials;
import io.causeline.monitor.peer.Counters;
import io.causeline.wire.protocol.AgentMessages;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder.Algorithm;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Agents whose kind of key BoringSSL does not ask for. */
class AgentKeysTest {
  @TempDir Path folder;

  @Test
  void suchAnAgentIsLetInAtItsNextCallAndNoStrangerOnItsHostIs() throws Exception {
    TestCredentials.issue(folder, Algorithm.ed25519);
    TestCredentials.issue(folder.resolve("foreign"), Algorithm.ed25519);
    var own = new RenewedCredentials(folder.resolve("monitor"));
    try (var sockets = new Sockets(own, 1, Runnable::run, new Counters())) {
      var unused = isLetIn("agent", sockets);

      assertThat(isLetIn("agent", sockets)).isTrue();
      assertThat(isLetIn(null, sockets)).isFalse();
      assertThat(isLetIn("reader", sockets)).isFalse();
      assertThat(isLetIn("foreign/agent", sockets)).isFalse();
    }
  }

  @Test
  void oneWhoseCertificateIsRevokedIsNotLetIn() throws Exception {
    TestCredentials.issue(folder);
    String serial = Credentials.serialOf(Credentials.load(folder.resolve("agent")).chain()[0]);
    var own = new RenewedCredentials(folder.resolve("monitor"));
    try (var sockets = new Sockets(own, 1, Runnable::run, new Counters())) {
      sockets.refuseAgents("1f"::equals);
      assertThat(isLetIn("agent", sockets)).isTrue();

      sockets.refuseAgents(serial::equals);
      assertThat(isLetIn("agent", sockets)).isFalse();
    }
  }

  private boolean isLetIn(@Nullable String credentials, Sockets sockets) throws Exception {
    var monitor =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
          }
        };
    var isIn = new AtomicBoolean();
    sockets.accept(
        monitor,
        Access.AGENT,
        AgentMessages.MAX_BODY_BYTES,
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelActive(ChannelHandlerContext context) {
            isIn.set(true);
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            sockets.fail(context.channel(), cause);
          }
        });
    var client =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .endpointIdentificationAlgorithm(null)
            .trustManager(folder.resolve("monitor/ca.pem").toFile());
    if (credentials != null) {
      client.keyManager(Credentials.load(folder.resolve(credentials)).keys());
    }
    var agent = new EmbeddedChannel(client.build().newHandler(monitor.alloc()));
    carry(agent, monitor);
    carry(monitor, agent);
    carry(agent, monitor);
    agent.finishAndReleaseAll();
    monitor.finishAndReleaseAll();
    return isIn.get();
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    while (to.isOpen() && !from.outboundMessages().isEmpty()) {
      to.writeInbound(from.<Object>readOutbound());
    }
  }
}
