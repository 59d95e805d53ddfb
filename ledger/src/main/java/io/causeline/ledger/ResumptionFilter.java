package io.causeline.ledger;

import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.X509TrustManager;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.ServerTransportFilter;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * With TLS, ends a connection that has resumed a session under a credential that no longer counts.
 */
final class ResumptionFilter extends ServerTransportFilter {
  private final X509TrustManager trust;

  ResumptionFilter(GrpcTlsConfig tls) {
    trust = (X509TrustManager) tls.getTrustManager().getTrustManager();
  }

  @Override
  public Attributes transportReady(Attributes transport) {
    try {
      Certificate[] chain =
          Objects.requireNonNull(transport.get(Grpc.TRANSPORT_ATTR_SSL_SESSION))
              .getPeerCertificates();
      trust.checkClientTrusted(
          Arrays.copyOf(chain, chain.length, X509Certificate[].class), "UNKNOWN");
      return transport;
    } catch (SSLPeerUnverifiedException | CertificateException e) {
      throw Status.PERMISSION_DENIED.withDescription(e.getMessage()).asRuntimeException();
    }
  }
}
