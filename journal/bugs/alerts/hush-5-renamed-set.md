# Renaming a set ends its mutes (hush-5)

**Found by** a reading of the fix to chore-4, which caused it.

**How it showed.** A set is renamed by clearing it and applying its file under the new name. Its muted bugs then paged, and its resolved ones were no longer known. Under 0.6.0 the marks stayed.

**Cause.** `GroupMarks.follow` ended a mark whenever an edit brought its clause back, since such a clause starts afresh. But that speaks of open matches and counts. It is the same bug, and a set's name must change no alert.

**Fix.** An edit that brings a rule into another set ends no mark. A mark still holds only for its clause's fingerprint, so another team's different rule of that name gets none. Only entries of format 9 do this.

**Cost.** A team that takes over a rule takes over its mutes.

**Tests.** `QuietReportsTest.aMuteOutlastsASwitchAndAMoveButNotARemoval`, which demanded the opposite of a move before, and three orders of `suchAMuteLastsAsLongAsItsClause`, all seen failing. `lab/finds/run hush-5`.
