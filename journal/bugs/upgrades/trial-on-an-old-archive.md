# A trial on an archive of 0.7.0 overlooked a declared loss

**Found by** reading, while trials were built. Up to 0.7.0 an archive dropped every batch with no record. Such a batch can declare a loss, as that of a node that was switched off does.

**How it showed.** A trial took a node with no piece in a slice for idle. So it could report a missing event that the live rule had left unchecked.

| Way | Verdict |
|---|---|
| Fill the losses in from the ledger's gaps | No. Gaps can be deleted, and a loss that touched no installed rule has none |
| Refuse all time before the upgrade | It is sound, but gives up every verdict that seen events decide |
| Tell old slices by their batches' format | 0.7.0 wrote the same one, and an empty slice has no batch |
| **Mark each slice that this release archives** | Chosen. It is a second bit in the byte that marks a spare copy, so it goes along with repairs and merges |

**Fix.** In a slice without the mark, a node whose pieces do not cover the slice counts as lost there, and the gap says why. A busy node has records in every slice, so it loses nothing.
A quiet cluster's old time can still show what held, and what broke a `must not`. A copy in the log has every batch, and is preferred.

**Test.** `OldCheckpointsTest.aTrialOnItsArchivesTakesNoIdleNodeForHealthy`, on the files that 0.7.0 wrote.
