package io.causeline.recorder.shipper.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.causeline.recorder.ActorState;
import io.causeline.recorder.Await;
import io.causeline.recorder.Context;
import io.causeline.recorder.MockMonitor;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.base.HostAndPort;
import io.causeline.recorder.ring.Yielding;
import io.causeline.recorder.shipper.Sender;
import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.Selector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import javax.net.ssl.SSLServerSocket;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @TempDir Path root;
  private final MockMonitor.Cluster cluster = new MockMonitor.Cluster();
  private final KeyPair authority = keyPair();

  TlsTest() throws Exception {}

  @Test
  void shipsManyRecordsOverMutualTls() throws Exception {
    try (MockMonitor unused = monitor(issue("monitor", authority));
        Sender sender = Sender.start()) {
      Recorder recorder = open(sender);
      assertThat(recorder.awaitPlan(PATIENCE)).isTrue();
      Context context = new Context();
      for (int step = 0; step < 20_000; step++) {
        recorder.step(context, new ActorState("Dock", "D-" + step, null, () -> ""), "tick", 0, 0);
      }
      sender.close(PATIENCE);
    }
    assertThat(cluster.transcriptOf(1).entries()).hasSize(20_000);
    assertThat(cluster.goodbyes).containsKey(1);
  }

  @Test
  void saysNothingToAServerThatIsNoMonitor() throws Exception {
    assertRefuses(issue("reader", authority));
  }

  @Test
  void saysNothingToAnotherClustersMonitor() throws Exception {
    assertRefuses(issue("monitor", keyPair()));
  }

  @Test
  void returnsOnceItsCertificateIsRenewedAndWaitsForOneThatIsMissing() throws Exception {
    try (MockMonitor monitor = monitor(issue("monitor", authority));
        Sender sender = Sender.start()) {
      Path missing = root.resolve("agent");
      Recorder recorder =
          sender.open(RecorderConfig.of("n", cluster.members).withCredentials(missing));
      assertThat(recorder.awaitPlan(PATIENCE)).isFalse();
      issue("agent", keyPair());
      Await.until("it tries a certificate that is not valid", () -> monitor.calls() > 0);
      assertThat(cluster.nodesByToken).isEmpty();
      issue("agent", authority);
      Await.until("it joins", () -> !cluster.batchesOf(1).isEmpty());
    }
  }

  @Test
  void showsARenewedCertificateThoughItsConnectionWorks() throws Exception {
    try (MockMonitor monitor = monitor(issue("monitor", authority));
        Sender sender = Sender.start()) {
      assertThat(open(sender).awaitPlan(PATIENCE)).isTrue();
      int calls = monitor.calls();

      issue("agent", authority);

      Await.until("it calls again", () -> monitor.calls() > calls);
      int batches = cluster.batchesOf(1).size();
      Await.until("it goes on", () -> cluster.batchesOf(1).size() > batches + 10);
      assertThat(cluster.nodesByToken).hasSize(1);
    }
  }

  /** The address is the wildcard and is refused before any socket is opened. */
  @Test
  void refusesPlainTextOffLoopback() throws IOException {
    try (Selector selector = Selector.open();
        MockMonitor unused = new MockMonitor(cluster)) {
      var wildcard = new InetSocketAddress(HostAndPort.address(cluster.members.get(0)).getPort());
      assertThatIOException()
          .isThrownBy(() -> new FrameSocket(wildcard, null, selector, this, new Yielding()))
          .withMessageContaining("credentials=DIR");
    }
  }

  @Test
  void namesTheCredentialThatIsMissing() {
    assertThatIOException()
        .isThrownBy(() -> Credentials.load(root))
        .withMessageContaining(Credentials.CERTIFICATE_FILE);
  }

  private void assertRefuses(Path serversCredentials) throws Exception {
    try (MockMonitor unused = monitor(serversCredentials);
        Sender sender = Sender.start()) {
      assertThat(open(sender).awaitPlan(PATIENCE)).isFalse();
    }
    assertThat(cluster.nodesByToken).isEmpty();
  }

  private Recorder open(Sender sender) throws Exception {
    return sender.open(
        RecorderConfig.of("n", cluster.members).withCredentials(issue("agent", authority)));
  }

  private MockMonitor monitor(Path credentials) throws IOException {
    var sockets = Credentials.load(credentials).context().getServerSocketFactory();
    var server =
        (SSLServerSocket) sockets.createServerSocket(0, 9, InetAddress.getLoopbackAddress());
    server.setNeedClientAuth(true);
    return new MockMonitor(cluster, server);
  }

  private Path issue(String role, KeyPair signer) throws Exception {
    Path folder = Files.createDirectories(root.resolve(role));
    KeyPair own = keyPair();
    pem(folder, Credentials.AUTHORITY_FILE, "CERTIFICATE", sign("CN=ca", authority, authority));
    pem(folder, Credentials.CERTIFICATE_FILE, "CERTIFICATE", sign("OU=" + role, own, signer));
    pem(folder, Credentials.KEY_FILE, "PRIVATE KEY", own.getPrivate().getEncoded());
    return folder;
  }

  private static byte[] sign(String subject, KeyPair holder, KeyPair signer) throws Exception {
    return new JcaX509v3CertificateBuilder(
            new X500Name("CN=ca"),
            BigInteger.ONE,
            Date.from(Instant.now().minusSeconds(60)),
            Date.from(Instant.now().plusSeconds(600)),
            new X500Name(subject),
            holder.getPublic())
        .addExtension(
            Extension.basicConstraints, true, new BasicConstraints(subject.equals("CN=ca")))
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer.getPrivate()))
        .getEncoded();
  }

  private static void pem(Path folder, String name, String type, byte[] der) throws IOException {
    String body = Base64.getMimeEncoder().encodeToString(der);
    Files.writeString(
        folder.resolve(name),
        "-----BEGIN " + type + "-----\r\n" + body + "\r\n-----END " + type + "-----\r\n");
  }

  private static KeyPair keyPair() throws Exception {
    return KeyPairGenerator.getInstance("EC").generateKeyPair();
  }
}
