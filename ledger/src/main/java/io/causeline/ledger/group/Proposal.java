package io.causeline.ledger.group;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.causeline.ledger.Member;
import java.util.List;
import java.util.Set;

/**
 * An offer to start a new Raft group from the proposer's copy of the ledger.
 *
 * @param voters the new group's; a monitor that the operator gave up on has an instance that never
 *     was
 * @param vacancies how many of the voters are such, and so are not waited for
 * @param dismissed lost monitors whose places go to the enlisted
 * @param enlisted empty monitors that were started in their stead
 * @param forced on the operator's word, so acknowledged entries may be missing
 * @param lossy no majority of the voters has data, so some are taken to be missing
 */
public record Proposal(
    long clusterId,
    long generation,
    Voter proposer,
    List<Voter> voters,
    @JsonProperty("emptySeats") int vacancies,
    Set<String> dismissed,
    List<Member> enlisted,
    boolean forced,
    boolean lossy) {

  /**
   * Whether one of its instances has ended or gone another way, so that it can never be founded.
   */
  public boolean isBrokenBy(List<ReplicaStatus> answers) {
    Set<String> names = Membership.names(voters);
    return answers.stream()
        .filter(one -> names.contains(one.self().name()) && !equals(one.accepted()))
        .anyMatch(one -> !voters.contains(one.self()) || one.accepted() != null || !one.idle());
  }
}
