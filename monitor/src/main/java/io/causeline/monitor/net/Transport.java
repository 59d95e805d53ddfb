package io.causeline.monitor.net;

import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Counters.Count;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import io.causeline.wire.protocol.Frames;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** The monitor's one network thread, and the framing and mutual TLS that all its sockets share. */
public final class Transport implements Executor, AutoCloseable {
  private static final int CONNECT_MILLIS = 1_000;
  private static final int IDLE_SECONDS = 20;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("causeline-network"), NioIoHandler.newFactory());
  private final EventLoop thread = group.next();
  private final @Nullable Credentials credentials;
  private final Executor handshakes;
  private final Counters counters;

  /**
   * {@code handshakes} does TLS's key work, so that a crowd of new connections holds up no batch.
   */
  public Transport(@Nullable Credentials credentials, Executor handshakes, Counters counters) {
    this.handshakes = handshakes;
    this.credentials = credentials;
    this.counters = counters;
    thread.terminationFuture().addListener(this::haltIfFatal);
  }

  /** Runs a task on the network thread, unless the monitor is stopping. */
  @Override
  public void execute(Runnable task) {
    if (!thread.isShuttingDown()) {
      thread.execute(guarded(task));
    }
  }

  /** Runs a task on the network thread, now and after each pause. */
  public void repeat(long pauseMicros, Runnable task) {
    var unused =
        thread.scheduleWithFixedDelay(guarded(task), 0, pauseMicros, TimeUnit.MICROSECONDS);
  }

  void schedule(long delayMillis, Runnable task) {
    var unused = thread.schedule(guarded(task), delayMillis, TimeUnit.MILLISECONDS);
  }

  boolean isOnThread() {
    return thread.inEventLoop();
  }

  /** Accepts connections from holders of a role. Each handler gets the bodies of whole frames. */
  public void listen(
      String host, int port, Access role, int frameBytesMax, Supplier<ChannelHandler> handlers)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(2 << 10, 16 << 10, 512 << 10)
                    .maxMessagesPerRead(2))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    secure(channel, false, role);
                    int length = Frames.LENGTH_BYTES;
                    channel
                        .pipeline()
                        .addLast(
                            new LengthFieldBasedFrameDecoder(
                                frameBytesMax + length, 0, length, 0, length),
                            new ReadTimeoutHandler(IDLE_SECONDS),
                            handlers.get());
                  }
                })
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + host + ":" + port + ": " + bound.cause().getMessage());
    }
  }

  /** Opens a connection to a monitor. The handler sees it active once the monitor is proven. */
  ChannelFuture connect(InetSocketAddress address, ChannelHandler handler) {
    return new Bootstrap()
        .group(group)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                secure(channel, true, Access.MONITOR);
                channel.pipeline().addLast(handler);
              }
            })
        .connect(address);
  }

  /** Netty tells of a failed write only through its future, and may leave the socket open. */
  void write(Channel channel, ByteBuf bytes) {
    channel
        .writeAndFlush(bytes)
        .addListener(this::haltIfFatal)
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  /** Closes a connection. A mere break is not counted: monitors and applications stop. */
  void fail(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error || Counters.isFatal(cause)) {
      counters.bug(cause);
    } else if (context.channel().isOpen() && !(cause instanceof SocketException)) {
      counters.warn(
          Count.BAD_CONNECTIONS,
          "closed the connection with " + context.channel().remoteAddress() + ": " + cause);
    }
    var unused = context.close();
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Netty keeps what a scheduled task throws to itself, and never runs that task again. */
  private Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        counters.bug(e);
      }
    };
  }

  private void haltIfFatal(Future<?> done) {
    if (done.cause() != null && Counters.isFatal(done.cause())) {
      counters.bug(done.cause());
    }
  }

  private void secure(Channel channel, boolean asClient, Access role) {
    if (credentials == null) {
      return;
    }
    SSLEngine engine = credentials.context().createSSLEngine();
    engine.setUseClientMode(asClient);
    engine.setNeedClientAuth(!asClient);
    channel.pipeline().addLast(new SslHandler(engine, handshakes), new RoleCheck(engine, role));
  }

  /** Lets nothing in until the other end has shown the right role, and then says so. */
  private final class RoleCheck extends ChannelInboundHandlerAdapter {
    private final SSLEngine engine;
    private final Access role;
    private boolean passed;

    RoleCheck(SSLEngine engine, Access role) {
      this.engine = engine;
      this.role = role;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      // Held back until the handshake is done.
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event)
        throws SSLPeerUnverifiedException {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        Access shown = Credentials.accessOf(engine.getSession());
        if (shown != role) {
          throw new SSLPeerUnverifiedException(
              "this port is for the role " + role.unit() + ", not " + shown.unit());
        }
        passed = true;
        context.fireChannelActive();
      } else if (event instanceof SslHandshakeCompletionEvent handshake) {
        counters.warn(
            Count.BAD_CONNECTIONS,
            "no TLS with " + context.channel().remoteAddress() + ": " + handshake.cause());
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      if (passed) {
        context.fireChannelRead(bytes);
      } else {
        ReferenceCountUtil.release(bytes);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(context, cause);
    }
  }
}
