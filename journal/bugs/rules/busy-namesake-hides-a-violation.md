# A namesake with a long mailbox hid or held a violation of steps (busy-namesake-hides-a-violation, busy-namesake-holds-a-report)

**Found** by a tester, with two JVMs that each have `/user/truck`, and no fault.

**How it showed.** One truck was behind its mail, and the other broke `within 2 steps`.

| The busy truck | Result | On 0.8.0 |
|---|---|---|
| Was 3 s behind, and caught up | The violation counted as held, and the opposite rule gave a false report | A late gap and report |
| Was 40 s behind | No report or gap for 59 s, while `checkedThrough` passed the violation | The same, for 46 s |

The first is a regression of [the shorter count](../../decisions/sleeping-triggers.md).

**Cause.** An outline knows actors by a fingerprint of kind and name. The latest slice's old news was taken to speak for all earlier steps with that fingerprint, and so was a feed.
The check that was meant to guard the count listed steps only from that slice on, where all were the namesake's.

**Fix.** Each slice's news and feed now excuse only that slice's own steps, and news names its actor and node. A count skips only a run of slices in which one actor alone stepped.
A sleeper outlives the 6.4 s that `RecentSteps` keeps, so a `Backlog` sums up what has gone out of reach, for the actors in whose mailboxes triggers sleep.

| Option | Why not |
|---|---|
| Ask each slice for old news, and name no actor | News is of what came before a step. A namesake's first step after the trigger can be the last in a slice with old news, and would be dropped |
| Visit each sleeper every 5 s and note its count, with no summary | That is polling. After a takeover or any edit, each sleeper would list 5 s of the mailbox |
| Keep the summary out of checkpoints | After a takeover each sleeper would list the whole mailbox |

Two wrong guesses: the first form of the test used sharded entities, and passed without the fix. And a first fix let any trigger go on from a count of no steps, so those of idle actors were polled until their records had expired (`CheckpointTest`).

**Cost.** One more word in an outline for each actor with old news. Checkpoints have format 20, and the monitors' protocol is 17. After an upgrade, each sleeper lists its mailbox once.

**Tests.** `BusyNamesakeTest` draws mailboxes and pauses, and 10 of its 24 seeds failed without the fix. `LongMailboxTest.norDoSleepersListTheirMailboxAfter` guards the cost. Both finds pass, and so do 1,200 cases of the property test with long mailboxes.
