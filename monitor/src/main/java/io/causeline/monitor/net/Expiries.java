package io.causeline.monitor.net;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When the certificates of open connections expire. TLS looks only in a handshake, so an agent
 * whose certificate has expired seems well until it has to connect again.
 */
final class Expiries {
  private final Map<Channel, Instant> byConnection = new ConcurrentHashMap<>();

  void watch(Channel channel, SslHandler tls) {
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              if (handshake.isSuccess()) {
                for (Certificate link : tls.engine().getSession().getPeerCertificates()) {
                  Instant expiry = ((X509Certificate) link).getNotAfter().toInstant();
                  byConnection.merge(channel, expiry, (a, b) -> a.isBefore(b) ? a : b);
                }
                channel.closeFuture().addListener(closed -> byConnection.remove(channel));
              }
            });
  }

  Optional<Instant> earliest() {
    return byConnection.values().stream().min(Comparator.naturalOrder());
  }
}
