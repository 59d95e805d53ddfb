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
  private final ClientLookUps clients;

  private interface Check {
    void run() throws IOException;
  }

  OwnerCheck(boolean asClient, Executor lookUps, ClientLookUps clients) {
    this.asClient = asClient;
    this.lookUps = lookUps;
    this.clients = clients;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Channel channel = context.channel();
    channel.config().setAutoRead(false);
    var other = (InetSocketAddress) channel.remoteAddress();
    if (asClient) {
      lookUps.execute(() -> admitAfter(() -> LocalUser.requireServer(other), context));
      return;
    }
    var connection = new LocalUser.Accepted(other, (InetSocketAddress) channel.localAddress());
    var unused =
        clients
            .usersWith(connection)
            .whenComplete(
                (users, failure) -> {
                  if (failure != null) {
                    context.fireExceptionCaught(failure);
                  } else {
                    admitAfter(() -> LocalUser.requireClient(connection, users), context);
                  }
                });
  }

  private static void admitAfter(Check check, ChannelHandlerContext context) {
    try {
      check.run();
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
