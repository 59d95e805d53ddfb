package io.causeline.cli.cluster;

import io.causeline.api.Refusal;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's certificate authority, which issues a folder of credentials for each role. */
public final class Authority {
  /** A name in every monitor's certificate, for clients that insist on one. */
  private static final String MONITOR_NAME = "causeline-monitor";

  private static final Duration LIFETIME = Duration.ofDays(3650);

  private final Path home;
  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  private Authority(Path home) throws IOException {
    this.home = home;
    certificate = readPem(home.resolve(Credentials.AUTHORITY_FILE), X509CertificateHolder.class);
    key =
        new JcaPEMKeyConverter()
            .getPrivateKey(readPem(home.resolve(Credentials.KEY_FILE), PrivateKeyInfo.class));
  }

  /** Makes those folders that {@code root} lacks, and returns their roles. Replaces nothing. */
  public static List<Access> issueMissing(Path root, List<String> monitorHosts) throws IOException {
    List<Access> missing =
        Stream.of(Access.values()).filter(role -> !isIssued(root.resolve(role.unit()))).toList();
    Path home = root.resolve("authority");
    try {
      if (!Files.exists(home.resolve(Credentials.AUTHORITY_FILE))) {
        if (missing.size() < Access.values().length) {
          throw Refusal.badInput(root + " has credentials but not the authority that issued them");
        }
        found(home);
      }
      Authority authority = new Authority(home);
      for (Access role : missing) {
        X500Name name = new X500Name("OU=" + role.unit() + ",CN=" + role.toolsName());
        authority.issue(role, name, LIFETIME, root.resolve(role.unit()), monitorHosts);
      }
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot make credentials in " + root + ": " + e.getMessage(), e);
    }
    return missing;
  }

  /**
   * Replaces the credentials in a person's folder, and returns that. The authority keeps a copy of
   * the certificate, by which it can be revoked.
   *
   * @param sets those that a reader may change
   */
  public static Path issueTo(
      String person, Access role, List<String> sets, Duration lifetime, Path root)
      throws IOException {
    X500NameBuilder name = new X500NameBuilder().addRDN(BCStyle.OU, role.unit());
    sets.forEach(set -> name.addRDN(BCStyle.OU, Credentials.ADMIN_OF + set));
    Path home = root.resolve("authority");
    Path folder = root.resolve("people").resolve(person);
    try {
      X509CertificateHolder issued =
          new Authority(home)
              .issue(role, name.addRDN(BCStyle.CN, person).build(), lifetime, folder, List.of());
      String copy = "cert-" + issued.getSerialNumber().toString(16) + ".pem";
      writePem(home.resolve("issued").resolve(person).resolve(copy), issued);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot make credentials in " + folder + ": " + e.getMessage(), e);
    }
    return folder;
  }

  private static boolean isIssued(Path folder) {
    return Files.exists(folder.resolve(Credentials.CERTIFICATE_FILE));
  }

  private static void found(Path home)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = newKeys(home);
    X500Name name = new X500Name(Credentials.OWN_AUTHORITY + UUID.randomUUID());
    X509v3CertificateBuilder draft =
        draft(name, name, LIFETIME, keys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    Secrets.ensureHashKey(home.resolve(Credentials.HASH_KEY_FILE));
    writePem(home.resolve(Credentials.AUTHORITY_FILE), sign(draft, keys.getPrivate()));
  }

  private X509CertificateHolder issue(
      Access role, X500Name name, Duration lifetime, Path folder, List<String> monitorHosts)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    X509v3CertificateBuilder draft =
        draft(certificate.getSubject(), name, lifetime, newKeys(folder))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate));
    List<KeyPurposeId> purposes = new ArrayList<>(List.of(KeyPurposeId.id_kp_clientAuth));
    if (role == Access.MONITOR) {
      purposes.add(KeyPurposeId.id_kp_serverAuth);
      draft.addExtension(Extension.subjectAlternativeName, false, hostNames(monitorHosts));
    }
    draft.addExtension(
        Extension.extendedKeyUsage,
        false,
        new ExtendedKeyUsage(purposes.toArray(KeyPurposeId[]::new)));
    if (role == Access.AGENT) {
      shareHashKey(folder.resolve(Credentials.HASH_KEY_FILE));
    }
    writePem(folder.resolve(Credentials.AUTHORITY_FILE), certificate);
    X509CertificateHolder issued = sign(draft, key);
    writePem(folder.resolve(Credentials.CERTIFICATE_FILE), issued);
    return issued;
  }

  /**
   * The agents' key is the one that the operator changes, and a renewal must not undo that. So both
   * names are one file, and a key that the agents' folder still has counts before the authority's.
   */
  private void shareHashKey(Path agents) throws IOException {
    Path own = home.resolve(Credentials.HASH_KEY_FILE);
    storeHashKey(Files.readAllBytes(Files.exists(agents) ? agents : own), own, agents);
  }

  /** The authority's copy comes first, so that the agents never have a key which it lacks. */
  public static void storeHashKey(byte[] hashKey, Path own, Path agents) throws IOException {
    Secrets.write(own, hashKey);
    Files.deleteIfExists(agents);
    try {
      Files.createLink(agents, own);
    } catch (FileSystemException onAnotherDisk) {
      Secrets.write(agents, hashKey);
    }
  }

  private static GeneralNames hostNames(List<String> hosts) {
    return new GeneralNames(
        Stream.concat(Stream.of(MONITOR_NAME, "localhost", "127.0.0.1"), hosts.stream())
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new));
  }

  private static KeyPair newKeys(Path folder) throws IOException, GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    KeyPair keys = generator.generateKeyPair();
    writePem(folder.resolve(Credentials.KEY_FILE), new JcaPKCS8Generator(keys.getPrivate(), null));
    return keys;
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, Duration lifetime, KeyPair keys)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(Credentials.CLOCK_SLACK)),
            Date.from(now.plus(lifetime)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey signer)
      throws OperatorCreationException {
    return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer));
  }

  private static void writePem(Path file, Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter pem = new JcaPEMWriter(text)) {
      pem.writeObject(content);
    }
    Secrets.write(file, text.toString().getBytes(StandardCharsets.US_ASCII));
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (PEMParser pem = new PEMParser(Files.newBufferedReader(file))) {
      Object content = pem.readObject();
      if (!type.isInstance(content)) {
        throw Refusal.badInput(file + " is damaged");
      }
      return type.cast(content);
    }
  }
}
