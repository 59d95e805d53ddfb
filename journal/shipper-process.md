# Shipping from a process of its own

## The problem

The agent added 19% to p99 on a sharded application. Compilation logs pointed at the sender: it runs ten times a second, so its code and
TLS reach the optimizing compiler minutes after the start, in large units. From age 125 to 215 s, TLS alone took 1.46 s of compiler time,
against 1.3 s for everything with no agent. Smaller units and a rehearsal gave no measurable gain. The sender also shared the application's
direct memory, DNS cache and death.

## The choice

The application writes to a mapped file, and a second JVM does the rest with the quick compiler only. The simulator runs the same sender in
its own JVM, over a `long[]`, so there is one encoder and one uplink. [agent-cost.md](agent-cost.md) has the effect on latency.

**How a record names its actor**, now that it can hold no reference:

| Option | Verdict |
|---|---|
| A handle, with a table in the sender | The prototype's way. It leaks a handle for each actor whose end is not recorded, and a new sender has no table |
| A definition that is valid for so many records | Bounded, but 400 simulated nodes would each keep a large window |
| The id and the first record's seq in every record | Built. The sender keeps only a cache, so it can forget or die at any time |

A slot has three words for the id and the fields. A whole number or six Latin letters take one. The rest goes to a second ring, claimed by
the same compare-and-set. Records of variable length in one ring would have needed the reader to clear each line, or old payload could pass for a header.
Classes and roles are defined in the first record that uses them, so no table can fill up as rules change.

The cache was first 16,384 actors a node. In a loop over 50 nodes of 5,000 actors, encoding then took 175 ns a message against 102 ns with
references, since every look-up missed the processor's cache. With 2,048 entries, fetched a run ahead, it took about 140 ns. A batch is
read alone, so a larger cache saves few bytes. With one node of 500 actors, writing takes 93 ns against 78, and encoding 79 against 68.
These are single runs on three cores of a busy machine.

**No `Unsafe`.** JDK 24 and later print a warning at its first use, in the application's log. A `ByteBuffer` costs a bounds check.

**Pipes, not polling.** Plans come up the process's output, where one application thread sleeps. The end of its input tells the process that
the application is gone, whatever killed it. So a plan takes time to arrive, and a paused application may not take it up at all. The
application therefore writes back the number of the plan that it follows, and no batch claims a plan before that.

**A new process is a new node.** Resuming the old node would need its batch numbers, its spool and its definitions to survive a kill in the middle
of a write. Joining afresh was already needed for a new cluster of monitors. The new process finds the old node's token in the shared file, and ends it.

**A killed application is still a gap**, though every published record arrives. An actor that may stash has its step recorded only at its end.

## Never get the application killed

Raising the process's `oom_score_adj` is not enough, because Kubernetes has the kernel kill a container's processes together. Watching the
free memory is not enough either, because a heap can grow by more than the margin between two looks. So the process starts only if the
limit holds it beside a full heap and 128 MB, and the other two are second lines. The 128 MB is a guess at a small application's metaspace,
code and stacks. The price is that a 512 MB container with three quarters given to the heap, which the first release recorded, is now a gap.
The process was measured at 66 MB of its own, half of it the spool, plus the 10 MB that it shares.

## What could not be kept

The old ring published an abandoned slot after a `StackOverflowError` with plain array stores. Shared memory needs a call. The handler
uses the two calls that the claim has just made from deeper in the stack. If that ever failed, the watermark would stop and the monitors would flag it.

Unlinking the file at once would leave nothing to clean up, but a restarted process could then open it only through `/proc`. Instead the
application locks it, and each new process removes its user's files that nobody has locked.
