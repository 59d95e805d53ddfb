package io.causeline.ledger.security;

import io.causeline.wire.protocol.LocalUser;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.CallCredentials;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.InternalConfigurator;
import org.apache.ratis.thirdparty.io.grpc.InternalConfiguratorRegistry;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.SecurityLevel;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Without TLS, lets no call go out on a connection until its other end is known to be this user's.
 * Any user can take the port of a local monitor that is down.
 */
public final class ServerOwnerCheck extends CallCredentials implements ClientInterceptor {
  private static boolean installed;

  /** A connection is known by its attributes, and forgotten with them. */
  private final Map<Attributes, Status> verdicts = Collections.synchronizedMap(new WeakHashMap<>());

  private ServerOwnerCheck() {}

  /** Covers every channel that is made from now on. Ratis offers no way to reach its own. */
  public static synchronized void install() {
    if (installed) {
      return;
    }
    installed = true;
    InternalConfiguratorRegistry.setConfigurators(
        List.of(
            new InternalConfigurator() {
              @Override
              public void configureChannelBuilder(ManagedChannelBuilder<?> channel) {
                channel.intercept(new ServerOwnerCheck());
              }
            }));
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return next.newCall(method, options.withCallCredentials(this));
  }

  @Override
  public void applyRequestMetadata(RequestInfo call, Executor unused, MetadataApplier applier) {
    Status verdict =
        call.getSecurityLevel() == SecurityLevel.NONE ? check(call.getTransportAttrs()) : Status.OK;
    if (verdict.isOk()) {
      applier.apply(new Metadata());
    } else {
      applier.fail(verdict);
    }
  }

  private Status check(Attributes connection) {
    try {
      if (!verdicts.containsKey(connection)) {
        // The server has spoken by now, so it holds its end as a client would.
        LocalUser.requireClient(
            (InetSocketAddress) connection.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR),
            (InetSocketAddress) connection.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR));
        verdicts.put(connection, Status.OK);
      }
    } catch (ProtocolException anotherUsers) {
      verdicts.put(connection, Status.UNAVAILABLE.withDescription("this is another user's port"));
    } catch (IOException unknown) {
      return Status.UNAVAILABLE.withCause(unknown);
    }
    return Objects.requireNonNull(verdicts.get(connection));
  }
}
