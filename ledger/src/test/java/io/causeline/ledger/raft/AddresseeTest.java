package io.causeline.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Format;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.group.ReplicaStatus;
import io.causeline.ledger.group.Voter;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.util.NetUtils;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddresseeTest {
  @Test
  void aMonitorDoesNotAnswerForAnEarlierInstanceAtItsAddress(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll();
        PeerCalls peers = new PeerCalls(null, Format.CURRENT)) {
      String address = cluster.member(0).ledgerAddress();
      // Connects, under a longer deadline.
      peers.call(address, PeerCalls.Call.OFFER, PeerCalls.NOTHING).get();
      ReplicaStatus now =
          Codec.read(
              peers.call(address, PeerCalls.Call.STANDING, PeerCalls.NOTHING).get(),
              ReplicaStatus.class);
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(NetUtils.createSocketAddr(address)).usePlaintext().build();
      var raft = RaftServerProtocolServiceGrpc.newBlockingStub(channel);

      assertThat(raft.requestVote(preVote(now, now.self())).getTerm()).isPositive();
      assertThatThrownBy(() -> raft.requestVote(preVote(now, new Voter("m0", "earlier", address))))
          .hasMessageContaining("this address is now");
      channel.shutdownNow();
    }
  }

  private static RequestVoteRequestProto preVote(ReplicaStatus standing, Voter addressee) {
    UUID group = new UUID(standing.clusterId(), standing.position().generation());
    return RequestVoteRequestProto.newBuilder()
        .setPreVote(true)
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(group)))
                .setRequestorId(new Voter("m1", "other", "").id().toByteString())
                .setReplyId(addressee.id().toByteString()))
        .build();
  }
}
