package io.causeline.ledger.raft;

import io.causeline.ledger.Format;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.PeerCalls.Call;
import io.causeline.ledger.security.OwnerFilter;
import io.causeline.ledger.security.ResumptionFilter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.GroupManagementRequest;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.NettyUtils;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/**
 * A Ratis server under a fresh id with an empty log. It enters one group at most, and is never
 * restarted.
 */
public final class RaftInstance implements AutoCloseable {
  static {
    // Ratis would end the whole process over a busy port or a failed write.
    ExitUtils.disableSystemExit();
  }

  private static final Set<String> FREQUENT_CALLS =
      Set.of(Call.GATHER.name(), Call.PROGRESS.name());
  static final Executor BLOCKING_CALLS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("ledger-call", true));

  private final Voter self;
  private final RaftServer server;

  /** For calls that come in. Ratis would take two seconds to stop a thread of its own making. */
  private final EventLoopGroup network = NettyUtils.newEventLoopGroup("ledger-network", 1, true);

  /**
   * An append waits for Ratis's lock, and in a new term for the disk. The thread ends when idle.
   */
  private final Executor appends =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("ledger-append", true));

  private final Stall stall = new Stall();
  private final Senders senders = new Senders();
  private final VoteAnswers voteAnswers = new VoteAnswers();
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private volatile @Nullable RaftMachine machine;
  private volatile RaftServer.@Nullable Division division;

  public RaftInstance(
      LedgerConfig config,
      DataFolder folder,
      @Nullable GrpcTlsConfig tls,
      ServerServiceDefinition service,
      int entriesKept)
      throws IOException {
    String instanceId = Long.toHexString(ThreadLocalRandom.current().nextLong());
    self = new Voter(config.self().name(), instanceId, config.self().ledgerAddress());
    Parameters parameters = new Parameters();
    parameters.put(GuardedGrpc.SENDERS, senders, Senders.class);
    parameters.put(GuardedGrpc.VOTE_ANSWERS, voteAnswers, VoteAnswers.class);
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (builder, types) ->
            builder
                .addTransportFilter(tls == null ? new OwnerFilter() : new ResumptionFilter(tls))
                .channelType(NettyUtils.getServerChannelClass(network))
                .bossEventLoopGroup(network)
                .workerEventLoopGroup(network)
                .executor(Runnable::run)
                .callExecutor(this::executorFor)
                .addService(service)
                .intercept(new AddresseeCheck(self.id())));
    if (tls != null) {
      GrpcConfigKeys.TLS.setConf(parameters, tls);
    }
    RaftProperties properties =
        RaftSettings.of(config.listenAddress(), folder.logOf(self), entriesKept);
    server =
        RaftServer.newBuilder()
            .setServerId(self.id())
            .setProperties(properties)
            .setParameters(parameters)
            .setStateMachineRegistry(group -> Objects.requireNonNull(machine))
            .build();
    try {
      server.start();
    } catch (ExitUtils.ExitException e) {
      ExitUtils.clear();
      close();
      throw new IOException("the ledger cannot listen on " + config.listenAddress(), e.getCause());
    }
  }

  public Voter self() {
    return self;
  }

  /** With no voters, it stays silent in elections until a leader has added it. */
  public void enter(UUID group, List<Voter> voters, RaftMachine state) throws IOException {
    machine = state;
    RaftGroupId id = RaftGroupId.valueOf(group);
    RaftGroup peers = RaftGroup.valueOf(id, peers(voters));
    RaftClientReply reply =
        server.groupManagement(
            GroupManagementRequest.newAdd(client, self.id(), calls.incrementAndGet(), peers, true));
    if (!reply.isSuccess()) {
      throw new IOException(reply.getException());
    }
    division = server.getDivision(id);
  }

  public boolean entered() {
    return division != null;
  }

  /** Why this instance can do no more; null while it can. */
  public @Nullable String ending() {
    RaftMachine state = machine;
    Throwable failure = state == null ? null : state.failure();
    if (failure instanceof Format.TooNew) {
      return failure.getMessage();
    }
    if (failure != null) {
      return "the ledger cannot write to its disk: "
          + Throwables.getRootCause(failure).getMessage();
    }
    RaftServer.Division group = division;
    LifeCycle.State phase = group == null ? null : group.getInfo().getLifeCycleState();
    return phase != null && phase.isClosingOrClosed() ? "this monitor has lost its vote" : null;
  }

  public boolean leading() {
    RaftServer.Division group = division;
    return group != null && group.getInfo().isLeaderReady() && group.getInfo().isAlive();
  }

  /**
   * Gives up the lead if entries have waited in vain for a majority. Ratis looks for its majority
   * only when it has nothing else to do, so under steady writes it would lead a minority for ever.
   */
  public void resignIfStalled() throws IOException {
    RaftServer.Division group = Objects.requireNonNull(division);
    long committed = group.getRaftLog().getLastCommittedIndex();
    boolean waiting =
        group.getInfo().isLeader() && group.getRaftLog().getNextIndex() > committed + 1;
    long[] followers = waiting ? group.getInfo().getFollowerMatchIndices() : null;
    long synced = group.getRaftLog().getFlushIndex();
    switch (stall.check(waiting, committed, synced, followers == null ? new long[0] : followers)) {
      case OWN_DISK -> resign();
      case NO_MAJORITY -> handLeadTo(null);
      case NONE -> {}
    }
  }

  /** If this instance leads, and another voter could, the next by name takes over. */
  public void resign() throws IOException {
    RaftPeerId successor =
        leading() ? senders.nextAfter(self().name(), voters()).orElse(null) : null;
    if (successor != null) {
      handLeadTo(successor);
    }
  }

  /** With null, to whoever is elected. */
  public void handLeadTo(@Nullable RaftPeerId successor) throws IOException {
    var unused =
        server.transferLeadershipAsync(
            new TransferLeadershipRequest(
                client, self.id(), groupId(), calls.incrementAndGet(), successor, 1_000));
  }

  Canvass.Answer ownAnswer() {
    RaftServer.Division group = Objects.requireNonNull(division);
    return new Canvass.Answer(self, voteAnswers.missesLeader(group), VoteAnswers.lastEntry(group));
  }

  /** It goes through the connection that a real request for a vote would take. */
  CompletableFuture<Canvass.Answer> canvass(Voter other) {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(header(self, other))
            .setPreVote(true)
            .setCandidateTerm(VoteAnswers.CANVASS_TERM)
            .build();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            RequestVoteReplyProto reply = server.getServerRpc().requestVote(request);
            return new Canvass.Answer(
                other,
                reply.getServerReply().getSuccess(),
                TermIndex.valueOf(reply.getLastEntry()));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        BLOCKING_CALLS);
  }

  /** As if that leader had handed the lead on. Ratis refuses if another leads by now. */
  void standInPlaceOf(Voter leader) throws IOException {
    server.startLeaderElection(
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(header(leader, self))
            .setLeaderLastEntry(ownAnswer().lastEntry().toProto())
            .build());
  }

  private RaftRpcRequestProto.Builder header(Voter from, Voter to) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(from.id().toByteString())
        .setReplyId(to.id().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId()));
  }

  public Senders senders() {
    return senders;
  }

  /** After a cut, gRPC and TCP would each wait for up to two minutes before they tried again. */
  public void reconnect(Voter other) {
    BLOCKING_CALLS.execute(
        () -> server.getServerRpc().handleException(other.id(), new IOException("cut off"), true));
  }

  public @Nullable Voter leader() {
    RaftServer.Division group = division;
    RaftPeerId id = group == null ? null : group.getInfo().getLeaderId();
    RaftPeer peer = group == null || id == null ? null : group.getRaftConf().getPeer(id);
    return peer == null ? null : Voter.of(peer);
  }

  /** By the latest configuration in the log. */
  public List<Voter> voters() {
    RaftServer.Division group = division;
    return group == null
        ? List.of()
        : group.getRaftConf().getCurrentPeers().stream().map(Voter::of).toList();
  }

  CompletableFuture<RaftClientReply> append(byte[] entry) throws IOException {
    return server.submitClientRequestAsync(
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setCallId(calls.incrementAndGet())
            .setServerId(self.id())
            .setGroupId(groupId())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
            .build());
  }

  /** One joint-consensus change, which waits until the new voters have caught up. */
  public CompletableFuture<RaftClientReply> changeVoters(List<Voter> voters) throws IOException {
    return server.setConfigurationAsync(
        new SetConfigurationRequest(
            client, self.id(), groupId(), calls.incrementAndGet(), peers(voters)));
  }

  @Override
  public void close() throws IOException {
    // The server closes its groups in the background, but the log must stand still before a new
    // instance reads it.
    RaftServer.Division group = division;
    if (group != null) {
      group.close();
    }
    try {
      server.close();
    } finally {
      var unused = network.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  /** The frequent calls only queue a write, so they stay on the network's thread. */
  private @Nullable Executor executorFor(ServerCall<?, ?> call, Metadata headers) {
    String method = call.getMethodDescriptor().getBareMethodName();
    if (method.equals("appendEntries")) {
      return appends;
    }
    return FREQUENT_CALLS.contains(method) ? null : BLOCKING_CALLS;
  }

  private RaftGroupId groupId() {
    return Objects.requireNonNull(division).getMemberId().getGroupId();
  }

  private static List<RaftPeer> peers(List<Voter> voters) {
    return voters.stream().map(Voter::peer).toList();
  }
}
