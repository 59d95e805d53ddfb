# Blaming a clause in a surge

## The problem

Ten monitors on machines of 8 cores took a tenfold burst, and two lost power in it. `paid-release` gave way in the burst's first second, while 45% of the cores were idle: slices of ten times the size take longer to link, so the lag rose to 3 s whatever the rules did.
Of that run's 940 gaps, 799 said that a rule took more than its share. Late checking was still under way 11 minutes later.

After a restart of all five under `bench/surge/restart`, a clause began to give way just as the 30 s after the takeover ended, with checking 47 s behind for want of compiled code.

Giving way is dear. Every partition takes a snapshot, and the whole backlog is judged twice, by all rules. That paid while the other choice was a skip. Beside a queue it pays only if the clause is the cause.

## Options

| Option | |
|---|---|
| Delete giving way | One quadratic rule would then make all reports late for good |
| Give way only from 8 s of lag | The other rules would lie under the overdue gap before it acts |
| Scale a clause's share with the load | It has 200 units for each trigger already. A search costs more at a higher rate, since busy actors have more records in the same time |
| Give way on trial, and pardon a clause if the lag grows all the same | By then the snapshots and the late pass are owed |
| Excuse all clauses when another cause is in sight | Built first. See below |
| **Then excuse those that take under a third of the judging, while checking moves** | |

`Surges` knows two causes: a takeover, and cells of three times the steady size of the last 20 s. Either counts for 30 s, and then while its backlog lasts, for up to three minutes.
A clause that was giving way already goes on doing so. The limits on one trigger, on one turn and on the heap, and those for a flood of reports, hold as before.

**The first form excused every clause, and stopped all checking.** In the next such run a simulator fell 4 s behind, so that hops took seconds. `paid-release` then had 94% of the questions and 65% of judging's time.
The cursor stood for the whole three minutes, and went on at 6 to 8 million messages a second the moment that they were up. I had taken the cap for a safeguard, and tested no costly rule inside a surge.

Now a clause gives way in a surge if it is over its share, its searches take a third of all judging, and checking is 7.5 s behind. And a surge explains nothing once checking has come under a second further in 7.5 s, which also covers a clause whose cost lies on the slices' owners.

**Cost.** A rule that becomes the bottleneck in a burst gives way at 7.5 s and not at 2, so the others may lie under the overdue gap for a moment.

Which of its two limits `paid-release` had passed was not recorded. Five monitors of 5 cores did not show it at 6 million messages a second, even without this change.
