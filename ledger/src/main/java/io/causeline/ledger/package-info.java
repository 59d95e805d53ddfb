/**
 * Stores what the cluster has agreed on: reports, gaps, rules, nodes and members. {@code Ledger} is
 * the way in, and {@code RaftLedger} implements it. Readers get the small state as an immutable
 * {@code View}, and reports and gaps from {@code StoredFindings}.
 *
 * <p>A write goes this way. {@code FindingsSplitter} turns findings into commands, and {@code
 * Outbox} sends this monitor's commands to the leader, one batch at a time. {@code Leadership}
 * joins all monitors' batches into a Raft entry. Each voter's {@code Store} applies the entry to
 * its {@code State} and its {@code Database}. The write is answered when its own monitor sees the
 * receipt in that state.
 *
 * <p>Each of these packages uses only those below it, and this one.
 *
 * <ul>
 *   <li>{@code service}: {@code RaftLedger}, which joins the rest, and {@code Merger}.
 *   <li>{@code membership}: who votes, and how a monitor or the whole cluster comes back.
 *   <li>{@code raft}: how commands reach every voter.
 *   <li>{@code security}: who may connect.
 *   <li>{@code store}: what each command does.
 *   <li>{@code migration}: what earlier releases have stored.
 *   <li>{@code layout}: the commands, keys and values as they are stored.
 *   <li>{@code disk}: the database and the other files.
 *   <li>{@code group}: what monitors say of themselves and of their Raft group.
 * </ul>
 *
 * <p>The ledger has two threads of its own. {@code ledger-supervisor} looks after membership, and
 * may block. {@code ledger} owns the outbox and the view, and never blocks. Any thread may call
 * {@code Ledger}.
 *
 * <p>A write is acknowledged only once a majority has synced it. One monitor's writes take effect
 * in order, each at most once. Findings are never dropped in silence: what cannot be stored becomes
 * a gap in the same write, so {@code checkedThrough} passes nothing unflagged.
 */
package io.causeline.ledger;
