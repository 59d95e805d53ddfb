package io.causeline.ledger.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Format;
import io.causeline.ledger.Member;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.ReplicaStatus;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.PeerCalls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
class SurveyTest {
  @Test
  void oneThatHasJustAnsweredIsNotTakenForLostWhenACallTimesOut() throws Exception {
    int port = TestCluster.freePort();
    Member self = TestCluster.member(0, 1);
    Member other = TestCluster.member(1, port);
    var voter = new Voter(other.name(), "", other.ledgerAddress());
    var own =
        new ReplicaStatus(
            new Voter(self.name(), "", self.ledgerAddress()),
            self,
            ReplicaStatus.Phase.IDLE,
            1,
            Position.NONE,
            List.of(voter),
            List.of(),
            0,
            false,
            Position.NONE,
            null,
            1,
            null,
            false);
    var stalls = new AtomicBoolean();
    var goesOn = new CompletableFuture<Void>();
    PeerCalls.Handler starting =
        question -> {
          if (stalls.get()) {
            goesOn.join();
          }
          throw new IOException("this monitor is starting");
        };
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .addService(PeerCalls.service(Map.of(PeerCalls.Call.STANDING, starting)))
            .build()
            .start();
    try (PeerCalls peers = new PeerCalls(null, Format.CURRENT)) {
      var survey = new Survey(peers, List.of(self, other));
      while (!survey.isUp(voter)) {
        survey.take(own);
      }

      stalls.set(true);
      survey.take(own);

      assertThat(survey.isUp(voter)).as("so a recovery without it is allowed").isFalse();
      assertThat(survey.mayBeUp(voter)).as("but not advised").isTrue();
    } finally {
      goesOn.complete(null);
      server.shutdownNow();
    }
  }
}
