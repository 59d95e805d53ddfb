package io.causeline.monitor.net;

import io.causeline.monitor.net.FrameReader.Frame;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Counters.Count;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One connection for sending to one peer. Senders only queue a frame, and wake the link's network
 * thread if no wake-up is pending. That thread copies frames out only as fast as the socket takes
 * them, so a backlog holds the senders' own arrays and no direct memory.
 */
final class PeerLink extends ChannelInboundHandlerAdapter {
  static final long BACKLOG_BYTES_MAX = 128 << 20;

  private static final long GATHER_MILLIS = 20;
  private static final long BACKED_UP_NANOS = 300_000_000;
  private static final int WRITE_BYTES = 128 << 10;

  /** After this many writes, the thread's other connections get their turn. */
  private static final int WRITES_PER_TURN = 8;

  private static final WriteBufferWaterMark UNSENT = new WriteBufferWaterMark(256 << 10, 512 << 10);

  /** Used only on the exchange thread. */
  long answeredAtNanos = System.nanoTime();

  private final Sockets sockets;
  private final EventLoop thread;
  private final Counters counters;
  private final Backlogs all;
  private final AtomicLong backlogBytes = new AtomicLong();
  private final Queue<Frame> ahead = new ConcurrentLinkedQueue<>();
  private final Queue<Frame> prompt = new ConcurrentLinkedQueue<>();
  private final Queue<Frame> ordinary = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean writeDueNow = new AtomicBoolean();
  private final AtomicBoolean writeDueSoon = new AtomicBoolean();
  private volatile long emptyAtNanos = System.nanoTime();
  private volatile boolean proven;
  private volatile boolean closed;
  private volatile boolean refused;

  private @Nullable Channel socket;
  private @Nullable Frame beingWritten;
  private int written;

  PeerLink(Sockets sockets, Frame greeting, Backlogs all, Counters counters) {
    this.sockets = sockets;
    this.all = all;
    this.counters = counters;
    thread = sockets.nextNetworkThread();
    count(size(greeting));
    ahead.add(greeting);
  }

  void connect(InetSocketAddress address) {
    sockets.execute(
        thread,
        0,
        () -> {
          if (closed) {
            return;
          }
          ChannelFuture opening = sockets.connect(thread, address, this);
          opening.addListener(done -> refused = isRefusal(done.cause()));
          Channel opened = opening.channel();
          // Out of file descriptors, Netty returns a stand-in that throws when it is closed.
          if (opened.isRegistered()) {
            socket = opened;
            socket.closeFuture().addListener(done -> closeOnThread());
          }
        });
  }

  private static boolean isRefusal(@Nullable Throwable cause) {
    return cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException);
  }

  /** Whether the peer's machine has answered that nothing listens on its port. */
  boolean wasRefused() {
    return refused;
  }

  boolean send(Frame frame, SendTiming timing) {
    if (!proven || closed) {
      return false;
    }
    long size = size(frame);
    if (timing != SendTiming.AHEAD && !hasRoomFor(size)) {
      counters.add(Count.RELAYS_DROPPED);
      return false;
    }
    long backlog = count(size);
    if (backlog == size) {
      emptyAtNanos = System.nanoTime();
    }
    (timing == SendTiming.AHEAD ? ahead : timing == SendTiming.PROMPT ? prompt : ordinary)
        .add(frame);
    if (timing == SendTiming.GATHERED && backlog < 2 * WRITE_BYTES) {
      wake(writeDueSoon, GATHER_MILLIS);
    } else {
      wake(writeDueNow, 0);
    }
    return true;
  }

  boolean isBackedUp() {
    return proven
        && backlogBytes.get() > UNSENT.low()
        && System.nanoTime() - emptyAtNanos > BACKED_UP_NANOS;
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    sockets.execute(thread, 0, this::closeOnThread);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.channel().config().setWriteBufferWaterMark(UNSENT);
    proven = true;
    wake(writeDueNow, 0);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    sockets.moreFollows();
    if (context.channel().isWritable()) {
      wake(writeDueNow, 0);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    sockets.fail(context.channel(), cause);
  }

  /** A link with little waiting takes any frame, so one slow peer cannot starve the others. */
  private boolean hasRoomFor(long size) {
    long backlog = backlogBytes.get();
    return backlog < UNSENT.high() || (backlog + size <= BACKLOG_BYTES_MAX && all.hasRoomFor(size));
  }

  private void wake(AtomicBoolean due, long delayMillis) {
    if (!due.get() && due.compareAndSet(false, true)) {
      sockets.execute(
          thread,
          delayMillis,
          () -> {
            due.set(false);
            write();
          });
    }
  }

  private void write() {
    Channel channel = socket;
    if (closed) {
      discardBacklog();
    } else if (channel != null && proven) {
      for (int writes = 0; channel.isWritable() && hasFrames(); writes++) {
        if (writes == WRITES_PER_TURN) {
          wake(writeDueNow, 0);
          return;
        }
        int wanted = (int) Math.min(WRITE_BYTES, backlogBytes.get());
        sockets.write(channel, fill(channel.alloc().directBuffer(wanted)));
      }
      if (channel.bytesBeforeUnwritable() < UNSENT.high()) {
        sockets.moreFollows();
      }
    }
  }

  private boolean hasFrames() {
    return beingWritten != null || !ahead.isEmpty() || !prompt.isEmpty() || !ordinary.isEmpty();
  }

  private Frame nextFrame() {
    return (!ahead.isEmpty() ? ahead : !prompt.isEmpty() ? prompt : ordinary).remove();
  }

  private ByteBuf fill(ByteBuf bytes) {
    while (bytes.writerIndex() + FrameReader.HEADER_BYTES < WRITE_BYTES && hasFrames()) {
      Frame frame = beingWritten;
      if (frame == null) {
        frame = nextFrame();
        bytes.writeInt(frame.body().length + 1).writeByte(frame.type());
        written = 0;
      }
      int count = Math.min(frame.body().length - written, WRITE_BYTES - bytes.writerIndex());
      bytes.writeBytes(frame.body(), written, count);
      written += count;
      beingWritten = written == frame.body().length ? null : frame;
      if (beingWritten == null) {
        count(-size(frame));
      }
    }
    return bytes;
  }

  private void closeOnThread() {
    closed = true;
    discardBacklog();
    if (socket != null) {
      var unused = socket.close();
    }
  }

  private void discardBacklog() {
    while (hasFrames()) {
      Frame frame = beingWritten;
      beingWritten = null;
      count(-size(frame != null ? frame : nextFrame()));
    }
  }

  /** Returns this link's backlog after the change. */
  private long count(long bytes) {
    all.add(bytes);
    return backlogBytes.addAndGet(bytes);
  }

  private static long size(Frame frame) {
    return (long) FrameReader.HEADER_BYTES + frame.body().length;
  }
}
