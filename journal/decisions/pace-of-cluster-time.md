# The pace of cluster time

Cluster time was the leader's monotonic clock, which chrony may slew by one part in 12. [That moved deadlines](../bugs/clocks/skew-1-slewed-leader-moves-deadlines.md) by seconds.
It now keeps the pace of the median monitor.

The figures are from the model in `ClusterClockTest`: each clock is slewed in turn by one part in 12 for 36 s, with no rest between, and a reading is known to within 2.5 to 20 ms.
They are the worst distance from the true time within one such turn.

| Option | Five monitors | Three | Verdict |
|---|---|---|---|
| The leader's clock | 3,000 ms | 3,000 ms | The bug |
| The median of the clocks' leads, which fade in 2 s | 65 ms | 162 ms | Clocks are read at different times, so the median is biased, and fading makes that bias add up for as long as the slew lasts |
| Leads have a limit of 50 ms, and fade in 60 s | 45 ms | 60 ms | Two followers that were slewed a minute ago let a third move the time by 28 ms |
| The same, fading in 10 s | 36 ms | 72 ms | Built. That third moves it by under 2 ms. Four monitors give 81 ms |

Two options were not built. To add the drift to the stated error would pass the limit of 500 ms after 6 s, and lose all records for one wrong clock.
To replace the leader needs a threshold, and leaves ntpd's slews in place.

A lead moves only by what round trips prove, so delays alone never move the time. A step that no slew can explain is a frozen machine, and is not counted:
otherwise three monitors on one paused host would set the time back.

The stated error is what the leader was outvoted by in about the last second. It is an estimate and no bound: it lags at the start of a slew, and the distance exceeded it by up to 17 ms with five monitors, and 70 ms with fewer.
