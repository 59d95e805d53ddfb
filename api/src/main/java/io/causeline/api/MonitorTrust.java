package io.causeline.api;

import io.causeline.wire.protocol.Credentials;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts a server whose certificate the cluster's authority issued to a monitor, whatever its host
 * name. The check is part of the handshake, so no request reaches a holder of a lesser credential.
 */
final class MonitorTrust extends X509ExtendedTrustManager {
  private final X509TrustManager authority;

  private MonitorTrust(X509TrustManager authority) {
    this.authority = authority;
  }

  static SSLContext clientContext(Credentials credentials) {
    var trust = new MonitorTrust((X509TrustManager) credentials.trust().getTrustManagers()[0]);
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(credentials.keys().getKeyManagers(), new TrustManager[] {trust}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no TLS 1.3", e);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    authority.checkServerTrusted(chain, type);
    try {
      if (Credentials.accessOf(chain[0]) != Credentials.Access.MONITOR) {
        throw new CertificateException("the server's certificate is not a monitor's");
      }
    } catch (SSLPeerUnverifiedException e) {
      throw new CertificateException(e);
    }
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
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    throw new CertificateException("this context is for clients only");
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
  public X509Certificate[] getAcceptedIssuers() {
    return authority.getAcceptedIssuers();
  }
}
