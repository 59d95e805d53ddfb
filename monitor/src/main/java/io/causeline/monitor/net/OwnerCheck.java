package io.causeline.monitor.net;

import io.causeline.wire.protocol.LocalUser;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;

/** Without TLS, reads nothing until the other end is known to be this user's, and then says so. */
final class OwnerCheck extends ChannelInboundHandlerAdapter {
  private final boolean asClient;
  private final Executor lookUps;

  OwnerCheck(boolean asClient, Executor lookUps) {
    this.asClient = asClient;
    this.lookUps = lookUps;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(false);
    lookUps.execute(() -> check(context));
  }

  private void check(ChannelHandlerContext context) {
    Channel channel = context.channel();
    if (!channel.isActive()) {
      return;
    }
    try {
      var other = (InetSocketAddress) channel.remoteAddress();
      if (asClient) {
        LocalUser.requireServer(other);
      } else {
        LocalUser.requireClient(other, (InetSocketAddress) channel.localAddress());
      }
      context.executor().execute(() -> admit(context));
    } catch (IOException e) {
      context.fireExceptionCaught(e);
    }
  }

  private static void admit(ChannelHandlerContext context) {
    if (context.channel().isActive()) {
      context.fireChannelActive();
      context.channel().config().setAutoRead(true);
    }
  }
}
