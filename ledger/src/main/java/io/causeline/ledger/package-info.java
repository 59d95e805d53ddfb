/**
 * Stores what the cluster has agreed on: reports, gaps, rules, nodes and members. {@link
 * io.causeline.ledger.Ledger} is the way in.
 *
 * <p>A write goes this way. {@code FindingsSplitter} turns findings into commands, and {@code
 * Outbox} sends this monitor's commands to the leader, one batch at a time. {@code Leadership}
 * joins all monitors' batches into a Raft entry. Each voter's {@code Store} applies the entry to
 * its {@code State} and its {@code Database}. The write is answered when its own monitor sees the
 * receipt in that state.
 *
 * <p>Five monitors vote. {@code Supervisor} keeps a voter in the Raft group, and {@code Recovery}
 * says when a group may be founded anew. Any other monitor stores nothing: its {@code Observer}
 * follows a voter's small state.
 */
package io.causeline.ledger;
