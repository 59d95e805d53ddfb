package io.causeline.monitor.net;

import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.wire.protocol.Credentials.Access;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.net.InetAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;

/**
 * Mutual TLS 1.3 on BoringSSL, which unlike the JDK's is fast before anything is compiled. But it
 * asks for no P-521 or Ed25519 key, so an agent with one fails its handshake. The agents on that
 * host are then served by the JDK's, with the same checks, until a handshake fails there: the JDK's
 * refuses some certificates that BoringSSL takes.
 */
final class Tls {
  private static final int HOSTS_MAX = 10_000;

  /** How a handshake fails with Ed25519, and with P-521. */
  private static final List<String> SIGNS_OF_OTHER_KEYS =
      List.of("PEER_DID_NOT_RETURN_A_CERTIFICATE", "ALERT_INTERNAL_ERROR");

  private final RenewedCredentials own;
  private final SslContext server;
  private final SslContext client;
  private final SslContext serverForAnyKey;
  private final Set<InetAddress> hostsWithOtherKeys = ConcurrentHashMap.newKeySet();

  Tls(RenewedCredentials own) throws SSLException {
    this.own = own;
    server = finish(SslContextBuilder.forServer(own.keys()).clientAuth(ClientAuth.REQUIRE), own);
    serverForAnyKey =
        finish(
            SslContextBuilder.forServer(own.keys())
                .clientAuth(ClientAuth.REQUIRE)
                .sslProvider(SslProvider.JDK),
            own);
    // Monitors are known by their role, and not by a host name.
    client =
        finish(
            SslContextBuilder.forClient()
                .keyManager(own.keys())
                .endpointIdentificationAlgorithm(null),
            own);
  }

  SslHandler handler(boolean asClient, ByteBufAllocator allocator, Executor handshakes) {
    return (asClient ? client : server).newHandler(allocator, handshakes);
  }

  SslHandler handlerForAgent(InetAddress host, ByteBufAllocator allocator, Executor handshakes) {
    if (hostsWithOtherKeys.contains(host)) {
      SslHandler fallback = serverForAnyKey.newHandler(allocator, handshakes);
      var unused =
          fallback
              .handshakeFuture()
              .addListener(
                  done -> {
                    if (!done.isSuccess()) {
                      hostsWithOtherKeys.remove(host);
                    }
                  });
      return fallback;
    }
    SslHandler handler = server.newHandler(allocator, handshakes);
    var unused =
        handler
            .handshakeFuture()
            .addListener(
                done -> {
                  if (SIGNS_OF_OTHER_KEYS.stream()
                      .anyMatch(String.valueOf(done.cause())::contains)) {
                    if (hostsWithOtherKeys.size() >= HOSTS_MAX) {
                      hostsWithOtherKeys.clear();
                    }
                    hostsWithOtherKeys.add(host);
                  }
                });
    return handler;
  }

  RoleCheck check(SslHandler handler, Access role, Predicate<String> isRevoked) {
    return new RoleCheck(handler.engine(), role, own, isRevoked);
  }

  private static SslContext finish(SslContextBuilder builder, RenewedCredentials own)
      throws SSLException {
    return builder.trustManager(own.trustNamingNone()).protocols("TLSv1.3").build();
  }
}
