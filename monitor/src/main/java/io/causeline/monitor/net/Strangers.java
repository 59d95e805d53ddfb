package io.causeline.monitor.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what connections can take before they have shown a certificate. Netty sets no limit on
 * their number, and keeps all that one sends while its handshake waits for a thread.
 */
final class Strangers {
  /** Twice the nodes of the largest cluster, which may all connect to one monitor at once. */
  static final int CONNECTIONS_MAX = 2_000;

  /** More than the largest handshake that the JDK accepts. */
  static final int BYTES_MAX = 64 << 10;

  private final Set<Channel> waiting = new LinkedHashSet<>();

  /** Limits a connection until its handshake ends. Call it on its network thread. */
  void admit(Channel channel, SslHandler tls) {
    Channel oldest = add(channel);
    if (oldest != null) {
      Sockets.cut(oldest);
    }
    Allowance allowance = new Allowance();
    channel.pipeline().addFirst(allowance);
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              remove(channel);
              if (handshake.isSuccess()) {
                channel.pipeline().remove(allowance);
                channel.config().setAutoRead(true);
              }
            });
  }

  /** Returns the oldest if it must go, so that idle sockets cannot lock the agents out. */
  private synchronized @Nullable Channel add(Channel channel) {
    waiting.add(channel);
    if (waiting.size() <= CONNECTIONS_MAX) {
      return null;
    }
    Channel oldest = waiting.iterator().next();
    waiting.remove(oldest);
    return oldest;
  }

  private synchronized void remove(Channel channel) {
    waiting.remove(channel);
  }

  /** Stops reading, and does not close: a monitor sends batches right behind its certificate. */
  private static final class Allowance extends ChannelDuplexHandler {
    private long bytesLeft = BYTES_MAX;

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      bytesLeft -= ((ByteBuf) bytes).readableBytes();
      if (bytesLeft <= 0) {
        context.channel().config().setAutoRead(false);
      }
      context.fireChannelRead(bytes);
    }

    /**
     * The TLS handler asks for more until its handshake is done, whatever the channel's setting.
     */
    @Override
    public void read(ChannelHandlerContext context) {
      if (bytesLeft > 0) {
        context.read();
      }
    }
  }
}
