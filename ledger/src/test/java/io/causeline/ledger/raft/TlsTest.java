package io.causeline.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.ledger.Format;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.Member;
import io.causeline.ledger.Samples;
import io.causeline.ledger.TestAuthority;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.security.MonitorTrust;
import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.ledger.service.RaftLedger;
import io.causeline.wire.protocol.Credentials;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import org.apache.ratis.util.NetUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class TlsTest {
  @TempDir Path dir;

  @Test
  void onlyTheClustersOwnMonitorsGetAnAnswer() throws Exception {
    TestAuthority ours = new TestAuthority(dir.resolve("ours"));

    Path monitor = ours.issue("monitor");
    try (TestCluster cluster = new TestCluster(dir, 3)) {
      cluster.credentials = monitor;
      cluster.startAll();
      String address = cluster.member(0).ledgerAddress();

      ask(address, monitor);
      assertRefused(address, null);
      assertRefused(address, ours.issue("admin"));
      TestAuthority theirs = new TestAuthority(dir.resolve("theirs"));
      theirs.issue("admin");
      Path outsider = theirs.issue("monitor");
      Files.write(outsider.resolve("ca.pem"), Files.readAllBytes(monitor.resolve("ca.pem")));
      assertRefused(address, outsider);
      try (Socket socket = new Socket()) {
        socket.connect(NetUtils.createSocketAddr(address));
        socket.getOutputStream().write(new byte[4096]);
      }

      cluster.get(0).submit(Samples.reports(0, 3)).get();
      cluster.assertAllServe(3);

      assertThat(handshake(address, monitor, "TLSv1.3").getProtocol()).isEqualTo("TLSv1.3");
      assertThatThrownBy(() -> handshake(address, monitor, "TLSv1.2"))
          .isInstanceOf(SSLException.class);

      var before = handshake(address, monitor, "TLSv1.3").getPeerCertificates()[0];
      ours.issue("monitor");
      assertThat(handshake(address, monitor, "TLSv1.3").getPeerCertificates()[0])
          .isNotEqualTo(before);
      Files.writeString(
          monitor.resolve("ca.pem"),
          Files.readString(dir.resolve("theirs/admin/ca.pem")),
          StandardOpenOption.APPEND);
      ask(address, outsider);
    }
  }

  @Test
  void anOpenConnectionEndsWithItsAuthority() throws Exception {
    Path monitor = new TestAuthority(dir.resolve("old")).issue("monitor");
    TestCluster.copy(monitor, dir.resolve("leaked"));
    var leaked = MonitorTrust.mutualTls(new RenewedCredentials(dir.resolve("leaked")));
    try (TestCluster cluster = new TestCluster(dir, 1);
        PeerCalls peers = new PeerCalls(leaked, Format.CURRENT)) {
      cluster.credentials = monitor;
      String address = cluster.startAll().member(0).ledgerAddress();
      peers.call(address, PeerCalls.Call.OFFER, PeerCalls.NOTHING).get();

      Path fresh = new TestAuthority(dir.resolve("new")).issue("monitor");
      for (Path file : DataFolder.list(fresh)) {
        Files.write(monitor.resolve(file.getFileName()), Files.readAllBytes(file));
      }

      cluster.await(
          "a call is refused",
          () ->
              peers
                  .call(address, PeerCalls.Call.STALLED, PeerCalls.NOTHING)
                  .handle((reply, failure) -> String.valueOf(failure).contains("was replaced"))
                  .join());
    }
  }

  @Test
  void listeningOffLoopbackNeedsCredentials() {
    Member self = new Member("m", "0.0.0.0:" + TestCluster.freePort(), "", "", "");
    assertThatThrownBy(
            () ->
                RaftLedger.open(new LedgerConfig(dir, self, List.of(self), null, TestCluster::now)))
        .hasMessageContaining("needs credentials");
  }

  @Test
  void withoutCredentialsNothingIsAdmittedOrCalledOffLoopback() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll();
        ServerSocket listener = new ServerSocket(0);
        PeerCalls peers = new PeerCalls(null, Format.CURRENT)) {
      // This leads to the listener, but is not a loopback address.
      String address = "0.0.0.0:" + listener.getLocalPort();
      Member outside = new Member("outside", address, "", "", "");
      assertThatThrownBy(() -> cluster.get(0).addMonitor(outside).get())
          .hasMessageContaining("needs credentials");
      assertThatThrownBy(() -> cluster.get(0).replaceMonitor("m0", outside).get())
          .hasMessageContaining("needs credentials");
      assertThatThrownBy(
              () -> peers.call(address, PeerCalls.Call.STANDING, PeerCalls.NOTHING).get())
          .hasMessageContaining("needs credentials");
    }
  }

  private static SSLSession handshake(String address, Path credentials, String protocol)
      throws Exception {
    try (var socket =
        (SSLSocket) Credentials.load(credentials).context().getSocketFactory().createSocket()) {
      socket.setEnabledProtocols(new String[] {protocol});
      socket.connect(NetUtils.createSocketAddr(address));
      socket.startHandshake();
      return socket.getSession();
    }
  }

  private static void assertRefused(String address, @Nullable Path credentials) {
    assertThatThrownBy(() -> ask(address, credentials)).hasMessageContaining("UNAVAILABLE");
  }

  private static void ask(String address, @Nullable Path credentials) throws Exception {
    try (PeerCalls peers =
        new PeerCalls(
            credentials == null
                ? null
                : MonitorTrust.mutualTls(new RenewedCredentials(credentials)),
            Format.CURRENT)) {
      // A call that may take long enough for any handshake.
      peers.call(address, PeerCalls.Call.OFFER, PeerCalls.NOTHING).get();
    }
  }
}
