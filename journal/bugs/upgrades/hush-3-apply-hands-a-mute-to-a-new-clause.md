# `rules apply` hands a mute of 0.6.0 to a newer clause (hush-3)

**Found by** the test of the fix to chore-4.

**How it showed.** Under 0.6.0 a group of test orders was muted, its report was deleted, and the rule's `when` was changed to cover real orders. After the upgrade a real order's report alerted. But if the unchanged file was applied first, the report was muted.

**Cause.** Read from the code. `State.edit` calls `GroupMarks.tieToClauses` before the mark has its candidates. That gives a mark with no wording the fingerprint of the clause with its number, even if this clause is newer than the mark.

**Fix.** The mark first gets its candidates, and is tied only to one of them. If the clause with its number is newer, it ends. Only entries of format 9 do this.

**Cost.** None. A mark that a build of format 7 or 8 has already tied stays so.

**Tests.** Two more orders in `QuietReportsTest.suchAMuteLastsAsLongAsItsClause`, seen failing, and `lab/finds/run hush-3`.
