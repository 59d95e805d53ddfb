package io.causeline.ledger.raft;

import io.causeline.ledger.group.Voter;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/** Mends two faults in how Ratis answers requests for a vote, and answers a {@link Canvass}. */
final class VoteAnswers {
  /** A request for a vote in this term, which no candidate has, is a canvass. */
  static final long CANVASS_TERM = -1;

  /** A leader calls after half of the least election timeout. */
  private static final long MISSED_MILLIS = RaftSettings.ELECTION_MILLIS_MIN * 6 / 10;

  private final Map<RaftPeerId, RaftPeerId> candidateByShownId = new HashMap<>();
  private long term;
  private volatile long ledAtNanos = System.nanoTime();

  void onCallFromLeader() {
    ledAtNanos = System.nanoTime();
  }

  RequestVoteReplyProto answer(RequestVoteRequestProto request, RaftServer.Division voter)
      throws IOException {
    if (request.getCandidateTerm() == CANVASS_TERM) {
      return reply(request, voter, missesLeader(voter));
    }
    return request.getPreVote() && isDeserted(voter, RaftSettings.ELECTION_MILLIS_MIN)
        ? preVote(request, voter)
        : voter.getRaftServer().requestVote(admit(request, voter));
  }

  boolean missesLeader(RaftServer.Division voter) {
    return isDeserted(voter, MISSED_MILLIS);
  }

  private boolean isDeserted(RaftServer.Division voter, long millis) {
    DivisionInfo info = voter.getInfo();
    return info.isFollower()
        && info.getLifeCycleState().isRunning()
        && info.getLeaderId() != null
        && System.nanoTime() - ledAtNanos > TimeUnit.MILLISECONDS.toNanos(millis);
  }

  static TermIndex lastEntry(RaftServer.Division voter) {
    return Objects.requireNonNullElse(
        voter.getRaftLog().getLastEntryTermIndex(),
        voter.getStateMachine().getLastAppliedTermIndex());
  }

  /**
   * Ratis takes a pre-vote that it grants for a sign of its old leader. It then refuses the next
   * candidate, who may be the only one that can win, and never notices that the leader has gone. A
   * pre-vote binds no one, so it can be given without Ratis.
   */
  private static RequestVoteReplyProto preVote(
      RequestVoteRequestProto request, RaftServer.Division voter) {
    TermIndex candidates = TermIndex.valueOf(request.getCandidateLastEntry());
    return reply(request, voter, candidates.compareTo(lastEntry(voter)) >= 0);
  }

  private static RequestVoteReplyProto reply(
      RequestVoteRequestProto request, RaftServer.Division voter, boolean agrees) {
    RaftRpcRequestProto asked = request.getServerRequest();
    return RequestVoteReplyProto.newBuilder()
        .setTerm(voter.getInfo().getCurrentTerm())
        .setLastEntry(lastEntry(voter).toProto())
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(asked.getRequestorId())
                .setReplyId(asked.getReplyId())
                .setRaftGroupId(asked.getRaftGroupId())
                .setCallId(asked.getCallId())
                .setSuccess(agrees))
        .build();
  }

  /**
   * Lets a voter vote for an instance that joined while it was away. Raft allows that, and needs
   * it: the voter's own log is too short to win, and only a leader can tell it of the change. But
   * Ratis refuses a candidate that its configuration lacks. So such a one is shown under another's
   * id, and since an id stands for one candidate in each term, there is still one vote in each.
   */
  private synchronized RequestVoteRequestProto admit(
      RequestVoteRequestProto request, RaftServer.Division voter) throws IOException {
    RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    RaftPeerId shown = shownId(candidate, voter);
    if (!request.getPreVote()) {
      if (request.getCandidateTerm() > term) {
        term = request.getCandidateTerm();
        candidateByShownId.clear();
      }
      if (request.getCandidateTerm() < term
          || !candidateByShownId.computeIfAbsent(shown, free -> candidate).equals(candidate)) {
        throw new IOException("another candidate has asked for this vote");
      }
    }
    RequestVoteRequestProto.Builder changed = request.toBuilder();
    changed.getServerRequestBuilder().setRequestorId(shown.toByteString());
    return changed.build();
  }

  /** A leader's configuration is current, so whom that lacks has been removed, and is told so. */
  private static RaftPeerId shownId(RaftPeerId candidate, RaftServer.Division voter) {
    if (voter.getInfo().isLeader() || voter.getRaftConf().getPeer(candidate) != null) {
      return candidate;
    }
    String name = Voter.nameOf(candidate);
    return voter.getRaftConf().getAllPeers().stream()
        .map(RaftPeer::getId)
        .filter(id -> !id.equals(voter.getId()))
        .min(
            Comparator.comparing((RaftPeerId id) -> id.equals(voter.getInfo().getLeaderId()))
                .thenComparing(id -> !Voter.nameOf(id).equals(name)))
        .orElse(candidate);
  }
}
