# K16: a restart of all five after three wall clocks were stepped (fixed, but for K16c)

**Found by** the audit on separate machines, where triggers then lay under gaps for minutes.

**How it showed.** The first script counted only reports, long after the restart, and passed. `K16b` looks at the cluster's time and at the gaps. With three clocks an hour ahead, that time leapt an hour, and gaps covered the hour.
Release 0.2.0 does the same. With the clocks an hour back, the time fell back by the outage, and the running agent's records counted as lost for as long.

**Cause.** When no monitor knew the time, it was taken from the median of their wall clocks. Running agents go on counting on their monotonic clocks.
Also, a leader that had just restarted could stamp its first entry with its own wall clock, since its view is hidden until that entry is applied. That was found by reading.

**Fix.** While nodes run, each monitor keeps in the file `time` how the cluster's time differs from its two clocks. After a restart it goes by the monotonic one if the machine has not rebooted, and otherwise by the wall clock with the last known difference.
The median is taken of those readings. With no node running the file is removed, so that a restart still brings a cluster back to its wall clocks. A leader that does not know the time stamps entries with the ledger's last.

**Test.** `KeptTimeTest`. `K16b` fails without the fix, in both directions, and passes with it: the time moved by under 0.1 s.

**Still open (K16c).** If three clocks are stepped while their machines are off, nothing on those machines can tell how long that was. Only the agents know, and they would have to vote on it, which changes their protocol.

**Cost.** One small file, written when a difference has changed by 20 ms.
