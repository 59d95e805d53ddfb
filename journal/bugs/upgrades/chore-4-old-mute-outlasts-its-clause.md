# A mute on reports of 0.6.0 outlasts a change of the rule's trigger (chore-4)

**Found by** the test of the operator's tools.

**How it showed.** A group of test orders was muted under 0.6.0. After the upgrade the rule's `when` was changed to cover real orders, and `rules apply` said that the clause starts afresh. A real order's report was muted.

**Cause.** Read from the code. Such a mark has no fingerprint, so `ChainShape.isSameClause` compares the clause's wording, which lacks the `when`, the `history` and the declarations. `GroupMarks.tieToClauses` gives no fingerprint to a mark that has a wording.

**State.** Open. `lab/finds/run chore-4` shows it.
