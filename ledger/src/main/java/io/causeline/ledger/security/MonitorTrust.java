package io.causeline.ledger.security;

import io.causeline.ledger.disk.NativeLibraries;
import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;
import org.apache.ratis.grpc.GrpcTlsConfig;

/** Trusts the cluster's monitors, on any host, and no one else. */
public final class MonitorTrust extends X509ExtendedTrustManager {
  static {
    NativeLibraries.resumeNoSessions();
  }

  private final X509TrustManager authority;

  private MonitorTrust(X509TrustManager authority) {
    this.authority = authority;
  }

  public static MonitorTrust of(Credentials own) {
    return new MonitorTrust((X509TrustManager) own.trust().getTrustManagers()[0]);
  }

  /** Throws unless monitors that all had these credentials would accept each other. */
  static void requireAccepted(Credentials own) throws IOException {
    own.requireUsableKey();
    try {
      of(own).checkClientTrusted(own.chain(), "UNKNOWN");
      of(own).checkServerTrusted(own.chain(), "UNKNOWN");
    } catch (CertificateException e) {
      throw new IOException("other monitors would refuse the certificate: " + e.getMessage(), e);
    }
  }

  public static GrpcTlsConfig mutualTls(RenewedCredentials own) {
    return new GrpcTlsConfig.Builder()
        .setKeyManager(own.keys())
        .setTrustManager(new MonitorTrust(own.trust()))
        .setMutualTls(true)
        .setProtocols("TLSv1.3")
        .build();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    authority.checkClientTrusted(chain, type);
    requireMonitor(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    authority.checkServerTrusted(chain, type);
    requireMonitor(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, type);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authority.getAcceptedIssuers();
  }

  private static void requireMonitor(X509Certificate certificate) throws CertificateException {
    try {
      if (Credentials.accessOf(certificate) != Credentials.Access.MONITOR) {
        throw new CertificateException("only monitors may use the ledger's port");
      }
    } catch (SSLPeerUnverifiedException e) {
      throw new CertificateException(e);
    }
  }
}
