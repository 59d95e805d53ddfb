# keep-3: the mute of a group from 0.6.0 silences another clause

**Found by** the test of backups, upgrades and spools, on real monitors.

**How it showed.** Release 0.6.0 reported a missing weighing, under clause 1. After the upgrade the two clauses were swapped, and that group was muted, or its mute was renewed. An unpaid order's report was then muted, in 2 runs of 2. So it was if the mute and the swap both came before the upgrade.

**Cause,** read from the code. Such a group has no fingerprint, so `GroupMarks.mark` stores a mark that knows only a number, even in place of one that was tied to its clause. `tieToClauses` takes that number's present clause for the one of the reports.

**Fix.** A mark takes the wording of the clause in its group's latest report at the time of marking. Where a fingerprint is missing, that decides. The number is left only for an old mark whose reports are all deleted.

**Cost.** While a rule has a mark on old reports, each of its new reports is unpacked once more. Such a mark ends if a variable of its clause is renamed.

**Test.** `QuietReportsTest.suchAMuteGoesByItsReportsTextIfTheClausesWereSwappedUnnoticed`, seen failing, and `lab/finds/run keep-3`.
