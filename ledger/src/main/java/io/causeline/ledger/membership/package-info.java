/**
 * Decides who votes, and brings a monitor or a whole cluster back. {@code Membership} says whom the
 * operator has admitted, and the leader's {@code VoterSelection} gives five of them a vote. Any
 * other monitor stores nothing: its {@code Observer} follows a voter's {@code StateFeed}.
 *
 * <p>{@code Supervisor} drives one monitor, on the thread {@code ledger-supervisor}. It starts an
 * idle Raft instance, and a {@code Survey} asks the others for their {@code ReplicaStatus}. If one
 * of them leads, the instance catches up and then takes over the vote of this monitor's earlier
 * instance. If none does, {@code Recovery} decides whether a new group may be founded, and from
 * whose data, and {@code Founding} has every member accept that {@code Proposal}. Whatever goes
 * wrong, the instance ends and a new one starts.
 *
 * <p>An instance accepts one proposal at most. A group is founded from the copy that reaches
 * furthest, and only if that is sure to hold every acknowledged entry. Anything less needs the
 * operator's {@code Consent}, and the time that may be lost becomes a gap.
 */
package io.causeline.ledger.membership;
