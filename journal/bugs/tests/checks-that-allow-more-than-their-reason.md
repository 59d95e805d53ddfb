# Checks of 0.8.0 that allow more than their reason needs (open)

**Found by** a reading of the changes to the fault tests since 0.7.0, by someone who made none of them. Nothing was run.

| Where | What would now pass | State |
|---|---|---|
| `SingleFaultsTest`, on findings that waited long | It demands no refusal, where it demanded some. No test of the simulation now has the ledger refuse findings as too late, though `SimLedger` still has that path | Open. Test the path, or delete it |
| `SingleFaultsTest.gapsThatComeLongAfterwardsLieUnderTheOverdueGap` | An existing gap whose start moves back | Fixed |
| `lab/check upgrade` | Any exit 2 of the old simulator, whatever its cause | Open |
| `ChainDuties` | Nine matches after any earlier exit, however unrelated | Fixed. It allows one more for each shown match, up to three, that comes before an exit which may be the crossing that the trigger's past has read. The contract allows the same for a match whose order may pass between namesakes, which the old check wrongly refused (seed 27000000221) |
| `ReportAudit.hasBindingsOf` | A race's suspect that leaves out any value but the trigger's. The manual drops only those that differ | Open |
| `Simulation` | Any count that is too high, if it says `inexact` | It stands. Only a lost majority or a full log may say so, and then nothing bounds the count |
| The property test's `Monitors` | A late answer under the stand-in for the overdue gap, in strict mode too | It stands. Strict mode excuses no known limit, and this is none any more: the gap follows from the stored progress, so no write can be late. `OverdueTest`, the simulation and the find waits-add-up hold the real one to the stand-in's bounds. The three seeds get a gap in time, and no faster report |
| `SimMonitor` | The messages of `ConfirmedTime` take no time, and are never lost at random. With the dice shifted, [four tests failed](../../decisions/times-bounded-from-both-sides.md) before the queue replaced the skip. | Fixed. They now travel as all others do, and every test of the simulation passes with the dice so shifted. `-Dshift=N` gives the tests with fixed seeds yet other dice |
| The find killed-send | It named a test that had been renamed, and so ran nothing | Fixed |

The assumption envelope-proxy is the weakest of the ten. Its two runs look alike only because the agent does not run an extractor, and they describe a decoder, while its test has another node's extractor.

These changed scripts have been read by nobody but their authors: admin-8, hush-1, hush-3, chore-4, keep-3, vault-2, history-1a to -1d, clients-3, upkeep-5, upkeep-7-replaced, libs-5, oracle-1-adrift and jolt-4.
So have `excuses` in `runner.py`, `WronglyGoneTest`, `DeadNodeSearchTest`, `SalvageTest`, `RestoreTest`, `StandInsTest`, and the verifier's stricter `late`.
