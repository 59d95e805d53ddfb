package io.causeline.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Format;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.Member;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.store.Store;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataQueue;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SlowFollowerTest {
  private static final UUID GROUP = UUID.randomUUID();
  private final CompletableFuture<DataQueue<?>> diskQueue = new CompletableFuture<>();
  private final CompletableFuture<Boolean> diskWakes = new CompletableFuture<>();

  @Test
  @Timeout(60)
  void acknowledgesOnlyEntriesThatReachedItsDisk(@TempDir Path dir) throws Exception {
    Member self;
    try (TestCluster ports = new TestCluster(dir, 1)) {
      self = ports.member(0);
    }
    LedgerConfig config = new LedgerConfig(dir, self, List.of(self), null, () -> 0);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(config.listenAddress()).usePlaintext().build();
    try (DataFolder folder = new DataFolder(dir);
        Replica replica = new Replica(folder, stored -> {});
        RaftInstance instance =
            new RaftInstance(config, folder, null, PeerCalls.service(Map.of()), 4096)) {
      stallDiskOf(instance.self());
      new Store(Files.createDirectories(folder.store()), true).close();
      replica.reopen();
      instance.enter(GROUP, List.of(), new RaftMachine(replica, from -> new CompletableFuture<>()));

      CompletableFuture<Long> first = append(channel, instance.self(), 1);
      while (diskQueue.get().getNumElements() == 0) {
        Thread.sleep(10);
      }
      // The leader has reconnected, and sends the same entry again with two later ones.
      CompletableFuture<Long> again = append(channel, instance.self(), 3);
      assertThat(again.copy().completeOnTimeout(Long.MIN_VALUE, 2, TimeUnit.SECONDS).get())
          .as("it is neither acknowledged nor refused meanwhile")
          .isEqualTo(Long.MIN_VALUE);
      diskWakes.complete(true);
      assertThat(first.get()).isZero();
      long acknowledged = again.get();

      Path segments = folder.logOf(instance.self()).resolve(GROUP + "/current");
      Position onDisk = LogTail.read(segments, new Position(0, 0, -1), entry -> {});
      assertThat(acknowledged).isEqualTo(2);
      assertThat(onDisk.index()).isEqualTo(acknowledged);
    } finally {
      diskWakes.complete(true);
      channel.shutdownNow();
    }
  }

  @Test
  @Timeout(60)
  void answersOtherCallsWhileAnAppendWaits(@TempDir Path dir) throws Exception {
    Member self = TestCluster.member(0, TestCluster.freePort());
    LedgerConfig config = new LedgerConfig(dir, self, List.of(self), null, () -> 0);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(config.listenAddress()).usePlaintext().build();
    Map<PeerCalls.Call, PeerCalls.Handler> echo = Map.of(PeerCalls.Call.OFFER, asked -> asked);
    try (DataFolder folder = new DataFolder(dir);
        Replica replica = new Replica(folder, stored -> {});
        RaftInstance instance =
            new RaftInstance(config, folder, null, PeerCalls.service(echo), 4096);
        PeerCalls others = new PeerCalls(null, Format.CURRENT)) {
      new Store(Files.createDirectories(folder.store()), true).close();
      replica.reopen();
      instance.enter(GROUP, List.of(), new RaftMachine(replica, from -> new CompletableFuture<>()));
      CompletableFuture<Boolean> waits = new CompletableFuture<>();
      CodeInjectionForTesting.put(
          "RaftServerImpl.appendEntries",
          (local, remote, arguments) ->
              instance.self().id().equals(local) && waits.complete(true) && diskWakes.join());
      CompletableFuture<Long> appended = append(channel, instance.self(), 1);
      try {
        waits.get();
        assertThat(
                others
                    .call(self.ledgerAddress(), PeerCalls.Call.OFFER, new byte[] {7})
                    .get(20, TimeUnit.SECONDS))
            .containsExactly(7);
      } finally {
        diskWakes.complete(true);
      }
      assertThat(appended.get()).isZero();
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  @Timeout(60)
  void takesEntriesAfterACopyThoughNoLeaderAsksAboutItAgain(@TempDir Path dir) throws Exception {
    Member self = TestCluster.member(0, TestCluster.freePort());
    LedgerConfig config = new LedgerConfig(dir, self, List.of(self), null, () -> 0);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(config.listenAddress()).usePlaintext().build();
    try (DataFolder folder = new DataFolder(dir);
        Replica replica = new Replica(folder, stored -> {});
        RaftInstance instance =
            new RaftInstance(config, folder, null, PeerCalls.service(Map.of()), 4096)) {
      new Store(Files.createDirectories(folder.store()), true).close();
      replica.reopen();
      CompletableFuture<?> copied = new CompletableFuture<>();
      instance.enter(GROUP, List.of(), new RaftMachine(replica, from -> copied));
      var notice =
          InstallSnapshotRequestProto.newBuilder()
              .setServerRequest(fromLeaderTo(instance.self()))
              .setLeaderTerm(1);
      notice.getNotificationBuilder().getFirstAvailableTermIndexBuilder().setTerm(1).setIndex(2);
      CompletableFuture<InstallSnapshotReplyProto> reply = new CompletableFuture<>();
      RaftServerProtocolServiceGrpc.newStub(channel)
          .installSnapshot(firstTo(reply))
          .onNext(notice.build());
      assertThat(reply.get().getResult()).isEqualTo(InstallSnapshotResult.IN_PROGRESS);
      for (int index = 0; index < 3; index++) {
        replica.apply(LogEntryProto.newBuilder().setTerm(1).setIndex(index).build());
      }
      copied.complete(null);

      var next =
          AppendEntriesRequestProto.newBuilder()
              .setServerRequest(fromLeaderTo(instance.self()))
              .setLeaderTerm(2);
      next.getPreviousLogBuilder().setTerm(1).setIndex(2);
      next.addEntriesBuilder()
          .setTerm(2)
          .setIndex(3)
          .setMetadataEntry(MetadataProto.getDefaultInstance());

      // Ratis takes the copy in on another thread, and refuses entries until it has.
      while (send(channel, next.build()).get() != 3) {
        Thread.sleep(10);
      }
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  @Timeout(60)
  void aPreVoteThatItGrantsIsNoSignOfItsOldLeader(@TempDir Path dir) throws Exception {
    Member self = TestCluster.member(0, TestCluster.freePort());
    LedgerConfig config = new LedgerConfig(dir, self, List.of(self), null, () -> 0);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(config.listenAddress()).usePlaintext().build();
    try (DataFolder folder = new DataFolder(dir);
        Replica replica = new Replica(folder, stored -> {});
        RaftInstance instance =
            new RaftInstance(config, folder, null, PeerCalls.service(Map.of()), 4096)) {
      new Store(Files.createDirectories(folder.store()), true).close();
      replica.reopen();
      String nowhere = TestCluster.member(1, TestCluster.freePort()).ledgerAddress();
      Voter first = new Voter("first", "life", nowhere);
      Voter second = new Voter("second", "life", nowhere);
      List<Voter> voters =
          List.of(instance.self(), new Voter("leader", "its-life", nowhere), first, second);
      instance.enter(GROUP, voters, new RaftMachine(replica, from -> new CompletableFuture<>()));
      assertThat(append(channel, instance.self(), 1).get()).isZero();

      while (!grantsPreVote(channel, instance.self(), first, 0)) {
        Thread.sleep(5);
      }

      assertThat(grantsPreVote(channel, instance.self(), second, 0)).isTrue();
      assertThat(grantsPreVote(channel, instance.self(), second, -1)).as("a shorter log").isFalse();
    } finally {
      channel.shutdownNow();
    }
  }

  private static boolean grantsPreVote(
      ManagedChannel channel, Voter to, Voter from, long lastIndex) {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(fromLeaderTo(to).setRequestorId(from.id().toByteString()))
            .setPreVote(true)
            .setCandidateTerm(1);
    request.getCandidateLastEntryBuilder().setTerm(1).setIndex(lastIndex);
    return RaftServerProtocolServiceGrpc.newBlockingStub(channel)
        .requestVote(request.build())
        .getServerReply()
        .getSuccess();
  }

  private void stallDiskOf(Voter voter) {
    CodeInjectionForTesting.put(
        "SegmentedRaftLogWorker.runWorker",
        (local, remote, arguments) ->
            voter.id().equals(local)
                && diskQueue.complete((DataQueue<?>) arguments[0])
                && diskWakes.join());
  }

  /** Sends a log's first entries. Gives the last index that is acknowledged, or -1. */
  private static CompletableFuture<Long> append(ManagedChannel channel, Voter to, int entries) {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setLeaderTerm(1)
            .setLeaderCommit(-1)
            .setInitializing(true)
            .setServerRequest(fromLeaderTo(to));
    for (int index = 0; index < entries; index++) {
      request.addEntries(
          LogEntryProto.newBuilder()
              .setTerm(1)
              .setIndex(index)
              .setMetadataEntry(MetadataProto.getDefaultInstance()));
    }
    return send(channel, request.build());
  }

  private static CompletableFuture<Long> send(
      ManagedChannel channel, AppendEntriesRequestProto request) {
    CompletableFuture<AppendEntriesReplyProto> reply = new CompletableFuture<>();
    RaftServerProtocolServiceGrpc.newStub(channel).appendEntries(firstTo(reply)).onNext(request);
    return reply.thenApply(AppendEntriesReplyProto::getMatchIndex).exceptionally(refusal -> -1L);
  }

  private static RaftRpcRequestProto.Builder fromLeaderTo(Voter follower) {
    return RaftRpcRequestProto.newBuilder()
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(GROUP)))
        .setRequestorId(new Voter("leader", "its-life", "").id().toByteString())
        .setReplyId(follower.id().toByteString());
  }

  private static <T> StreamObserver<T> firstTo(CompletableFuture<T> reply) {
    return new StreamObserver<>() {
      @Override
      public void onNext(T first) {
        reply.complete(first);
      }

      @Override
      public void onError(Throwable refusal) {
        reply.completeExceptionally(refusal);
      }

      @Override
      public void onCompleted() {}
    };
  }
}
