# A mute on reports of 0.6.0 outlasts a change of the rule's trigger (chore-4)

**Found by** the test of the operator's tools.

**How it showed.** A group of test orders was muted under 0.6.0. After the upgrade the rule's `when` was changed to cover real orders, and `rules apply` said that the clause starts afresh. A real order's report was muted.

**Cause.** Read from the code. Such a mark has no fingerprint, so `ChainShape.isSameClause` compares the clause's wording, which lacks the `when`, the `history` and the declarations. `GroupMarks.tieToClauses` gives no fingerprint to a mark that has a wording.

**Fix.** Such a mark stores its candidates: the fingerprints of the rule's clauses that are as old as its report. A new report must have one of them, and the wording. They are worked out by the first command that reads the mark, and before any edit or switch.
So the order of mute, upgrade and edit does not matter. Only entries of format 8 do this.

| Other option | Why not |
|---|---|
| Take the fingerprint of the clause with the mark's number | The clauses may have been swapped under 0.6.0, which is keep-3 |
| Take all clauses that are there at the first edit | The edit may have come before the upgrade, or before the mute |
| Compare the clause's age at each report, and store nothing | Switching a rule on gives its clauses a new age, and would end the mute |

**The same mistake elsewhere.** A mark with a fingerprint came back to life when its clause did: after a move to another set, or an edit that was undone. The manual says that such a clause is unmarked.
A mark now ends at the edit that brings its clause back. Ending it at the removal would page for the muted reports that are still on their way.

**Cost.** One more field in a mark on old reports. A rule that moves to another set must be muted again. An old mute also ends if, before the upgrade to format 8, its rule was switched off and on and its file was edited: the ledger then cannot tell whether the clause is the same.

**Tests.** In `QuietReportsTest`, `suchAMuteLastsAsLongAsItsClause`, of whose 11 orders 5 failed before, and `aMuteOutlastsASwitchButNotAMoveToAnotherSet`, which failed too. `lab/finds/run chore-4`.
