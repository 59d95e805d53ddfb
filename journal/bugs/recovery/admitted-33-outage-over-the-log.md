# admitted-33: an outage that was longer than the log was not checked at all

**Found by** the check of the limits that the documents admit.

**How it showed.** With a log of 2 minutes, an outage of 140 s left 40 of 40 violations of its last 40 s unreported, though the agent delivered everything.

**Cause.** `LateChecking` dropped a copy once its first slice was older than the log's age. But the log keeps whatever a copy needs, within its size. So the age said nothing of whether the records were there.

**Fix.** A copy that is due for a late pass goes only once the log has really dropped its next slice. The whole outage is now checked.

**What went wrong.** The first version also kept a copy that lacked a dead node. Its late pass stated gaps with keys for time that `checkedThrough` had long passed, and `SingleFaultsTest.noGapComesForTimeThatTheLeadersGapHasLongPassed` failed.
Such a copy goes at the log's age again. Within that age a late pass should do the same, which may be the cause of what is left of K4.

**Not chosen.** A late pass from the oldest slice within the age. It would begin with a hole in its state, and check less.

**Cost.** Under a lasting overload the log grows to `--log-size`, and keeps records beyond `--log-minutes`.

**Tests.** `CheckedLateTest.anOutageThatOutlastsTheLogIsCheckedLate`, of the simulation, and `lab/finds/run admitted-33`.

## A silence that is longer than the log's age

**How it showed.** A copy that only waited for a silent node still went at the log's age, and a new one was made. With a simulated log of 30 s, none of a silence of 50 s was checked, and 3 s of one of 56 s.

**Fix.** Such a copy stays while every monitor's log still reaches back to it. The logs keep that time within their size, unless the disk has under three times its reserve free, so it never takes the archive's room.

| Also needed | Why |
|---|---|
| Each heartbeat says where that monitor's log begins | A late pass over time that the logs have dropped would replace a whole pass with a worse one |
| No log drops by age while a partition has no owner | After a restart, nobody knows yet what it waits for |
| A new disk fetches only the log's usual reach | With one dead node in an idle cluster, it would ask for every slice since that death before it was steady |
| An old copy goes if its node is declared gone and has sent nothing | Or `nodes gone` would have hours checked again for nothing |

**Cost.** Until a dead node is declared gone, the logs grow to `--log-size`.

**Tests.** `CheckedLateTest.aSilenceThatIsOlderThanTheLogsAgeIsCheckedWhole`, and `lab/finds/run admitted-33-silence`.

## A silence that outgrows the log (admitted-33-outgrown)

**How it showed.** Of a silence that outgrew `--log-size` or a short disk, only the part since the last new copy was checked.

**The first attempt, which was undone.** A further copy was made at every half of the log's reach, and the last two were kept. On short disks, 18 to 42 s of silences of 50 to 74 s were then checked, against 0 to 21 s.
But seed 2 of `silencesStallsAndTakeoversInAnyOrder` then gave a gap to a trigger that had read as healthy, and passed without those copies. The cause was not traced then. The guess was that a pass that begins within a silence sees an event of that node, and searches for its order in the part before.
That failure was hidden at first, since the simulated disks had been given room to spare, and no random silence outlasted the log any more.

**Why it failed.** The first pass had reported that trigger. The late pass could not find its order again, and showed a suspect. A late pass's suspect beside a loss always counted as news. The ledger dropped the suspect, since it had the report, but kept its gap.

**Fix.** The further copies are back. A late pass states no gap for a settled trigger if the first pass had that node's records, and left nothing of that rule and second unchecked.

**Cost.** Up to two more copies of a partition's state for each copy that waits for a silent node. They are made only while memory and time are to spare.

**Tests.** `CheckedLateTest.ofASilenceThatOutgrowsTheLogItsLastPartIsChecked`, and that seed 2, which fails with the copies alone. 38 seeds passed on short disks.

**What is left (admitted-33-moved).** Checkpoints leave the further copies out, so a restart or a takeover loses them. Carrying them would need a new format, and make a checkpoint about twice as large.
