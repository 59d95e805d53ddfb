package io.causeline.monitor.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into frames: a length of four bytes, then that many bytes, of which the
 * first is a type. Each body is copied once, straight into its array. Netty's own decoder would
 * first gather a large frame in direct memory, copying it each time that it outgrew its buffer.
 */
final class FrameReader extends SimpleChannelInboundHandler<ByteBuf> {
  static final int HEADER_BYTES = Integer.BYTES + 1;

  record Frame(int type, byte[] body) {}

  /** Is told when a connection has no more bytes for now. */
  interface ReadEnd {
    void reached(boolean insideFrame);
  }

  private final int lengthMax;

  private final Patience patience;
  private final ReadEnd readEnd;
  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
  private byte @Nullable [] body;
  private int filled;
  private boolean broken;

  FrameReader(int lengthMax, Patience patience, ReadEnd readEnd) {
    this.readEnd = readEnd;
    this.patience = patience;
    this.lengthMax = lengthMax;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    patience.bytesCame();
    while (bytes.isReadable() && !broken) {
      if (body == null) {
        body = readHeader(bytes);
        if (body == null) {
          return;
        }
      }
      int count = Math.min(bytes.readableBytes(), body.length - filled);
      bytes.readBytes(body, filled, count);
      filled += count;
      if (filled == body.length) {
        Frame frame = new Frame(Byte.toUnsignedInt(header.get(Integer.BYTES)), body);
        header.clear();
        body = null;
        filled = 0;
        patience.frameCame();
        context.fireChannelRead(frame);
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    readEnd.reached(body != null && context.channel().isActive());
    context.fireChannelReadComplete();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    readEnd.reached(false);
    context.fireChannelInactive();
  }

  /** Returns an array for the body, once the header is whole. */
  private byte @Nullable [] readHeader(ByteBuf bytes) {
    int count = Math.min(header.remaining(), bytes.readableBytes());
    bytes.readBytes(header.array(), header.position(), count);
    header.position(header.position() + count);
    int length = header.getInt(0);
    if (header.position() >= Integer.BYTES && (length < 1 || length > lengthMax)) {
      broken = true;
      throw new CorruptedFrameException(
          "a frame of " + length + " bytes is outside the limits of 1 to " + lengthMax);
    }
    return header.hasRemaining() ? null : new byte[length - 1];
  }
}
