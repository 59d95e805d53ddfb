package io.causeline.ledger.raft;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Format;
import io.causeline.ledger.Gate;
import io.causeline.ledger.Samples;
import io.causeline.ledger.TestAuthority;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.group.ReplicaStatus;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.security.MonitorTrust;
import io.causeline.ledger.security.RenewedCredentials;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The authority is changed by the manual's steps. */
@Timeout(200)
class RenewalTest {
  @TempDir Path dir;

  @Test
  void noConnectionKeepsTheOldCertificate() throws Exception {
    Path monitor = new TestAuthority(dir.resolve("old")).issue("monitor");
    Path fresh = new TestAuthority(dir.resolve("new")).issue("monitor");
    try (TestCluster cluster = new TestCluster(dir, 3)) {
      cluster.credentials = monitor;
      List<Gate> gates = List.of(cluster.gate(0), cluster.gate(1), cluster.gate(2));
      cluster.startAll();
      List<Voter> instances = voters(cluster, monitor);
      List<Socket> old = connections(gates);

      Files.write(monitor.resolve("ca.pem"), Files.readAllBytes(fresh.resolve("ca.pem")), APPEND);
      put(fresh, monitor, "cert.pem");
      // Time enough to give up good connections for a certificate whose key has not come.
      Thread.sleep(5_000);
      cluster.get(0).submit(Samples.reports(0, 1)).get(60, TimeUnit.SECONDS);
      put(fresh, monitor, "key.pem");
      cluster.await("all have connected again", () -> old.stream().allMatch(Socket::isClosed));
      put(fresh, monitor, "ca.pem");
      // By then every connection has been checked again.
      Thread.sleep(6_000);

      cluster.get(0).submit(Samples.reports(1, 2)).get(60, TimeUnit.SECONDS);
      cluster.awaitReady();
      cluster.assertAllServe(2);
      assertThat(voters(cluster, monitor)).as("none has had to rejoin").isEqualTo(instances);
    }
  }

  private static List<Socket> connections(List<Gate> gates) {
    List<Socket> all = new ArrayList<>();
    gates.forEach(gate -> all.addAll(gate.connections()));
    return all;
  }

  private static void put(Path from, Path to, String file) throws IOException {
    Files.write(to.resolve(file), Files.readAllBytes(from.resolve(file)));
  }

  private static List<Voter> voters(TestCluster cluster, Path credentials) throws IOException {
    var tls = MonitorTrust.mutualTls(new RenewedCredentials(credentials));
    List<Voter> voters = new ArrayList<>();
    try (PeerCalls peers = new PeerCalls(tls, Format.CURRENT)) {
      cluster.await(
          "it answers",
          () ->
              peers
                  .call(
                      cluster.member(0).ledgerAddress(), PeerCalls.Call.STANDING, PeerCalls.NOTHING)
                  .thenApply(json -> voters.addAll(Codec.read(json, ReplicaStatus.class).voters()))
                  .exceptionally(silent -> false)
                  .join());
    }
    return voters;
  }
}
