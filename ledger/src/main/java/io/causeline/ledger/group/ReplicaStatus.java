package io.causeline.ledger.group;

import io.causeline.ledger.Member;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a monitor tells the others about itself.
 *
 * @param clusterId of its data; 0 with none
 * @param position while idle, the end of its data, logs included; in a group, what it has applied
 * @param voters as of that position; with no data, the founders that it was started with
 * @param admitted the names of the members, by its store
 * @param promised the highest generation that this disk has accepted; 0 for a blank disk
 * @param damaged whether its database was set aside or put back, and has yet to catch up
 * @param held how far this disk is known to have reached, now or earlier
 * @param accepted the proposal that this instance has bound itself to
 * @param outage random, and new each time that this process has found a leader or a group
 * @param consent what the operator has told it, if asked to recover
 * @param mayFound whether the operator has told it that the cluster is new
 */
public record ReplicaStatus(
    Voter self,
    Member member,
    Phase phase,
    long clusterId,
    Position position,
    List<Voter> voters,
    List<String> admitted,
    long promised,
    boolean damaged,
    Position held,
    @Nullable Proposal accepted,
    long outage,
    @Nullable Consent consent,
    boolean mayFound) {

  public enum Phase {
    /** In no Raft group, so its position stands still. */
    IDLE,
    /** About to enter a group. */
    COPYING,
    /** In a group, with or without a vote and a leader. */
    MEMBER,
    LEADING
  }

  public static final Comparator<ReplicaStatus> REACH =
      Comparator.comparing(ReplicaStatus::position)
          .thenComparing(one -> one.self().name(), Comparator.reverseOrder());

  public static ReplicaStatus best(List<ReplicaStatus> answers) {
    return Collections.max(answers, REACH);
  }

  public boolean idle() {
    return phase == Phase.IDLE;
  }

  /** Whether its disk may lack entries that it has acknowledged. */
  public boolean lostData() {
    return damaged || position.compareTo(held) < 0 || clusterId == 0;
  }

  /** Whether it has only yet to take a starting state, to which nothing has been added. */
  public boolean awaits(Position start) {
    return held.equals(Position.NONE)
        && !damaged
        && start.index() < 0
        && promised >= start.generation();
  }

  /** A leader of an earlier generation than this copy's has yet to notice that it is alone. */
  public static Optional<ReplicaStatus> leaderAmong(List<ReplicaStatus> answers, Position own) {
    return answers.stream()
        .filter(one -> one.phase == Phase.LEADING && one.position.generation() >= own.generation())
        .max(Comparator.comparing(ReplicaStatus::position));
  }
}
