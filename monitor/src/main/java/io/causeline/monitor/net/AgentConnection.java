package io.causeline.monitor.net;

import io.causeline.monitor.intake.AgentLink;
import io.causeline.monitor.intake.Intake;
import io.causeline.wire.protocol.Frame;
import io.causeline.wire.protocol.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/** Joins one agent's socket to the intake. */
public final class AgentConnection extends SimpleChannelInboundHandler<ByteBuf>
    implements AgentLink {
  private final Transport transport;
  private final Intake intake;
  private @Nullable Channel channel;

  public AgentConnection(Transport transport, Intake intake) {
    this.transport = transport;
    this.intake = intake;
  }

  @Override
  public void send(Frame frame) {
    if (channel == null) {
      return;
    }
    // An agent that does not read is dropped, so that what waits for it stays small.
    if (channel.isWritable() || frame instanceof Frame.Refused) {
      transport.write(channel, Unpooled.wrappedBuffer(Frames.encode(frame)));
    } else {
      transport.fail(channel, new IOException("the agent does not read"));
      channel = null;
    }
  }

  @Override
  public void close() {
    if (channel != null) {
      transport.closeAfterWrites(channel);
      channel = null;
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    channel.config().setWriteBufferHighWaterMark(Frames.MAX_BODY_BYTES);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf body) {
    if (channel == null) {
      return;
    }
    try {
      intake.received(this, Frames.decode(ByteBufUtil.getBytes(body)));
    } catch (ProtocolException e) {
      intake.reject(this, String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    channel = null;
    intake.closed(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    channel = null;
    transport.fail(context.channel(), cause);
  }

  @Override
  public String toString() {
    return channel == null ? "a closed connection" : String.valueOf(channel.remoteAddress());
  }
}
