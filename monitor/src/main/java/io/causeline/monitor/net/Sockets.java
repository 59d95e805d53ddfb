package io.causeline.monitor.net;

import io.causeline.ledger.security.Loopback;
import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Counters.Count;
import io.causeline.wire.protocol.Credentials.Access;
import io.causeline.wire.protocol.LocalUser;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.channels.spi.SelectorProvider;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The framing and TLS that all sockets share, and their threads. The exchange thread serves the
 * agents. Of the network threads, some read from the other monitors and some write to them.
 */
public final class Sockets implements Executor, AutoCloseable {
  private static final int CONNECT_MILLIS = 1_000;

  private static final int LAST_WRITES_SECONDS = 3;

  /** Netty's message about what is not TLS can hold every byte of it. */
  private static final int CAUSE_LENGTH_MAX = 300;

  /** Set on a connection whose end is decided, so that what follows from it is not counted. */
  private static final AttributeKey<Boolean> ENDING = AttributeKey.valueOf("causeline.ending");

  private final ReadingRounds rounds = new ReadingRounds();
  private final EventLoopGroup readers;
  private final EventLoopGroup writers;
  private final EventLoop exchange = threads(1, "causeline-exchange", rounds::forAgents).next();
  private final AtomicLong handedOverBytes = new AtomicLong();
  private final Strangers strangers = new Strangers();
  private final Expiries agents = new Expiries();
  private final @Nullable Tls credentials;
  private final Executor handshakes;
  private final ClientLookUps clients;
  private final Counters counters;
  private volatile Predicate<String> revokedAgents = serial -> false;

  /**
   * {@code handshakes} does TLS's key work, so that a crowd of new connections holds up no batch.
   */
  public Sockets(
      @Nullable RenewedCredentials credentials,
      int networkThreads,
      Executor handshakes,
      Counters counters)
      throws IOException {
    this.handshakes = handshakes;
    clients = new ClientLookUps(handshakes, LocalUser::usersOfClients);
    this.credentials = credentials == null ? null : new Tls(credentials);
    this.counters = counters;
    readers = threads(networkThreads, "causeline-network-in", rounds::forReading);
    writers = threads(networkThreads, "causeline-network-out", rounds::forWriting);
  }

  /**
   * One network thread each way, and more only on the largest machines. On a busy machine the
   * exchange thread gets too little time to serve the peers too, and agents would give up on it.
   */
  public static int defaultThreads() {
    return Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 24));
  }

  private EventLoopGroup threads(int count, String name, SelectStrategyFactory waiting) {
    var threads =
        new MultiThreadIoEventLoopGroup(
            count,
            new DefaultThreadFactory(name),
            NioIoHandler.newFactory(SelectorProvider.provider(), waiting));
    threads.forEach(thread -> thread.terminationFuture().addListener(this::haltIfFatal));
    return threads;
  }

  /** The test is given the serial number of an agent's certificate, at each read. */
  public void refuseAgents(Predicate<String> isRevoked) {
    revokedAgents = isRevoked;
  }

  /** Runs a task on the exchange thread, unless the monitor is stopping. */
  @Override
  public void execute(Runnable task) {
    execute(exchange, 0, task);
  }

  /** Runs a task on the exchange thread, now and then once in each period. */
  public void repeat(long periodMicros, Runnable task) {
    execute(() -> runAndRepeat(periodMicros * 1_000, guarded(task)));
  }

  /** It keeps in step with the rounds, and does not make up for the periods of a pause. */
  private void runAndRepeat(long periodNanos, Runnable task) {
    task.run();
    long delay = rounds.nanosToNextTick(periodNanos, System.nanoTime());
    var unused =
        exchange.schedule(() -> runAndRepeat(periodNanos, task), delay, TimeUnit.NANOSECONDS);
  }

  /** Says whether frames may wait for their {@link ReadingRounds round}. Call it often. */
  public void readInRounds(boolean allowed, long clusterTime) {
    rounds.allow(allowed, clusterTime, System.nanoTime());
  }

  void execute(EventLoop thread, long delayMillis, Runnable task) {
    if (thread.isShuttingDown()) {
      return;
    }
    if (delayMillis == 0) {
      thread.execute(guarded(task));
    } else {
      var unused = thread.schedule(guarded(task), delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  /** As {@link ReadingRounds#moreFollows}. */
  void moreFollows() {
    rounds.moreFollows(System.nanoTime());
  }

  EventLoop nextNetworkThread() {
    return writers.next();
  }

  /** Without TLS, nothing may leave loopback. */
  boolean mayConnectTo(InetSocketAddress address) {
    return credentials != null || Loopback.holds(address);
  }

  /** When the first of the connected agents' certificates expires. */
  public Optional<Instant> agentCertificateExpiry() {
    return agents.earliest();
  }

  /** Accepts connections from holders of a role. */
  void listen(
      String host,
      int port,
      Access role,
      int frameBytesMax,
      Function<Channel, FrameListener> listeners)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            // Agents send many small frames, and a change of thread costs more than reading one.
            .group(role == Access.AGENT ? exchange : readers)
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

                    accept(
                        channel,
                        role,
                        frameBytesMax,
                        new Handover(Sockets.this, handedOverBytes, listeners.apply(channel)));
                  }
                })
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + host + ":" + port + ": " + bound.cause().getMessage());
    }
  }

  void accept(Channel channel, Access role, int frameBytesMax, ChannelHandler handler) {
    secure(channel, false, role);
    FrameReader.ReadEnd readEnd =
        role == Access.AGENT
            ? insideFrame -> {}
            : insideFrame -> rounds.readEnded(channel, insideFrame, System.nanoTime());

    channel
        .pipeline()
        .addLast(new FrameReader(frameBytesMax, new Patience(channel), readEnd), handler);
  }

  /** Opens a connection to a monitor. The handler sees it active once the monitor is proven. */
  ChannelFuture connect(EventLoop thread, InetSocketAddress address, ChannelHandler handler) {
    if (!mayConnectTo(address)) {
      throw new IllegalArgumentException(Loopback.refusal(address.getHostString()));
    }
    return new Bootstrap()
        .group(thread)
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

  /** Closes a connection once what was written has left, or soon if the other end does not read. */
  void closeAfterWrites(Channel channel) {
    channel.attr(ENDING).set(true);
    Future<?> deadline =
        channel.eventLoop().schedule(() -> cut(channel), LAST_WRITES_SECONDS, TimeUnit.SECONDS);
    channel.closeFuture().addListener(closed -> deadline.cancel(false));
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  /** Closes the socket itself. TLS would first wait to have its own farewell read. */
  static void cut(Channel channel) {
    var unused = channel.pipeline().firstContext().close();
  }

  /**
   * Closes a connection, unless TLS already has, and counts its first failure. A mere break is not
   * counted: monitors and applications stop.
   */
  void fail(Channel channel, Throwable cause) {
    boolean first = channel.attr(ENDING).getAndSet(true) == null;
    if (cause instanceof Error || Counters.isFatal(cause)) {
      counters.bug(cause);
    } else if (first && !(cause instanceof SocketException)) {
      String text = cause.toString();
      counters.warn(
          Count.BAD_CONNECTIONS,
          "closed the connection with "
              + channel.remoteAddress()
              + ": "
              + text.substring(0, Math.min(text.length(), CAUSE_LENGTH_MAX)));
    }
    var unused = channel.close();
  }

  @Override
  public void close() {
    // The exchange thread hands work to the others, so it stops first.
    exchange.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    readers.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    writers.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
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
      channel.pipeline().addLast(new OwnerCheck(asClient, handshakes, clients));
      return;
    }
    SslHandler tls =
        role == Access.AGENT && channel.remoteAddress() instanceof InetSocketAddress from
            ? credentials.handlerForAgent(from.getAddress(), channel.alloc(), handshakes)
            : credentials.handler(asClient, channel.alloc(), handshakes);
    // Monitors must be able to talk before they have a ledger.
    Predicate<String> isRevoked = serial -> role == Access.AGENT && revokedAgents.test(serial);
    channel.pipeline().addLast(tls, credentials.check(tls, role, isRevoked));
    if (!asClient) {
      strangers.admit(channel, tls);
    }
    if (role == Access.AGENT) {
      agents.watch(channel, tls);
    }
  }
}
