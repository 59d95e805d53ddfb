package io.causeline.ledger.security;

import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.X509TrustManager;

/**
 * Checks the other end of one connection, beyond TLS's own check. A session that is resumed never
 * reaches a trust manager, and an open connection could outlive its authority.
 */
public final class Recheck {
  private static final long EVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final X509TrustManager trust;
  private final X509Certificate[] chain;
  private Set<X509Certificate> passedWith = Set.of();
  private long dueNanos = System.nanoTime();

  /** Throws if the chain is not trusted now. */
  public Recheck(X509TrustManager trust, Certificate[] chain) throws SSLPeerUnverifiedException {
    this.trust = trust;
    this.chain = Arrays.copyOf(chain, chain.length, X509Certificate[].class);
    check(authorities());
  }

  /** Throws once the authorities have changed and no longer trust it. It is cheap to call often. */
  public synchronized void require() throws SSLPeerUnverifiedException {
    if (System.nanoTime() - dueNanos >= 0) {
      Set<X509Certificate> present = authorities();
      if (!present.equals(passedWith)) {
        check(present);
      }
      dueNanos = System.nanoTime() + EVERY_NANOS;
    }
  }

  private void check(Set<X509Certificate> present) throws SSLPeerUnverifiedException {
    try {
      trust.checkClientTrusted(chain, "UNKNOWN");
    } catch (CertificateException e) {
      throw new SSLPeerUnverifiedException(
          "this credential has expired, or its authority was replaced");
    }
    passedWith = present;
  }

  private Set<X509Certificate> authorities() {
    return Set.copyOf(Arrays.asList(trust.getAcceptedIssuers()));
  }
}
