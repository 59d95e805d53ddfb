# Checks of 0.8.0 that allow more than their reason needs (fixed)

What the tables call open [has since been restored](../../decisions/restoring-the-tests.md).

**Found by** a reading of the changes to the fault tests since 0.7.0, by someone who made none of them. Nothing was run.

| Where | What would now pass | State |
|---|---|---|
| `SingleFaultsTest`, on findings that waited long | It demands no refusal, where it demanded some. No test of the simulation now has the ledger refuse findings as too late, though `SimLedger` still has that path | Open. Test the path, or delete it |
| `SingleFaultsTest.gapsThatComeLongAfterwardsLieUnderTheOverdueGap` | An existing gap whose start moves back | Fixed |
| `lab/check upgrade` | Any exit 2 of the old simulator, whatever its cause | Fixed. It must have failed on a new cause of a gap |
| `ChainDuties` | Nine matches after any earlier exit, however unrelated | Fixed. It allows one more for each shown match, up to three, that comes before an exit which may be the crossing that the trigger's past has read. The contract allows the same for a match whose order may pass between namesakes, which the old check wrongly refused (seed 27000000221) |
| `ReportAudit.hasBindingsOf` | A race's suspect that leaves out any value but the trigger's. The manual drops only those that differ | Open |
| `Simulation` | Any count that is too high, if it says `inexact` | It stands. Only a lost majority or a full log may say so, and then nothing bounds the count |
| The property test's `Monitors` | A late answer under the stand-in for the overdue gap, in strict mode too | It stands. Strict mode excuses no known limit, and this is none any more: the gap follows from the stored progress, so no write can be late. `OverdueTest`, the simulation and the find waits-add-up hold the real one to the stand-in's bounds. The three seeds get a gap in time, and no faster report |
| `SimMonitor` | The messages of `ConfirmedTime` take no time, and are never lost at random. With the dice shifted, [four tests failed](../../decisions/times-bounded-from-both-sides.md) before the queue replaced the skip. | Fixed. They now travel as all others do, and every test of the simulation passes with the dice so shifted. `-Dshift=N` gives the tests with fixed seeds yet other dice |
| The find killed-send | It named a test that had been renamed, and so ran nothing | Fixed |

The assumption envelope-proxy is the weakest of the ten. Its two runs look alike only because the agent does not run an extractor, and they describe a decoder, while its test has another node's extractor.

These changed scripts have been read by nobody but their authors: admin-8, hush-1, hush-3, chore-4, keep-3, vault-2, history-1a to -1d, clients-3, upkeep-5, upkeep-7-replaced, libs-5, oracle-1-adrift and jolt-4.
So have `excuses` in `runner.py`, `WronglyGoneTest`, `DeadNodeSearchTest`, `SalvageTest`, `RestoreTest`, `StandInsTest`, and the verifier's stricter `late`.

## A second reading, of the changes since 3b783fc42

It too was by someone who made none of them, and ran nothing.

| Where | What would now pass | State |
|---|---|---|
| `SlowMonitorsTest` | Its slowdown moved from 15 to 35 s, past the new half minute in which no share moves | The first form is back beside it, and fails: slow-after-takeover |
| `SingleFaultsTest.gapsThatComeLongAfterwardsLieUnderTheOverdueGap` | An overdue gap that closes too early | Fixed |
| `LateWithLittleRoomTest` | It runs with no secret for ids. With one, two of its seven cases run out of room, since its sizes suit one identity | Fixed. One was [the product's fault](../overload/late-pass-out-of-room.md). In the other, nearly all copies then fitted on the heap, and left no room to give, so its heap is a quarter smaller |
| `OldCheckpointsTest` | It runs with no secret too. One reader found that weaker, and one found the test stricter | It stands. The old releases wrote those checkpoints with no secret, and a cluster that starts from them has none for its keys |
| `lab/check upgrade` and `pekko-upgrade` | In the load just after the upgrade, any of 17 rules with no report. Only three have a reason. The last load of the second was made twice as long after it had failed | Fixed. Each of the 17 needs a report. The long load may lack only half the share of reports, so no more than the short one could |
| The find pause-is-one-row | A count that is 1% too high, and a row for a slow search. Its kill also moved from 100 to 115 s, for no stated reason | The kill is at 100 s again. The strict count is the open find left-too-high |
| The audit's `one_feed` | An overdue gap that is shown out of turn, and never again in its turn | It stands, since `gaps_stay` fails then. The checker's tests now show that |
| `Explanations` | A fork whose `parting` is in no log goes unchecked | Fixed. The fork is held to the log, and the parting to the report's own links |

Nobody but their authors has read `OutlineAudit`, `bench/surge/goodput`'s new limit and `lab/rolling`.
The simulation's `BACKLOG` failed for seed 1 at 81a0c9de8, by 0.1 s, and passes on later commits. No change was aimed at it, so that may be only other dice. It is of the kind of K19-600630.

## A third reading, of the changes from debb4629 to ff3caace

This one too was by someone who made none of them, and ran nothing.

| Where | What would now pass | The mend |
|---|---|---|
| `OwnShareTest` | A share that takes 13 s to return, where it had 10, and one that never returns while its monitor is late | Done: a case that is late, and one beside light monitors that has 10 s |
| The simulation's `BACKLOG` | Its drain is timed from the agents' return, up to 3 s later, and each second of that adds about 16. The reason is sound | Done: a limit of 2 s |
| `RecorderTest` | Allocation that comes and goes, since the best of three rounds counts | Done: each of three rounds counts, and only one in which a class loads is passed over |
| The mutants | 27 went with the agendas, and 23 came. The plain path's guards for budgets and notes have none, nor has `Coverage`'s check of associations | |
| The property test's seeds for scopes | One key that begins out of scope excuses every gap for an unknown history in its case, and every verdict that such a rule owes | Done: both are narrowed to the keys that begin there. The first 600 seeds for scopes still pass |
| `OrderIT`, `NotesIT` | Wrong records from the JVM's shutdown hook, which is off on all frameworks | Done: it is off only on Pekko 2 |
| The dispatch application's log | An invented signal before a stop that the entity did not make itself | |

One case of `LateNodesTest` holds its nodes for 8.2 s and not 8.05. That was changed after a failure, but only its guard against an empty test had failed, and the reader found it as strict.
`bench/surge/capacity` now stops at 6 s of judging's lag, so its figures do not compare with earlier ones.
`OutlineAudit` has no error that the reader saw. It does not check a mark on an extra row, a hidden `parting`, which fold holds an event, or the text of `why`.

## A fourth reading, of what had lost lines since b2315e4f

It was by someone who made none of these changes. None of them is weaker than what it replaced.

| Where | Verdict |
|---|---|
| The verifier's `Order` | As strict. Its new stop is sound: times never fall along a path, so the first event of a path at or after the future's next time has been reached from both sides |
| `Lives` | As strict. A time only rises, by compare-and-set, and whoever raises one goes on from it. So the threads reach the one thread's result |
| `Sighting` | Stricter. A file with a cut last line used to hide an unreadable line anywhere in it. Now only the cut line is left out |
| `Compactor` | As strict. It shares less memory, and every version stays equal to what was read |
| `periods` | It can fail no run. Triggers go by their own time and violations by their settling, so a period's two shares are of different things. Like `violations`, it leaves out the `unjudged`, which flatters a share under gaps. Its one test has no report or suspect, so the audit now holds its sums to the totals |
| `lab/finds/run` | Stricter: an open find that passes now fails the run. No id of b2315e4f is gone, has left CI, or has become `open`, `assumed` or `by-hand`. As before, a shell script that breaks with exit 1 passes for an open bug, and a misspelt `ci` is ignored |
| `Mill.java` | Stricter. The same dice draw the same flows, which now also begin at timers, kept futures and old threads. No flow's message reaches those, so the orders among them that the log leaves out change no verdict |
| `Quay.java` | Two equal copies became one. The short one of that name in `harness/` is another program |
| plain-change-delayed-in-network.py | Stricter. It sends the old request and one with a basis, and the second's later change installs the text that is there already. As before, it would pass if the held request were malformed |
| `eachRuleReported` in `lab/check` | As strict. It reads only the rules' own objects, since `periods` has a `reported` too. If it found none, `awk` would fail the run |

The same reader judged the tests that changed from ccd5a195 to a41ee071. One is weaker in part:

| Where | Verdict |
|---|---|
| The property test's `BothPaths` | Both paths now face the verifier, which is stricter. But they may differ on a slow or lossy network, and a silence's end may differ by any amount, where the reason allows only the clocks' errors. Open: bound that end |
| The excuse for scopes, the simulation's `BACKLOG`, `RecorderTest`, `OrderIT`, `NotesIT`, `Plant.java` | Stricter |
| `LateWithLittleRoomTest` | As strict. It has the secret now, and one case has less heap. Its assertions are the same, and show that some copies but not all were given up |
| `SlowRoundsTest` | As strict. Both sides of the new threshold are tested, and lie closer together |
| `DeployTest` | As strict. It has the same three expectations, in a scene that ids cannot decide |
| The simulation's `Oracle.shown` | As strict as the promise. Only a stored gap that leaves that violation unchecked excuses it |
| The finds idiom-1c, join-loses-its-first-source and load-1, and the finds' long form of the basis | As strict. The first two wait for sends that they count. The third lets stand only an overdue gap that was there before the edit, unchanged |

Of the agent's tests that changed after that, one is weaker too:

| Where | Verdict |
|---|---|
| `App` | It hides a slow monitor's pair of notices in every test, where one test on two cores had the reason. An agent that gives up a healthy monitor and reconnects would pass. Open |
| `RandomOrderIT`, `OrderIT`, `ChainsApp` | As strict for the whole agent. Only one with a hook removed may have the loss of an unheard run |

Another reader found the audit's `was_overdue` as strict as the promise: it allows only the time, rules and key ranges that had been flagged 10 s earlier, and still are.
