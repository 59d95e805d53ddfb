package io.causeline.ledger;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;

/**
 * Lets a voter vote for a life that joined while it was away. Raft allows that, and needs it: the
 * voter's own log is too short to win, and only a leader can tell it of the change. But Ratis
 * refuses a candidate that its configuration lacks. So such a one is shown to Ratis under another's
 * id, and since an id stands for one candidate in each term, there is still one vote in each.
 */
final class Ballots {
  private final Map<RaftPeerId, RaftPeerId> candidateByShownId = new HashMap<>();
  private long term;

  /** The request as Ratis should see it. */
  synchronized RequestVoteRequestProto admit(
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
