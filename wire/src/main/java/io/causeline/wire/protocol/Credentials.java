package io.causeline.wire.protocol;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509KeyManager;

/**
 * One party's credentials for mutual TLS, from a folder of PEM files. A certificate's {@code OU} is
 * its holder's role. Peers are known by role and not by host name, so every client must check that
 * its server is a {@link Access#MONITOR}.
 */
public record Credentials(KeyManagerFactory keys, TrustManagerFactory trust, SSLContext context) {
  /** The cluster's certificate authority, or several. */
  public static final String AUTHORITY_FILE = "ca.pem";

  /** The holder's certificate, then those of any intermediate authorities. */
  public static final String CERTIFICATE_FILE = "cert.pem";

  /** An unencrypted PKCS #8 key. */
  public static final String KEY_FILE = "key.pem";

  /** How the subject of an authority begins that {@code causeline credentials} has made. */
  public static final String OWN_AUTHORITY = "CN=Causeline authority ";

  /** That authority's certificates are valid from so long before their issue. */
  public static final Duration CLOCK_SLACK = Duration.ofDays(1);

  /** The secret for keyed hashes. Only agents' folders have it. */
  public static final String HASH_KEY_FILE = "hash.key";

  /** The name of the holder's key and certificates in {@link #keys()}. */
  public static final String OWN_ALIAS = "own";

  /** A further {@code OU} of this and a set's name lets a reader change that set. */
  public static final String ADMIN_OF = "admin of ";

  private static final Pattern PRIVATE_KEY = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)");

  /** The role that a certificate grants. */
  public enum Access {
    AGENT,
    MONITOR,
    READER,
    ADMIN,
    WITNESS;

    /** The role as a certificate's {@code OU} spells it. */
    /** The name in this role's certificate, unless that is a person's. */
    public String toolsName() {
      return "causeline-" + unit();
    }

    public String unit() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static Credentials load(Path folder) throws IOException {
    try {
      Certificate[] chain = certificates(folder.resolve(CERTIFICATE_FILE));
      PrivateKey key = privateKey(folder.resolve(KEY_FILE), chain[0].getPublicKey().getAlgorithm());
      requirePair(key, chain[0].getPublicKey());
      char[] noPassword = new char[0];
      KeyStore identity = emptyStore();
      identity.setKeyEntry(OWN_ALIAS, key, noPassword, chain);
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(identity, noPassword);

      TrustManagerFactory trust = authoritiesIn(folder);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      return new Credentials(keys, trust, context);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException("cannot load the credentials in " + folder + ": " + e, e);
    }
  }

  /** Reads only whom the folder trusts. */
  public static TrustManagerFactory authoritiesIn(Path folder)
      throws IOException, GeneralSecurityException {
    KeyStore authorities = emptyStore();
    for (Certificate authority : certificates(folder.resolve(AUTHORITY_FILE))) {
      authorities.setCertificateEntry("authority-" + authorities.size(), authority);
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authorities);
    return trust;
  }

  /** Throws unless BoringSSL, which monitors use among themselves, accepts this kind of key. */
  public Credentials requireUsableKey() throws IOException {
    PublicKey key = chain()[0].getPublicKey();
    boolean usable =
        key instanceof ECKey onCurve
            ? Set.of(256, 384).contains(onCurve.getParams().getOrder().bitLength())
            : key.getAlgorithm().equals("RSA");
    if (!usable) {
      throw new IOException("a monitor's key must be RSA, or EC on P-256 or P-384");
    }
    return this;
  }

  /** The role of whoever holds these. */
  public Access access() throws SSLPeerUnverifiedException {
    return accessOf(chain()[0]);
  }

  /** The holder's certificate, then those of any intermediate authorities. */
  public X509Certificate[] chain() {
    return ((X509KeyManager) keys.getKeyManagers()[0]).getCertificateChain(OWN_ALIAS);
  }

  /** The role of the other end of a session whose handshake is done. */
  public static Access accessOf(SSLSession session) throws SSLPeerUnverifiedException {
    return accessOf((X509Certificate) session.getPeerCertificates()[0]);
  }

  public static Access accessOf(X509Certificate certificate) throws SSLPeerUnverifiedException {
    for (String unit : partsOf(certificate, "OU")) {
      for (Access access : Access.values()) {
        if (unit.equals(access.unit())) {
          return access;
        }
      }
    }
    throw new SSLPeerUnverifiedException(
        "the certificate names no role: " + subjectOf(certificate));
  }

  /** Its holder's name: the {@code CN}, or else the whole subject. */
  public static String nameOf(X509Certificate certificate) throws SSLPeerUnverifiedException {
    return partsOf(certificate, "CN").stream().findFirst().orElse(subjectOf(certificate));
  }

  /** The sets of rules that the holder of a reader's certificate may change. */
  public static List<String> setsOf(X509Certificate certificate) throws SSLPeerUnverifiedException {
    return partsOf(certificate, "OU").stream()
        .filter(unit -> unit.startsWith(ADMIN_OF))
        .map(unit -> unit.substring(ADMIN_OF.length()))
        .sorted()
        .toList();
  }

  /** Another authority's certificate is taken to be valid from its issue. */
  public static Instant timeOfIssue(X509Certificate certificate) {
    boolean isOwn = certificate.getIssuerX500Principal().getName().startsWith(OWN_AUTHORITY);
    return certificate.getNotBefore().toInstant().plus(isOwn ? CLOCK_SLACK : Duration.ZERO);
  }

  public static String serialOf(X509Certificate certificate) {
    return certificate.getSerialNumber().toString(16);
  }

  private static String subjectOf(X509Certificate certificate) {
    return certificate.getSubjectX500Principal().getName();
  }

  private static List<String> partsOf(X509Certificate certificate, String type)
      throws SSLPeerUnverifiedException {
    try {
      return new LdapName(subjectOf(certificate))
          .getRdns().stream()
              .filter(part -> part.getType().equals(type))
              .map(part -> part.getValue().toString())
              .toList();
    } catch (InvalidNameException e) {
      throw new SSLPeerUnverifiedException(
          "the certificate's subject is malformed: " + subjectOf(certificate));
    }
  }

  private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
    // In memory only. PKCS12 would spend a tenth of a second at start-up on encrypting the key.
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  public static Certificate[] certificates(Path file) throws IOException, GeneralSecurityException {
    try (InputStream in = Files.newInputStream(file)) {
      var all = CertificateFactory.getInstance("X.509").generateCertificates(in);
      if (all.isEmpty()) {
        throw new IOException(file + " holds no certificate");
      }
      return all.toArray(Certificate[]::new);
    }
  }

  private static PrivateKey privateKey(Path file, String algorithm)
      throws IOException, GeneralSecurityException {
    Matcher pem = PRIVATE_KEY.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
    if (!pem.find()) {
      throw new IOException(
          file + " is not unencrypted PKCS #8; convert it with: openssl pkcs8 -topk8 -nocrypt");
    }
    byte[] der = Base64.getMimeDecoder().decode(pem.group(1));
    return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(der));
  }

  /** A key of another certificate would otherwise show only as a failure of every handshake. */
  private static void requirePair(PrivateKey key, PublicKey certified)
      throws GeneralSecurityException {
    boolean fits;
    if (key instanceof RSAKey own && certified instanceof RSAKey other) {
      fits = own.getModulus().equals(other.getModulus());
    } else {
      var trial =
          Signature.getInstance(key instanceof ECKey ? "SHA256withECDSA" : key.getAlgorithm());
      trial.initSign(key);
      trial.update(certified.getEncoded());
      byte[] signature = trial.sign();
      trial.initVerify(certified);
      trial.update(certified.getEncoded());
      fits = trial.verify(signature);
    }
    if (!fits) {
      throw new InvalidKeyException(KEY_FILE + " is not the key of " + CERTIFICATE_FILE);
    }
  }
}
