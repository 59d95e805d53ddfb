package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.wire.protocol.Credentials;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
      Path outsider = new TestAuthority(dir.resolve("theirs")).issue("monitor");
      Files.write(outsider.resolve("ca.pem"), Files.readAllBytes(monitor.resolve("ca.pem")));
      assertRefused(address, outsider);
      try (Socket socket = new Socket()) {
        socket.connect(NetUtils.createSocketAddr(address));
        socket.getOutputStream().write(new byte[4096]);
      }

      cluster.get(0).submit(Samples.reports(0, 3)).get();
      cluster.assertAllServe(3);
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

  private static void assertRefused(String address, @Nullable Path credentials) {
    assertThatThrownBy(() -> ask(address, credentials)).hasMessageContaining("UNAVAILABLE");
  }

  private static void ask(String address, @Nullable Path credentials) throws Exception {
    try (Peers peers =
        new Peers(
            credentials == null ? null : MonitorTrust.mutualTls(Credentials.load(credentials)))) {
      // A call that may take long enough for any handshake.
      peers.call(address, Peers.Call.OFFER, Peers.NOTHING).get();
    }
  }
}
