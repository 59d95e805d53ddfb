# admitted-33: an outage that was longer than the log was not checked at all

**Found by** the check of the limits that the documents admit.

**How it showed.** With a log of 2 minutes, an outage of 140 s left 40 of 40 violations of its last 40 s unreported, though the agent delivered everything.

**Cause.** `LateChecking` dropped a copy once its first slice was older than the log's age. But the log keeps whatever a copy needs, within its size. So the age said nothing of whether the records were there.

**Fix.** A copy that is due for a late pass goes only once the log has really dropped its next slice. The whole outage is now checked.

**What went wrong.** The first version also kept a copy that lacked a dead node. Its late pass stated gaps with keys for time that `checkedThrough` had long passed, and `SingleFaultsTest.noGapComesForTimeThatTheLeadersGapHasLongPassed` failed.
Such a copy goes at the log's age again. Within that age a late pass should do the same, which may be the cause of what is left of K4.

**Not chosen.** A late pass from the oldest slice within the age. It would begin with a hole in its state, and check less.

**Cost.** Under a lasting overload the log grows to `--log-size`, and keeps records beyond `--log-minutes`.

**What is left.** A copy that only waits for a silent node still goes at the log's age, or one dead node would keep every log at its full size. Of a longer silence, only the part since the last new copy is checked.

**Tests.** `CheckedLateTest.anOutageThatOutlastsTheLogIsCheckedLate`, of the simulation, and `lab/finds/run admitted-33`.
