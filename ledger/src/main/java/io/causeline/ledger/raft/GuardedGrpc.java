package io.causeline.ledger.raft;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;

/**
 * Ratis's gRPC transport, except that a follower holds back entries which overlap some that it is
 * still writing. Ratis takes an entry that it is still writing for one that it has, and so would
 * acknowledge a repeat of it before it is synced.
 *
 * <p>It also passes requests for votes through {@link VoteAnswers}, and notes the {@link Senders}.
 */
public final class GuardedGrpc implements RpcType {
  static final String SENDERS = "causeline.senders";
  static final String VOTE_ANSWERS = "causeline.vote-answers";

  @Override
  public String name() {
    return GuardedGrpc.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new GrpcFactory(parameters) {
      @Override
      public LogAppender newLogAppender(
          RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
        LogAppender sender = new CommitTeller(server, leader, follower);
        parameters.getNonNull(SENDERS, Senders.class).add(sender);
        return sender;
      }

      @Override
      public GrpcServices newRaftServerRpc(RaftServer server) {
        Class<?>[] type = {RaftServer.class};
        var guard = new Guard(server, parameters.getNonNull(VOTE_ANSWERS, VoteAnswers.class));
        return super.newRaftServerRpc(
            (RaftServer) Proxy.newProxyInstance(type[0].getClassLoader(), type, guard));
      }
    };
  }

  private record Append(long lastIndex, AtomicBoolean begun, CompletableFuture<?> reply) {}

  private static final class Guard implements InvocationHandler {
    /** Bounds what waits for a disk that hangs. */
    private static final int UNANSWERED_MAX = 8;

    /** A leader that can go on sends entries after one or two. */
    private static final int VAIN_NOTICES_MAX = 20;

    private final RaftServer server;
    private final AtomicInteger vainNotices = new AtomicInteger();
    private final List<Append> unanswered = new ArrayList<>();
    private final VoteAnswers voteAnswers;

    Guard(RaftServer server, VoteAnswers voteAnswers) {
      this.voteAnswers = voteAnswers;
      this.server = server;
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
      if (method.getName().equals("appendEntriesAsync")
          && arguments[0] instanceof AppendEntriesRequestProto request) {
        voteAnswers.onCallFromLeader();
        finishCopy(request);
        if (request.getEntriesCount() > 0) {
          vainNotices.set(0);
        }
        return request.getEntriesCount() > 0 ? append(request) : server.appendEntriesAsync(request);
      }
      if (method.getName().equals("requestVote")
          && arguments[0] instanceof RequestVoteRequestProto request) {
        return voteAnswers.answer(request, groupOf(request.getServerRequest()));
      }
      if (method.getName().equals("installSnapshot")
          && arguments[0] instanceof InstallSnapshotRequestProto notice) {
        return takeNotice(notice);
      }
      try {
        return method.invoke(server, arguments);
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
    }

    /**
     * A leader whose log begins just after this store may not know the term before it. It then
     * sends notices in place of entries for ever, and Ratis answers that no copy is needed. So a
     * notice that keeps coming is taken to begin one entry later, which does need a copy.
     */
    private InstallSnapshotReplyProto takeNotice(InstallSnapshotRequestProto notice)
        throws IOException {
      InstallSnapshotRequestProto.Builder taken = notice.toBuilder();
      if (vainNotices.get() >= VAIN_NOTICES_MAX) {
        var first = taken.getNotificationBuilder().getFirstAvailableTermIndexBuilder();
        first.setIndex(first.getIndex() + 1);
      }
      InstallSnapshotReplyProto reply = server.installSnapshot(taken.build());
      if (reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED) {
        vainNotices.incrementAndGet();
      }
      return reply;
    }

    /**
     * Ratis refuses all entries from the start of a copy until it gets the same notice again. A new
     * leader with a longer log never sends that, so the follower gives it to itself.
     */
    private void finishCopy(AppendEntriesRequestProto request) throws IOException {
      if (groupOf(request.getServerRequest()).getStateMachine() instanceof RaftMachine machine) {
        TermIndex noticed = machine.copiedFor();
        if (noticed != null) {
          var notice =
              InstallSnapshotRequestProto.newBuilder()
                  .setServerRequest(request.getServerRequest())
                  .setLeaderTerm(request.getLeaderTerm());
          notice.getNotificationBuilder().setFirstAvailableTermIndex(noticed.toProto());
          server.installSnapshot(notice.build());
        }
      }
    }

    private RaftServer.Division groupOf(RaftRpcRequestProto request) throws IOException {
      return server.getDivision(ProtoUtils.toRaftGroupId(request.getRaftGroupId()));
    }

    /** A refusal ends the stream, and with it the answer that the leader is waiting for. */
    private synchronized CompletableFuture<?> append(AppendEntriesRequestProto request)
        throws IOException {
      long first = request.getEntries(0).getIndex();
      unanswered.removeIf(earlier -> earlier.reply().isDone());
      boolean held =
          unanswered.stream()
              .anyMatch(earlier -> !earlier.begun().get() || earlier.lastIndex() >= first);
      if (held && unanswered.size() >= UNANSWERED_MAX) {
        throw new IOException("entry " + first + " is still being written");
      }
      AtomicBoolean begun = new AtomicBoolean();
      List<Append> awaited = held ? unanswered : List.of();
      CompletableFuture<?> reply =
          CompletableFuture.allOf(
                  awaited.stream().map(Append::reply).toArray(CompletableFuture<?>[]::new))
              .thenCompose(written -> begin(request, begun));
      unanswered.add(new Append(first + request.getEntriesCount() - 1, begun, reply));
      return reply;
    }

    private CompletableFuture<?> begin(AppendEntriesRequestProto request, AtomicBoolean begun) {
      try {
        return server.appendEntriesAsync(request);
      } catch (IOException e) {
        return CompletableFuture.failedFuture(e);
      } finally {
        begun.set(true);
      }
    }
  }
}
