# noted-36: an exit waits for up to 4 s while no monitor answers

**Found by** a review of the limits that the manual states. `lab/finds/run noted-36` pauses the monitor, and the exit takes over 4 s.

**Why no fix is possible in a container.** Take two runs in which no monitor has answered two seconds into the exit.

- In the first, the monitors stay paused. Any further wait is a useless delay.
- In the second, two monitors are cut off, and the third that the agent tries would take the last records. The container ends with the JVM, and nobody inherits its files. To leave now loses those records for good, under faults that Causeline promises to survive.

With one monitor that is paused for three seconds or for good, the agent sees exactly the same in both. Losing records is the worse of the two, so it waits.

| Considered at first, and not built | Why not |
|---|---|
| Leave at once outside a container, since the agent's process goes on trying | systemd's `KillMode=mixed`, a CI job's end and a machine's shutdown kill it too, and nothing shows that beforehand |
| Leave once the records are in the `spool` folder | The chart's is an `emptyDir`, which goes with the pod |
| Leave once each monitor has been tried | It passes the script, but only by losing the records of every exit during a pause of 1.2 to 4 s |

**The operator can tell the two runs apart,** since they know whether anything outlives the JVM. `exit-wait` sets the wait, and its default stays 4 s: a lost record is worse than a slow exit.
That is a trade and no cure, so the default was looked at again.

## Outside a container

The second run above needs the agent's process to end with the JVM. The kernel does that only to a PID namespace, and `/proc/self/ns/pid` shows whether the JVM is in the host's.
There the JVM now leaves once its last batch is made and spooled, and either every monitor has failed or none is connected after 1.6 s. That is one silence of 1.2 s and a welcome, so with one bad monitor the records still arrive before the exit.

The first row of the table was too strict. A supervisor that kills the process leaves the ring and the spool, as any kill does, and the next agent ships them. So the ring's file now stays when the JVM leaves.
What can still be lost, under a gap, is the last moment of a machine that ends with its JVM, such as a micro-VM, while no monitor answers for between 1.6 and 4 s. An `exit-wait` that is given is waited in full.

**Tests.** The find has no option any more, and keeps its limit of two seconds. `ShipperTest.anExitLeavesItsRecordsToAProcessThatOutlivesIt` also demands every record.
