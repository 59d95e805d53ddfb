package io.causeline.ledger.raft;

import io.causeline.ledger.group.Voter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppender;

/** The senders of an instance's latest term as leader, one for each follower. */
public final class Senders {
  /** Nearly three heartbeats. */
  private static final long SILENCE_MILLIS = 1_400;

  private final Map<RaftPeerId, LogAppender> byFollower = new HashMap<>();

  /** Ratis holds its own lock here, so no other method holds this one while it calls Ratis. */
  synchronized void add(LogAppender sender) {
    byFollower
        .values()
        .removeIf(old -> !old.getLeaderState().equals(sender.getLeaderState()) || !old.isRunning());
    byFollower.put(sender.getFollowerId(), sender);
  }

  public boolean hears(Voter follower) {
    return heard().stream().anyMatch(one -> one.getId().equals(follower.id()));
  }

  /**
   * Whether most of these voters, with the leader itself, have answered something that was sent
   * just now. A leader that wakes from a pause may still read answers from before it.
   */
  public boolean areBackedBy(List<Voter> voters) {
    long backers =
        all().stream()
            .map(LogAppender::getFollower)
            .filter(one -> voters.contains(Voter.of(one.getPeer())))
            .filter(
                one -> one.getLastRespondedAppendEntriesSendTime().elapsedTimeMs() < SILENCE_MILLIS)
            .count();
    return backers + 1 > voters.size() / 2;
  }

  /**
   * Of these voters, the next that answers, in a ring of their names. So a lead that is handed on
   * again and again reaches each of them, and does not go to and fro between two that are unfit.
   */
  Optional<RaftPeerId> nextAfter(String name, List<Voter> voters) {
    return Voter.nextAfter(name, voters.stream().filter(this::hears).toList()).map(Voter::id);
  }

  /**
   * Has Ratis end a change of voters whose newcomer is silent. By itself it looks at that only when
   * a newcomer answers, or when nothing is written.
   */
  public void checkNewcomers() {
    newcomers()
        .forEach(one -> one.getLeaderState().onFollowerSuccessAppendEntries(one.getFollower()));
  }

  /** Stops sending to the newcomers, so that they fall silent. */
  public void abandonNewcomers(List<Voter> voters) {
    for (LogAppender sender : newcomers()) {
      if (sender.isRunning() && !voters.contains(Voter.of(sender.getFollower().getPeer()))) {
        var unused = sender.stopAsync();
      }
    }
  }

  private List<LogAppender> newcomers() {
    return all().stream()
        .filter(one -> one.getLeaderState().isFollowerBootstrapping(one.getFollower()))
        .toList();
  }

  private List<FollowerInfo> heard() {
    return all().stream()
        .map(LogAppender::getFollower)
        .filter(one -> one.getLastRpcResponseTime().elapsedTimeMs() < SILENCE_MILLIS)
        .toList();
  }

  private synchronized List<LogAppender> all() {
    return List.copyOf(byFollower.values());
  }
}
