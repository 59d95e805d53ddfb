package io.causeline.monitor;

import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Credentials for tests. */
public final class TestCredentials {
  private TestCredentials() {}

  /** Makes an authority, and in the folder one folder for each role, named after it. */
  public static void issue(Path folder) throws Exception {
    issue(folder, CertificateBuilder.Algorithm.ecp256);
  }

  public static void issue(Path folder, CertificateBuilder.Algorithm ofClients) throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=" + UUID.randomUUID())
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    for (Access role : Access.values()) {
      X509Bundle own =
          new CertificateBuilder()
              .algorithm(role == Access.MONITOR ? CertificateBuilder.Algorithm.ecp256 : ofClients)
              .subject("OU=" + role.unit())
              .buildIssuedBy(authority);
      Path into = Files.createDirectories(folder.resolve(role.unit()));
      Files.writeString(into.resolve(Credentials.AUTHORITY_FILE), authority.getCertificatePEM());
      Files.writeString(into.resolve(Credentials.CERTIFICATE_FILE), own.getCertificatePEM());
      Files.writeString(into.resolve(Credentials.KEY_FILE), own.getPrivateKeyPEM());
    }
  }
}
