package io.causeline.ledger.raft;

import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * The leader's sender to one follower. It tells of a commit at once, with a heartbeat, where
 * Ratis's own waits for the next entry or the next heartbeat that is due.
 */
final class CommitTeller extends GrpcLogAppender {
  /** Ratis does not wait while a follower lacks entries, so each dead one would take a core. */
  private static final int UNANSWERED_MAX = 100;

  private static final long UNANSWERED_PAUSE_NANOS = 50_000_000;

  private volatile long told = -1;
  private @Nullable Timestamp answeredAt;
  private long unanswered;

  CommitTeller(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    super(server, leader, follower);
  }

  @Override
  public long getHeartbeatWaitTimeMs() {
    boolean untold = getRaftLog().getLastCommittedIndex() > told;
    return untold && !hasAppendEntries() && !hasPendingDataRequests()
        ? 0
        : super.getHeartbeatWaitTimeMs();
  }

  @Override
  public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
      throws RaftLogIOException {
    Timestamp answered = getFollower().getLastRpcResponseTime();
    unanswered = answered.equals(answeredAt) ? unanswered + 1 : 0;
    answeredAt = answered;
    if (unanswered > UNANSWERED_MAX) {
      LockSupport.parkNanos(UNANSWERED_PAUSE_NANOS);
    }
    // A follower commits only what it has synced, so it learns nothing while it owes an answer.
    boolean heeded = !hasPendingDataRequests();
    AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
    if (request != null && heeded) {
      told = request.getLeaderCommit();
    }
    return request;
  }
}
