package io.causeline.monitor.net;

import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.wire.protocol.Credentials.Access;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;

/** Mutual TLS 1.3 on BoringSSL, which unlike the JDK's is fast before anything is compiled. */
final class Tls {
  private final RenewedCredentials own;
  private final SslContext server;
  private final SslContext client;

  Tls(RenewedCredentials own) throws SSLException {
    this.own = own;
    server = finish(SslContextBuilder.forServer(own.keys()).clientAuth(ClientAuth.REQUIRE), own);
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

  RoleCheck check(SslHandler handler, Access role) {
    return new RoleCheck(handler.engine(), role, own);
  }

  private static SslContext finish(SslContextBuilder builder, RenewedCredentials own)
      throws SSLException {
    return builder.trustManager(own.trustNamingNone()).protocols("TLSv1.3").build();
  }
}
