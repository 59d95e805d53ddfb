# Many brief freezes of the leader set the cluster's time back (thaw-2)

**Found by** the test of the fixes to clocks and stored records.

**How it showed.** The leader's machine was frozen 30 times for 60 ms, and cluster time lost 1.14 s. With freezes of 150 ms it lost 1.28 s. Releases that came 16.3 s after their payments, under `within 16s`, gave 20 false reports and 20 silent misses in both runs. With a frozen follower it lost nothing.

**Cause.** [gale-2](gale-2-frozen-leader-sets-time-back.md)'s fix catches up only to a peer's cluster time less its error, and only from 30 ms on. Followers take the rest for a correction, so nobody remembers it. `PaceVote` could have, but it dropped every step, and began afresh at each catching up.

**Fix.** `PaceVote` counts a peer's step ahead as a lead. Once two peers have shown one, the leader makes up the second highest lead, less what `FreezeVote` has made up. Leads come from raw monotonic clocks, which follow nobody, so what one freeze leaves over is made up with the next.

The figures are from a model like `FrozenMonitorsTest`'s, with random delays of up to 20 ms: the worst of six seeds, after 30 freezes of the leader of five, 200 ms apart.

| Each freeze | Lost before | Lost now |
|---|---|---|
| 25 ms | 77 ms | 13 ms |
| 60 ms | 1,388 ms | 14 ms |
| 800 ms | 4,284 ms | 14 ms |

| A form that failed | What it did |
|---|---|
| The limit on leads applied at every vote | It cut the first peers' leads before the others were heard: up to 107 ms lost |
| After a freeze, every lead below zero was forgiven | A peer that was only read late then gained the same twice: 49 ms too much |
| Only large ones were forgiven | The rest took back 17 ms that `FreezeVote` had proved |

**Tests.** `FrozenMonitorsTest.whatManyFreezesTakeDoesNotAddUp`, seen failing, and `lab/finds/run thaw-2`, where all 40 verdicts are now right.

**Cost.** None in a healthy cluster. With one follower slewed fast as well, the model's time ended up to 93 ms ahead after 30 freezes.

**What remains (thaw-2-most).** A freeze of a few tens of milliseconds cannot be told from a slew between two heartbeats. If most monitors share such freezes, they outvote the rest, as most slewed clocks do. In the model three of five lost up to 1.5 s in 30 freezes of 60 ms, and at most 0.1 s in freezes of 100 ms.
