package io.causeline.monitor.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives one connection's frames to its listener. Those that it does not take at once go to the
 * exchange thread, all those of one read at a time.
 */
final class Handover extends SimpleChannelInboundHandler<FrameReader.Frame> {
  /** With this much handed over by all connections and not yet taken, each pauses its reading. */
  static final long WAITING_BYTES_MAX = 32 << 20;

  /** Roughly what a frame's objects take beside its body. */
  private static final int FRAME_OVERHEAD_BYTES = 64;

  private final Sockets sockets;

  private final AtomicLong waitingBytes;
  private final FrameListener listener;
  private List<FrameReader.Frame> frames = new ArrayList<>();
  private long bytes;

  private volatile boolean failed;

  Handover(Sockets sockets, AtomicLong waitingBytes, FrameListener listener) {
    this.sockets = sockets;

    this.waitingBytes = waitingBytes;
    this.listener = listener;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FrameReader.Frame frame) {
    try {
      if (!failed && !listener.takeAtOnce(frame.type(), frame.body())) {
        frames.add(frame);
        bytes += frame.body().length + FRAME_OVERHEAD_BYTES;
      }
    } catch (RuntimeException | Error e) {
      fail(context.channel(), e);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    handOver(context.channel());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    handOver(context.channel());
    sockets.execute(listener::closed);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    sockets.fail(context.channel(), cause);
  }

  private void handOver(Channel channel) {
    if (frames.isEmpty()) {
      return;
    }
    List<FrameReader.Frame> read = frames;
    long size = bytes;
    frames = new ArrayList<>();
    bytes = 0;
    boolean pause = waitingBytes.addAndGet(size) > WAITING_BYTES_MAX;
    if (pause) {
      channel.config().setAutoRead(false);
    }
    sockets.execute(
        () -> {
          waitingBytes.addAndGet(-size);
          if (pause) {
            channel.config().setAutoRead(true);
          }
          read.forEach(frame -> deliver(channel, frame));
        });
  }

  private void deliver(Channel channel, FrameReader.Frame frame) {
    try {
      if (!failed) {
        listener.received(frame.type(), frame.body());
      }
    } catch (RuntimeException | Error e) {
      fail(channel, e);
    }
  }

  private void fail(Channel channel, Throwable cause) {
    failed = true;
    sockets.fail(channel, cause);
  }
}
