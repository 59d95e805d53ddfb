# Taking over during the election

## The problem

With the leader and another monitor killed, on throttled cores, the survivors stood idle for 3 s until the ledger had named new workers. They had restored the partitions 3 s after that, and only then began a replay of 4 s of slices.

## The options

| Option | |
|---|---|
| Every monitor always judges the partitions of the workers that it does not hear | Starved monitors fail to hear each other too. Each would then take on more, which is why the leader gives busy workers 5 s |
| Act on a connection that is reset | It saves the 1.2 s of silence too, but only for a process that dies, and not for a machine |
| Hot standbys | They judge everything twice. Not built |
| **Do so only while there is no leader, and this monitor is not starved** | The monitors then have nothing else to do, since no new slice can be sealed |

A stand-in restores the checkpoint and replays up to the ledger's last time. It keeps the partition until its owner is heard again or is taken out. Two owners of a partition were always harmless, since they give a violation the same id.
A partition with no recent checkpoint waits for the ledger as before, so no state is given up on an old view.

If only followers die, nothing changes: the leader takes them out as soon as the others notice.
