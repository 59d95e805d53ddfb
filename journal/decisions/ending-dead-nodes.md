# Only one who has accounted for a node's records may end it

The monitors take nothing from a node that has ended. Four finds lost records because a finder ended a node, or deleted its ring, on seeing only part of what it had left ([admin-9](../bugs/agent/admin-9-ended-without-its-ring.md), [admin-4](../bugs/agent/admin-4-room-before-shipping.md)).

## Decision

A ring and a spool each begin with a `Label`: the node, its boot, and the other file's name, folder, and that folder's device and inode. `DeadNode.mayEnd` ends a node at once only on one of these proofs.

| The finder has | Proof |
|---|---|
| Both files | It can read the slots, with the release and the hash key |
| One | It sees the other's very folder, and the file is not there |
| The spool | The boot has changed, the ring has gone on to another node, or the last batch is a clean exit |
| The ring | Its saved batches reach back to the first that the monitors lack |

Otherwise it ships what is safe, lets go of the locks, and ends the node a minute later, as of when it first found it. A ring's batches are not safe without the spool, since the monitors would never ask for earlier ones.
The minute counts from a monitor's answer, because nobody can ship in an outage.

## Options

| Option | Verdict |
|---|---|
| Leave a spool alone if a ring lies in the same folder | It misses a separate `/dev/shm` |
| Tell folders apart by their paths | Each container has its own `/dev/shm` under one path |
| Never end without proof | Docker gives a restarted container a new `/dev/shm`, so each kill would leave a gap open for good |
| Wait 5 minutes, as the witness does for a pending restart | Each such restart would keep a gap open that long. A minute covers a kubelet's back-offs of 10, 20 and 40 s. It is a judgement, and was not measured |
| Ask the ring's size of free room in advance | Two JVMs that start together both see it. A failed write is exact |

Another boot id may also be another machine's, on a network folder. A finder that has seen the spool's sender alive knows that, and waits. One that started after the death cannot tell.

The witness holds no files, so it cannot use this method. It only waits.
