# K16: a restart of all five after three wall clocks were stepped (fixed, but for K16d)

**Found by** the audit on separate machines, where triggers then lay under gaps for minutes.

**How it showed.** The first script counted only reports, long after the restart, and passed. `K16b` looks at the cluster's time and at the gaps. With three clocks an hour ahead, that time leapt an hour, and gaps covered the hour.
Release 0.2.0 does the same. With the clocks an hour back, the time fell back by the outage, and the running agent's records counted as lost for as long.

**Cause.** When no monitor knew the time, it was taken from the median of their wall clocks. Running agents go on counting on their monotonic clocks.
Also, a leader that had just restarted could stamp its first entry with its own wall clock, since its view is hidden until that entry is applied. That was found by reading.

**Fix.** While nodes run, each monitor keeps in the file `time` how the cluster's time differs from its two clocks. After a restart it goes by the monotonic one if the machine has not rebooted, and otherwise by the wall clock with the last known difference.
The median is taken of those readings. With no node running the file is removed, so that a restart still brings a cluster back to its wall clocks. A leader that does not know the time stamps entries with the ledger's last.

**Test.** `KeptTimeTest`. `K16b` fails without the fix, in both directions, and passes with it: the time moved by under 0.1 s.

**Cost.** One small file, written when a difference has changed by 20 ms.

## Clocks that are stepped while their machines are off (K16c)

**How it showed.** With the machines rebooted too, the time again leapt by the hour. Nothing on such a machine can tell how long it was off. Only the agents know.

**Fix.** An agent that resumes says its own count in its hello, in the field that only a new node used, so the protocol is unchanged. The leader hears that though it turns the agent away (`StartingTime`).
If the agent that is furthest ahead disagrees with the median, the leader takes a monitor's clock that agrees with it. With no such clock it takes the later of the two, since an agent's count can stand still but never runs ahead.
If the clocks disagree, or lie before the ledger's time, it waits up to 3 s for an agent.

**Still open (K16d).** The leader does not follow an agent that is behind every monitor. All five clocks stepped ahead look just like application machines that were frozen, as by a suspend.
Following a frozen agent would shorten the outage, and so take away the gap for a JVM that ran in it unheard. So if all five are stepped ahead, or no agent of 0.5.0 ran on, the time still jumps, under a gap.

**Tests.** `StartingTimeTest`. `lab/finds/run K16c` fails on 0.4.0 and passes now, also with `STEP=-1h`: the time moved by 0.1 s at most.

**Cost.** Up to 3 s more of outage, if the clocks disagree and no agent answers.
