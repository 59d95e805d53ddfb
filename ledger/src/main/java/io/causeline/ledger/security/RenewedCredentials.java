package io.causeline.ledger.security;

import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A monitor's credentials as its folder holds them at each handshake, so that a renewed certificate
 * or a new authority needs no restart. While the folder is unreadable, or holds what other monitors
 * would refuse, the last ones stay in use.
 */
public final class RenewedCredentials {
  private static final Logger LOG = LoggerFactory.getLogger(RenewedCredentials.class);

  private static final long RETRY_NANOS = 2_000_000_000L;

  private final Path folder;
  private final SSLContext context;
  private List<Long> modifiedAt;
  private volatile Credentials loaded;
  private volatile TrustManagerFactory trusted;

  /** Why the folder's present files are not in use, or null if they are. */
  private @Nullable String refusal;

  private long triedAt;

  public RenewedCredentials(Path folder) throws IOException {
    this.folder = folder;
    modifiedAt = modificationTimes(folder);
    loaded = Credentials.load(folder);
    trusted = loaded.trust();
    try {
      context = SSLContext.getInstance("TLSv1.3");
      context.init(new KeyManager[] {keys()}, new TrustManager[] {trust()}, null);
    } catch (GeneralSecurityException e) {
      throw new IOException("this JDK has no TLS 1.3", e);
    }
  }

  /** A context that trusts every role. */
  public SSLContext context() {
    return context;
  }

  public X509ExtendedKeyManager keys() {
    return new Keys();
  }

  /** Trusts every role. */
  public X509TrustManager trust() {
    return new Trust();
  }

  /**
   * The same for BoringSSL, which would name the authorities of its start to every client. A client
   * sends no certificate of an authority that is not named, unless none is.
   */
  public X509TrustManager trustNamingNone() {
    return new Trust() {
      @Override
      public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
      }
    };
  }

  /** Checks the other end now, and gives the means to do so while its connection lasts. */
  public Recheck requireTrusted(Certificate[] chain) throws SSLPeerUnverifiedException {
    return new Recheck(trust(), chain);
  }

  public X509Certificate certificate() {
    return current().chain()[0];
  }

  /** When the first certificate of the monitor's own chain expires. */
  public Instant expiry() {
    return Stream.of(current().chain())
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Instant::compareTo)
        .orElseThrow();
  }

  /** What {@code status} says while the folder's files are not those in use, or null. */
  public synchronized @Nullable String warning() {
    current();
    return refusal == null
        ? null
        : "this monitor keeps its earlier credentials, so mend its folder before a restart: "
            + refusal;
  }

  private synchronized Credentials current() {
    List<Long> times = modificationTimes(folder);
    // A file's owner can change, or its certificate become valid, with no new time of change.
    boolean triesAgain = refusal != null && System.nanoTime() - triedAt > RETRY_NANOS;
    if (triesAgain || !times.equals(modifiedAt)) {
      modifiedAt = times;
      try {
        // An authority that is taken out must go at once, whatever is wrong with the other files.
        trusted = Credentials.authoritiesIn(folder);
        Credentials renewed = Credentials.load(folder);
        MonitorTrust.requireAccepted(renewed);
        loaded = renewed;
        refusal = null;
      } catch (IOException | GeneralSecurityException e) {
        if (!String.valueOf(e.getMessage()).equals(refusal)) {
          LOG.warn("the earlier credentials stay in use: {}", e.getMessage());
        }
        refusal = String.valueOf(e.getMessage());
      }
      triedAt = System.nanoTime();
    }
    return loaded;
  }

  private static List<Long> modificationTimes(Path folder) {
    return Stream.of(Credentials.AUTHORITY_FILE, Credentials.CERTIFICATE_FILE, Credentials.KEY_FILE)
        .map(name -> folder.resolve(name).toFile())
        .flatMap(file -> Stream.of(file.lastModified(), file.length()))
        .toList();
  }

  private static X509ExtendedKeyManager keysOf(Credentials credentials) {
    return (X509ExtendedKeyManager) credentials.keys().getKeyManagers()[0];
  }

  /** Ignores the issuers that a server names, since BoringSSL fixes that list at its start. */
  private final class Keys extends X509ExtendedKeyManager {
    @Override
    public @Nullable String chooseEngineClientAlias(
        String[] types, Principal[] issuers, SSLEngine engine) {
      return keysOf(current()).chooseEngineClientAlias(types, null, engine);
    }

    @Override
    public @Nullable String chooseEngineServerAlias(
        String type, Principal[] issuers, SSLEngine engine) {
      return keysOf(current()).chooseEngineServerAlias(type, null, engine);
    }

    @Override
    public @Nullable String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
      return keysOf(current()).chooseClientAlias(types, null, socket);
    }

    @Override
    public @Nullable String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
      return keysOf(current()).chooseServerAlias(type, null, socket);
    }

    @Override
    public String @Nullable [] getClientAliases(String type, Principal[] issuers) {
      return keysOf(current()).getClientAliases(type, null);
    }

    @Override
    public String @Nullable [] getServerAliases(String type, Principal[] issuers) {
      return keysOf(current()).getServerAliases(type, null);
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return keysOf(loaded).getCertificateChain(alias);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return keysOf(loaded).getPrivateKey(alias);
    }
  }

  private class Trust implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      authorities().checkClientTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      authorities().checkServerTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return authorities().getAcceptedIssuers();
    }

    private X509TrustManager authorities() {
      current();
      return (X509TrustManager) trusted.getTrustManagers()[0];
    }
  }
}
