package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;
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

      assertThat(ask(address, monitor)).hasSize(1);
      assertThat(ask(address, null)).isEmpty();
      assertThat(ask(address, ours.issue("admin"))).isEmpty();
      Path outsider = new TestAuthority(dir.resolve("theirs")).issue("monitor");
      Files.write(outsider.resolve("ca.pem"), Files.readAllBytes(monitor.resolve("ca.pem")));
      assertThat(ask(address, outsider)).isEmpty();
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

  private static List<Standing> ask(String address, @Nullable Path credentials) throws Exception {
    try (Peers peers =
        new Peers(
            credentials == null ? null : MonitorTrust.mutualTls(Credentials.load(credentials)))) {
      // Twice, because the first call also pays for the handshake.
      peers.poll(List.of(address));
      return peers.poll(List.of(address));
    }
  }
}
