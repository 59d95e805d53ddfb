package io.causeline.ledger.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.causeline.ledger.TestAuthority;
import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RenewedCredentialsTest {
  @TempDir Path dir;
  private TestAuthority authority;
  private Path own;
  private RenewedCredentials credentials;
  private X509Certificate first;

  @BeforeEach
  void start() throws Exception {
    authority = new TestAuthority(dir.resolve("issued"));
    own = Files.move(authority.issue("monitor"), dir.resolve("own"));
    credentials = new RenewedCredentials(own);
    first = credentials.certificate();
  }

  @Test
  void aCertificateIsTakenOnlyWithItsKey() throws Exception {
    Path renewed = authority.issue("monitor");

    put(renewed, "cert.pem");
    assertThat(credentials.certificate()).isEqualTo(first);
    assertThatIOException()
        .isThrownBy(() -> Credentials.load(own))
        .withMessageContaining("key.pem is not the key of cert.pem");

    put(renewed, "key.pem");
    assertThat(credentials.certificate()).isNotEqualTo(first);
  }

  @Test
  void noneIsTakenThatOtherMonitorsWouldRefuse() throws Exception {
    Path stranger = new TestAuthority(dir.resolve("other")).issue("monitor");
    for (Path bad :
        new Path[] {stranger, authority.issue("agent"), authority.issue("monitor", 521)}) {
      put(bad, "cert.pem", "key.pem");

      assertThat(credentials.certificate()).as("" + bad).isEqualTo(first);
    }
  }

  @Test
  @Timeout(60)
  void aFolderThatCouldNotBeReadIsTriedAgainThoughItLooksUnchanged() throws Exception {
    put(authority.issue("monitor"), "cert.pem", "key.pem");
    Path key = own.resolve("key.pem");
    byte[] content = Files.readAllBytes(key);
    FileTime time = FileTime.fromMillis(1_000);
    Files.setLastModifiedTime(Files.write(key, new byte[content.length]), time);
    assertThat(credentials.certificate()).isEqualTo(first);

    Files.setLastModifiedTime(Files.write(key, content), time);

    while (credentials.certificate().equals(first)) {
      Thread.sleep(50);
    }
  }

  @Test
  void textAroundAKeyIsNoPartOfIt() throws Exception {
    Path key = own.resolve("key.pem");
    String certificate = Files.readString(own.resolve("cert.pem"));
    Files.writeString(
        key, "Bag Attributes\n    localKeyID: 5A\n" + Files.readString(key) + certificate);

    assertThat(Credentials.load(own).chain()).containsExactly(first);
  }

  @Test
  void aReaderMayHaveAKindOfKeyThatNoMonitorCan() throws Exception {
    Path reader =
        authority.issue("reader", KeyPairGenerator.getInstance("Ed25519").generateKeyPair());

    assertThat(Credentials.load(reader).access()).isEqualTo(Credentials.Access.READER);
  }

  @Test
  void anAuthorityGoesThoughARenewalIsRefused() throws Exception {
    X509Certificate[] leaked = credentials.trust().getAcceptedIssuers();

    put(new TestAuthority(dir.resolve("other")).issue("monitor"), "cert.pem", "ca.pem");

    assertThat(credentials.trust().getAcceptedIssuers()).isNotEmpty().doesNotContain(leaked);
  }

  private void put(Path from, String... files) throws IOException {
    for (String file : files) {
      Files.copy(from.resolve(file), own.resolve(file), REPLACE_EXISTING);
    }
  }
}
