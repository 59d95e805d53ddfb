package io.causeline.ledger.raft;

import io.causeline.ledger.Format;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.group.ReplicaStatus;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.membership.RemoteArchive;
import io.causeline.ledger.membership.StateFeed;
import io.causeline.ledger.membership.Succession;
import io.causeline.ledger.security.Loopback;
import io.causeline.ledger.security.ServerOwnerCheck;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.com.google.common.net.HostAndPort;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptors;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.NetUtils;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls that monitors make to each other beside Raft's own, on the same port. */
public final class PeerCalls implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerCalls.class);

  private static final String SERVICE = "causeline.ledger";
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A call, with the milliseconds that it may take. */
  public enum Call {
    /** Gives the monitor's {@link ReplicaStatus}. */
    STANDING(700),
    /** Asks the leader whether a monitor may vote; see {@code VoterSelection}. */
    SEAT(1_000),
    /** Asks the leader for a vote for a {@link Voter}. */
    JOIN(1_000),
    /** Asks the leader whether a monitor that runs may be removed; see {@link Succession}. */
    LEAVE(2_000),
    /** Tells the leader that a {@link Voter} hears nothing; see {@link Contact}. */
    UNHEARD(1_500),
    /** Asks a voter whether its writes are going unanswered; see {@link Callers}. */
    STALLED(700),
    /** Asks a voter which of some others it can call. */
    REACH(1_500),
    /** Hands the leader a {@link Command.Batch}. */
    WRITE(2_000),
    /** The same, for a batch that may wait to share an entry with others. */
    GATHER(2_000),
    /** The same, for a batch that may wait longer. */
    PROGRESS(2_000),
    /** See {@link StateFeed}. */
    WATCH(1_200),
    /** See {@link RemoteArchive}. */
    QUERY(10_000),
    /** See {@link TailTransfer}. */
    TAIL(10_000),
    /** See {@link StoreOffers}. */
    OFFER(30_000),
    READ(10_000),
    STRETCHES(30_000),
    ROWS(30_000),
    HOLD(2_000),
    DOUBT(2_000),
    RELEASE(2_000);

    private final long timeoutMillis;

    Call(long timeoutMillis) {
      this.timeoutMillis = timeoutMillis;
    }
  }

  /** Answers one kind of call. */
  public interface Handler extends CheckedFunction<byte[], byte[], IOException> {}

  public static final byte[] NOTHING = {};

  /** A connection, and when it was made or last gave an answer. */
  private record Line(ManagedChannel channel, AtomicLong heardAtNanos) {}

  private final Map<String, Line> lines = new ConcurrentHashMap<>();
  private final Set<String> distrusted = ConcurrentHashMap.newKeySet();
  private final @Nullable GrpcTlsConfig tls;
  private final int format;
  private volatile boolean closed;

  public PeerCalls(@Nullable GrpcTlsConfig tls, int format) {
    this.tls = tls;
    this.format = format;
    ServerOwnerCheck.install();
    KnownNames.install();
  }

  public static ServerServiceDefinition service(Map<Call, Handler> handlers) {
    ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(SERVICE);
    handlers.forEach(
        (call, handler) ->
            service.addMethod(
                method(call),
                ServerCalls.asyncUnaryCall(
                    (request, reply) -> {
                      try {
                        reply.onNext(handler.apply(request));
                        reply.onCompleted();
                      } catch (IOException | RuntimeException e) {
                        reply.onError(Status.ABORTED.withDescription(e.toString()).asException());
                      }
                    })));
    return ServerInterceptors.intercept(service.build(), new FormatCheck(Format.CURRENT));
  }

  public CompletableFuture<byte[]> call(String address, Call call, byte[] request) {
    if (closed) {
      return CompletableFuture.failedFuture(new IOException("this monitor is stopping"));
    }
    Line line;
    try {
      line =
          lines.computeIfAbsent(
              address, at -> new Line(connect(at), new AtomicLong(System.nanoTime())));
    } catch (RefusedException e) {
      return CompletableFuture.failedFuture(e);
    }
    ManagedChannel channel = line.channel();
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    CallOptions options =
        CallOptions.DEFAULT.withDeadlineAfter(call.timeoutMillis, TimeUnit.MILLISECONDS);
    ClientCalls.asyncUnaryCall(
        channel.newCall(method(call), options),
        request,
        new StreamObserver<byte[]>() {
          @Override
          public void onNext(byte[] reply) {
            line.heardAtNanos().set(System.nanoTime());
            result.complete(reply);
          }

          @Override
          public void onError(Throwable error) {
            if (error.getCause() instanceof SSLException cause && distrusted.add(address)) {
              LOG.warn(
                  "no TLS with {}; do both have a monitor's credentials from one authority?",
                  address,
                  cause);
            }
            // gRPC and TCP would both wait ever longer before they try a silent monitor again.
            channel.resetConnectBackoff();
            if (System.nanoTime() - line.heardAtNanos().get() > SILENCE_NANOS) {
              hangUp(address, line);
            }
            result.completeExceptionally(error);
          }

          @Override
          public void onCompleted() {}
        });
    return result;
  }

  /** Whether a call failed in the other monitor's handler, and so has reached it. */
  public static boolean wasAnswered(Throwable failure) {
    return Status.fromThrowable(failure).getCode() == Status.Code.ABORTED;
  }

  public static boolean timedOut(Throwable failure) {
    return Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED;
  }

  boolean isClosed() {
    return closed;
  }

  /** Calls that are under way go on, and later ones make new connections. */
  public void hangUp() {
    lines.forEach(this::hangUp);
  }

  private void hangUp(String address, Line line) {
    if (lines.remove(address, line)) {
      line.channel().shutdown();
    }
  }

  @Override
  public void close() {
    closed = true;
    lines.values().forEach(line -> line.channel().shutdownNow());
  }

  private ManagedChannel connect(String address) {
    HostAndPort target = HostAndPort.fromString(address);
    String host = tls == null ? onLoopback(address) : target.getHost();
    NettyChannelBuilder builder =
        NettyChannelBuilder.forAddress(host, target.getPort())
            .intercept(new FormatCheck(format).forCalls())
            .maxInboundMessageSize(2 * TailTransfer.BYTES_MAX)
            .directExecutor()
            .disableRetry()
            .proxyDetector(any -> null);
    return (tls == null
            ? builder.usePlaintext()
            : builder.sslContext(GrpcUtil.buildSslContextForClient(tls)))
        .build();
  }

  /** Without TLS the name is not looked up again, since it might then lead off loopback. */
  private static String onLoopback(String address) {
    InetSocketAddress target = NetUtils.createSocketAddr(address);
    if (!Loopback.holds(target)) {
      throw new RefusedException(Loopback.refusal(target.getHostString()));
    }
    return target.getAddress().getHostAddress();
  }

  private static MethodDescriptor<byte[], byte[]> method(Call call) {
    return MethodDescriptor.newBuilder(new Bytes(), new Bytes())
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE, call.name()))
        .build();
  }

  private static final class Bytes implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] value) {
      return new ByteArrayInputStream(value);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        return stream.readAllBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
