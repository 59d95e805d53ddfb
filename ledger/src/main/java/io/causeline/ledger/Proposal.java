package io.causeline.ledger;

import java.util.List;
import java.util.Set;

/**
 * An offer to start a new Raft group from the proposer's copy of the ledger.
 *
 * @param voters the new group's; a monitor that the operator gave up on has a life that never was
 * @param emptySeats how many of the voters are such, and so are not waited for
 * @param dismissed lost monitors that also lose their place in the cluster
 * @param forced on the operator's word, so acknowledged entries may be missing
 */
record Proposal(
    long clusterId,
    long generation,
    Voter proposer,
    List<Voter> voters,
    int emptySeats,
    Set<String> dismissed,
    boolean forced) {}
