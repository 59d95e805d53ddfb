# The wait for a dead JVM that had no ties ends at 5 s

## The problem

[Checking waits 8.4 s for any node](waiting-for-late-nodes.md). So the death of a batch job put every rule under the overdue gap, and made reports take up to 10.2 s (A8, K17-unrelated-killed).

## Options

| Option | Against it |
|---|---|
| Each rule waits only for the nodes that could matter to it | The right end, and not built. A slice is sealed once for all rules, and a partition has one cursor. With no `applies to`, the dead JVM could also have triggers of any rule, so the wait would have to be by trigger |
| Stop waiting for any node whose connection has closed | A killed container's successor often ships its spool within the wait. Its whole cluster would get suspects and late checking in place of reports |
| Stop waiting for any node with no ties | One that is frozen for 7 s would get a gap that it does not have today |
| **Stop at 5 s if both hold, and another node is connected** | It is still a wait, and a lost machine closes no connection |
| The same at 3 s, as for a removed member | An agent's process that is started again on a busy machine could take longer, and would then cost a gap. This was not measured |

Neither sign proves anything, and no verdict rests on them. The node is only silent sooner, so its records are checked late if they come.
The intake reads the ties from the notices that each node repeats every 5 s, and heartbeats carry them in the node's mark. A node that has said nothing is waited for.

## Measured

One run each of `unrelated-death-delays-all`, side by side on three cores. The earlier build had one monitor, and the later three.

| | Slowest report | Overdue gaps |
|---|---|---|
| Before | 8.2 s | 1 |
| After | 5.0 s | 0 |

The first two runs showed nothing: the other JVM's agent found the dead one's file in `/dev/shm`, and ended its node at once.

## What it costs

If such a JVM's records come between 5 and 8.4 s after all, it has a gap that is checked late, where it had none. So have the rules that every loss touches, and verdicts across its calls and topics.
The monitors' protocol is now 15.

## What is left

A lost machine still delays every rule by 8 s, and so does a dead node that had peers, even in another service (unrelated-machine-lost). The audit's `unrelated-killed` was not run again.
At 5 s a lost machine looks like a JVM that is frozen for 7 s, which must cost no gap. So only waiting by rule can end this. Sparing a node that every file's `applies to` leaves out was weighed and not built: a call or a topic can still carry an order through it.
