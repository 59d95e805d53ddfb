# Who goes first after a takeover

## The problem

After a takeover, a monitor has its own partitions at the present, and the dead ones' some seconds back. If it has less time than both need, somebody is late.

| Option | Result |
|---|---|
| Those behind go first, unless they are past the 10 s anyway | It keeps the latest report as early as it can be. But if the replay outlasts the others' slack, all are late together: 26% in time in `two-killed`, steady |
| **The same, but the present goes first once it is 3.5 s behind, for up to 25 s** (`Precedence`) | 59%, together with the next row. The latest report came after 31 s in place of 25 |
| A short turn for the answers between two long ones (`experiments/who-goes-first`) | 44 to 46% in `goodput`. The median delay in the burst's first 10 s fell by 0.5 to 0.8 s, and the backlog drained 2 s later. That is within the noise, so it was left out |

Those are single runs, from [the second look at the surges](what-the-surges-measured.md#the-second-look).
[The last build](what-the-surges-measured.md#the-last-build) gave 18 and 87%, so no such difference is proved.
A monitor with as many threads as partitions takes them all in each turn, so none of this concerns it.

## What it brought to light

Partitions now often stand over 10 s apart, which nothing had expected. [The overdue gap](../bugs/gaps/overdue-gap-takes-in-healthy-time.md) had one start for all, and [a clause's allowance](../bugs/overload/backlog-taken-for-a-flood.md) one clock.
