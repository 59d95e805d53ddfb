# The agent in a container, and on a JDK that it cannot record

Covers container-2, container-3 and old-jdk.

## The exit

The JVM waited 450 ms for its last records, and left the rest to the agent's process. Linux ends that process with the first one of its PID namespace, and giving up a monitor takes 1.2 s.
With one of three monitors paused for 2 s at a clean exit, the node's gap stayed open for good.

| Option | Verdict |
|---|---|
| Wait longer only in a PID namespace | A small virtual machine, a CI job and some service managers end the process too, and no test finds them all |
| Send the last batches to several monitors at once | It saves 1.2 s in a rare case, for a second way of sending |
| **Always wait until the monitors have the records, for up to 4 s** | Chosen. That passes over two mute monitors, and fits in Docker's 10 s |

Only the last was built. A healthy exit waits no longer than its goodbye takes. The price is 4 s for a node that exits while all monitors are down. A JVM that never joined does not wait for monitors that refuse
every connection, since [their outage is a gap](outage-gaps.md). The wait also ignores an interrupt that the exiting thread already has, which would have ended it at once.

A container that exits in a longer outage still leaves its node silent, with an open gap.

## Being killed

The agent's process set its `oom_score_adj` to 1000, to die in the application's place. But Kubernetes has the kernel kill the victim's whole container, and systemd stops its service.
So on a machine that ran out of memory, the monitored application went first. The process now keeps the score that it inherits. No machine was run out of memory: the test reads the score.

The Kubernetes patch had a fault of the same kind. Its init container had no resources, which makes a Guaranteed pod Burstable. It now has equal requests and limits. That was not run under a kubelet.

## Old JDKs

A JVM aborts if it cannot load an agent's entry class, and `JAVA_TOOL_OPTIONS` reaches every JVM of a container. That one class is now built for Java 8, and looks at the version before it touches the boot class path.
The manifest needed no change: the jar has nothing outside `io/causeline`, and `agent-flag` prints only `-javaagent`.

## Tests

`ShipperTest`, `HarmlessIT`, and `lab/finds/run container-2 container-3 old-jdk`.
