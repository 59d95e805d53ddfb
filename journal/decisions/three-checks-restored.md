# Three checks that were loosened, and are restored

A review of the tests' history between 0.5.0 and 0.6.0 found three checks that had been loosened, and that 0.6.0 fails in their old form.
They had to come back before other fixes, since many of those add gaps, and the loose forms would have excused them.

| Check | Had become | Is now | Fails on |
|---|---|---|---|
| Over 15% of a burst's middle is under no gap (`Simulation.burst`) | Read only 18 s later, when the gap had narrowed | Read at both times | K19-7100115, K19-7100221 |
| Beside a lost node, a violation whose own events arrived is a report or a suspect (`LostMachine`) | Excused by any gap of four causes, for that rule and time, whatever its keys. Cases with early reads were left out | Excused only by the suspect's own reason. Outside its history nothing is owed. For a crossing, a slow handler or a budget, it need not name the loss. Early reads are drawn | seed-100000002512, seed-100000007465, seed-100000008579 |
| The engine answers in 10 s (`Monitors.turn`) | Where two waits add up, the test made up the leader's gap, also in strict mode | Strict mode has no such stand-in | seed-140030007698, seed-150010075194, seed-100000008863 |

Those seeds are open, and no fix has been tried.

For the second check, one option was to compare the other gap's keys with the violation's. Asking the suspect for its reason is shorter and stricter: it needs a suspect, and that has the right key by construction.

For the third, the engine alone has no leader, so a run of many cases keeps the stand-in. The find waits-add-up holds it against real monitors.

`OverloadTest.aBusyMomentAfterWaitingForANodeIsNoOverload` and the old limit of `ManyEditsTest` are back too. Both pass.

Two checks could not fail. `lab/finds/run` took an open find that crashed for one that failed as expected, and a find whose Maven test had been renamed passed. Both now give "no result", which fails the run.
