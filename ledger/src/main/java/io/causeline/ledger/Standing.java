package io.causeline.ledger;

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
 * @param accepted the proposal that this life has bound itself to
 * @param consent the monitors that the operator told it not to wait for, if asked to recover
 */
record Standing(
    Voter self,
    Member member,
    Phase phase,
    long clusterId,
    Position position,
    List<Voter> voters,
    List<String> admitted,
    long promised,
    boolean damaged,
    @Nullable Proposal accepted,
    @Nullable List<String> consent) {

  enum Phase {
    /** In no Raft group, so its position stands still. */
    IDLE,
    /** About to enter a group. */
    COPYING,
    /** In a group, with or without a vote and a leader. */
    MEMBER,
    LEADING
  }

  boolean idle() {
    return phase == Phase.IDLE;
  }

  /** A leader of an earlier generation than this copy's has yet to notice that it is alone. */
  static Optional<Standing> leaderAmong(List<Standing> answers, long clusterId, Position own) {
    return answers.stream()
        .filter(one -> one.phase == Phase.LEADING)
        .filter(one -> one.clusterId != clusterId || one.position.generation() >= own.generation())
        .max(Comparator.comparing(Standing::position));
  }
}
