/**
 * Makes the ledgers of earlier releases open whole. Formats 1 to 6 are those of releases 0.1.0 to
 * 0.6.0. A database is never rewritten: each old value is converted when it is read. {@code
 * StoredFormatTest} opens a stored folder of each format.
 *
 * <ul>
 *   <li>{@code OldEntries}: entries that are still in a Raft log.
 *   <li>{@code OldUnmerged}: the file in which format 13 kept what a recovery had given up.
 *   <li>{@code OldShapes}: marks on groups whose chains an earlier agent recorded.
 *   <li>{@code OldHead}: counts and sizes of formats 1 and 2.
 *   <li>{@code OldRules} and {@code OldGaps}: what format 1 left unfinished. Both mend it by an
 *       ordinary write.
 * </ul>
 *
 * <p>Where an old value only has another shape, its type reads both: {@code StoredRules} and {@code
 * SetHistory} (one text in place of sets), {@code StoredTotals} (JSON), and {@code
 * Layout.StoredReport} and {@code SuspectReader} (reports that are not packed).
 *
 * <p>Outside the ledger, the engine's {@code OldCheckpoints} converts checkpoints, {@code OldIndex}
 * reads old archives, and {@code RowBatches} in {@code wire} converts their batches.
 */
package io.causeline.ledger.migration;
