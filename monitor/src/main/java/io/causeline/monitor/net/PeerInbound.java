package io.causeline.monitor.net;

import io.causeline.monitor.intake.Exchange;
import io.causeline.monitor.peer.PeerCodec;
import io.causeline.monitor.peer.Peers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import org.jspecify.annotations.Nullable;

/** Passes what one other monitor sends to the exchange. */
public final class PeerInbound extends SimpleChannelInboundHandler<ByteBuf> {
  private final Transport transport;
  private final Exchange exchange;
  private final Peers peers;
  private @Nullable String peer;

  public PeerInbound(Transport transport, Exchange exchange, Peers peers) {
    this.transport = transport;
    this.exchange = exchange;
    this.peers = peers;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (!context.channel().isOpen()) {
      return;
    }
    var encoded = new PeerCodec.Encoded(frame.readUnsignedByte(), ByteBufUtil.getBytes(frame));
    if (peer == null) {
      PeerCodec.Greeting greeting = PeerCodec.readGreeting(encoded);
      peer = greeting.sender();
      peers.greeted(greeting);
    } else if (peers.members().contains(peer)) {
      // A monitor that was removed, or one of another cluster, must not add to this one's log.
      exchange.received(peer, PeerCodec.decode(encoded));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    transport.fail(context.channel(), cause);
  }
}
