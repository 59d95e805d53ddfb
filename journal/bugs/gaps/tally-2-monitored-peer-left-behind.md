# tally-2: a gap stayed open for good for a peer that has the agent

**Found by** the examination of the cluster's fixes, first in a run of random faults.

**How it showed.** A JVM's agent process was killed, and the JVM exited just as the new process had reached a monitor. A gap on all rules, "a peer with no agent may run on unseen",
named a live, monitored member, and stayed until `nodes gone`.

**Cause.** While a node registers anew it has no cluster tag, so it could read no peer's stamp and declared every peer unmonitored, until that peer's next frame.
If it exited first, it was [the last node that knew such a peer](core-4c-peer-outlives-its-witness.md).

**Fix.** A peer keeps the tag under which it was known. A node with no tag leaves a peer as it is while its frames still have that tag and that node. Its stamps are unknown meanwhile, as before.

**What was considered.** Ignoring all frames in that time is simpler. But a peer with no agent that sends only its handshake then would never be declared.

**Cost.** None while a node is registered. [admitted-27](admitted-27-peer-heard-before-registering.md) has the like for a first registration.

**Test.** `lab/finds/run tally-2`, which failed before. It depends on timing, so CI does not repeat it.
