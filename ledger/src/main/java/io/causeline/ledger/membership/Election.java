package io.causeline.ledger.membership;

import io.causeline.ledger.group.Membership;
import io.causeline.ledger.group.ReplicaStatus;
import io.causeline.ledger.group.Voter;
import java.util.List;
import java.util.Set;

/** Tells an ordinary election from an outage, so that nobody is advised to recover during one. */
final class Election {
  static final String PROBLEM = "the monitors are electing a leader";

  /** Busy monitors may fail to answer for this long. */
  private static final long UNANSWERED_MILLIS = 5_000;

  /** After this long, a majority that runs is not taken to be electing any more. */
  private static final long LONGEST_MILLIS = 60_000;

  private Election() {}

  /**
   * Whether a leader may well come with no help.
   *
   * @param leaderlessMillis since this monitor had a leader, or else since it started
   */
  static boolean isUnderWay(List<ReplicaStatus> answers, boolean hadLeader, long leaderlessMillis) {
    return (hadLeader && leaderlessMillis < UNANSWERED_MILLIS)
        || (hasMajority(answers) && leaderlessMillis < LONGEST_MILLIS);
  }

  /** A process that has just started is slow to connect, so a silent voter may well be up. */
  static boolean awaitsFirstAnswers(List<ReplicaStatus> answers, long askingMillis) {
    ReplicaStatus best = ReplicaStatus.best(answers);
    Set<String> silent = Membership.names(best.voters());
    answers.forEach(one -> silent.remove(one.self().name()));
    return best.clusterId() != 0 && !silent.isEmpty() && askingMillis < UNANSWERED_MILLIS;
  }

  /** The asker may have missed the latest changes of voters, so the best answer names them. */
  static boolean hasMajority(List<ReplicaStatus> answers) {
    List<Voter> voters = ReplicaStatus.best(answers).voters();
    long alive = answers.stream().filter(one -> !one.idle() && voters.contains(one.self())).count();
    return alive > Membership.names(voters).size() / 2;
  }
}
