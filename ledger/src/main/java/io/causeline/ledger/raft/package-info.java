/**
 * Gets commands into Apache Ratis's log, and entries into the store. {@code Outbox} is the sending
 * side and {@code Leadership} the leader's. {@code RaftMachine} hands committed entries to the
 * {@code Replica}, which is this monitor's copy of the ledger. {@code PeerCalls} are the monitors'
 * other calls on the same port, such as {@code StoreTransfer}.
 *
 * <p>A {@code RaftInstance} is a Ratis server with a fresh id and an empty log, which is never
 * restarted. Raft trusts a voter to remember its votes and entries, and one that returns with an
 * old disk does not. Under a fresh id it has promised nothing. {@code AddresseeCheck} keeps it from
 * answering for an earlier instance, and {@code LogTail} reads the log that one has left.
 *
 * <p>{@code GuardedGrpc}, {@code VoteAnswers}, {@code CommitTeller} and {@code Senders} change how
 * Ratis appends and votes. Check each when Ratis is upgraded.
 *
 * <p>Ratis's threads apply entries. Appends have a thread of their own, since they can wait for the
 * disk. The replica's store is only ever exchanged for one that reaches further and is already on
 * disk.
 */
package io.causeline.ledger.raft;
