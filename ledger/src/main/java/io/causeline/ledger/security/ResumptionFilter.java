package io.causeline.ledger.security;

import java.security.cert.Certificate;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.X509TrustManager;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.ServerTransportFilter;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * With TLS, ends a connection that has resumed a session under a credential that no longer counts.
 */
public final class ResumptionFilter extends ServerTransportFilter {
  private static final Attributes.Key<Recheck> RECHECK = Attributes.Key.create("recheck");

  private final X509TrustManager trust;

  public ResumptionFilter(GrpcTlsConfig tls) {
    trust = (X509TrustManager) tls.getTrustManager().getTrustManager();
  }

  /** Why a call's connection is no longer trusted; null if it is. */
  public static @Nullable Status refusal(Attributes transport) {
    try {
      Recheck recheck = transport.get(RECHECK);
      if (recheck != null) {
        recheck.require();
      }
      return null;
    } catch (SSLPeerUnverifiedException e) {
      return Status.PERMISSION_DENIED.withDescription(e.getMessage());
    }
  }

  @Override
  public Attributes transportReady(Attributes transport) {
    try {
      Certificate[] chain =
          Objects.requireNonNull(transport.get(Grpc.TRANSPORT_ATTR_SSL_SESSION))
              .getPeerCertificates();
      return transport.toBuilder().set(RECHECK, new Recheck(trust, chain)).build();
    } catch (SSLPeerUnverifiedException e) {
      throw Status.PERMISSION_DENIED.withDescription(e.getMessage()).asRuntimeException();
    }
  }
}
