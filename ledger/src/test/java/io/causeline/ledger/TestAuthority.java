package io.causeline.ledger;

import io.causeline.wire.protocol.Credentials;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Issues credentials folders. All such authorities have the same name and different keys. */
public final class TestAuthority {
  private static final X500Name NAME = new X500Name("CN=authority");

  private final Path dir;
  private final KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();

  public TestAuthority(Path dir) throws Exception {
    this.dir = dir;
  }

  public Path issue(String role) throws Exception {
    return issue(role, 256);
  }

  public Path issue(String role, int curveBits) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(curveBits);
    return issue(role, generator.generateKeyPair());
  }

  public Path issue(String role, KeyPair own) throws Exception {
    Path folder = Files.createDirectories(dir.resolve(role));
    write(folder.resolve(Credentials.AUTHORITY_FILE), certify(NAME, keys));
    write(folder.resolve(Credentials.CERTIFICATE_FILE), certify(new X500Name("OU=" + role), own));
    write(folder.resolve(Credentials.KEY_FILE), new JcaPKCS8Generator(own.getPrivate(), null));
    return folder;
  }

  private Object certify(X500Name subject, KeyPair holder) throws Exception {
    Date from = Date.from(Instant.now().minusSeconds(60));
    Date to = Date.from(Instant.now().plusSeconds(3600));
    return new JcaX509v3CertificateBuilder(
            NAME, BigInteger.ONE, from, to, subject, holder.getPublic())
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(subject.equals(NAME)))
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
  }

  private static void write(Path file, Object content) throws Exception {
    try (JcaPEMWriter pem = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      pem.writeObject(content);
    }
  }
}
