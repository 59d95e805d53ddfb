# Shipping from a process of its own

## The problem

The agent added 19% to p99 on a sharded application. Compilation logs pointed at the sender: it runs ten times a second, so its code and
TLS reach the optimizing compiler minutes after the start, in large units. From age 125 to 215 s, TLS alone took 1.46 s of compiler time,
against 1.3 s for everything with no agent. Smaller units and a rehearsal gave no measurable gain. The sender also shared the application's
direct memory, DNS cache and death.

## The choice

The application writes to a mapped file, and a second JVM does the rest with the quick compiler only. The simulator runs the same sender in
its own JVM, over a `long[]`, so there is one encoder and one uplink. Side by side, in JVMs a minute old, the process lowered p99 by 10.8% (7.6 to 13.9) against a
sender thread on the sharded application, and by 25% on the remote one. [experiments/sender-in-the-application](../../experiments/sender-in-the-application/) has the loser.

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
references, since every look-up missed the processor's cache. It is now a sixteenth of the ring, and fetched a run ahead. With the same batch
format on both sides, writing and encoding together then took the same time as with references for one small node, from 12% less to 14% more for
50 nodes with numeric ids, and 7% more with names. These are two runs each on three cores of a busy machine.

**No `Unsafe`.** JDK 24 and later print a warning at its first use, in the application's log. A `ByteBuffer` costs a bounds check.

**Pipes, not polling.** Plans come up the process's output, where one application thread sleeps. The end of its input tells the process that
the application is gone, whatever killed it. So a plan takes time to arrive, and a paused application may not take it up at all. The
application therefore writes back the number of the plan that it follows, and no batch claims a plan before that.

**A new process is a new node.** Resuming the old node would need its batch numbers, its spool and its definitions to survive a kill in the middle
of a write. Joining afresh was already needed for a new cluster of monitors. The new process finds the old node's token in the shared file, and ends it.

**A killed application is still a gap**, though every published record arrives. An actor that may stash has its step recorded only at its end.

## The burst, which the process first lost

With the quick compiler only, the first version took 8.2% of a core in a tenfold burst, against 2.0% for the thread, and the burst's p50 was 7% worse.
These trials wrote 53,000 records a second with TLS, on a busy machine:

| Trial | Share of a core | Verdict |
|---|---|---|
| As first built, with AES-256-GCM | 8.9% | The processor's AES instructions are used only by the optimizing compiler |
| AES-128-GCM | 8.3% | |
| The optimizing compiler | 3.7 to 4.0% | No: it first took 0.6 to 1 s more, and the steady p99 was +22% against +10% |
| ChaCha20 | 4.8% | Kept |
| That, with a larger cache and lower thresholds for compiling | 3.3% | Kept. With cheaper hooks as well, the burst's p99 fell from +23% to +6% |
| Idle scheduling; a niceness of 10 | | No. Idle scheduling gained 12 points of the costly version's p99, and niceness showed no gain on the cheap one. With 8 busy threads a core, niceness 10 fell seconds behind |

Niceness has a trap as well: `-XX:ThreadPriorityPolicy=1`, run as root, raises the compiler's threads above the application's.

## Bytes

Batches that are read alone repeat each actor's name every 100 ms, which took a message from 27 to 36 bytes, against a limit of 32. Sharing a
name's prefix with the one before would have made every reader rebuild ids that it now compares in place. Deflating the frame gave 17 bytes, and
cost the process about a tenth of a percent of a core. It stops at 32 KB, so that a burst costs neither end anything. The simulator does not deflate,
so figures for monitors leave out the inflating: about 11 MB a second on each of five, by estimate.

## Never get the application killed

Raising the process's `oom_score_adj` is not enough, because Kubernetes has the kernel kill a container's processes together. Watching the
free memory is not enough either, because a heap can grow by more than the margin between two looks. So the process starts only if the
limit holds it beside a full heap and 128 MB, and the other two are second lines. The 128 MB is a guess at a small application's metaspace,
code and stacks. The price is that a 512 MB container with three quarters given to the heap, which the first release recorded, is now a gap.
The process was measured at 66 MB of its own, half of it the spool, plus the 10 MB that it shares.

The raised score [was later removed](containers-and-old-jdks.md): it harmed the application when the whole machine was short of memory.

## What could not be kept

The old ring published an abandoned slot after a `StackOverflowError` with plain array stores. Shared memory needs a call. The handler
uses the two calls that the claim has just made from deeper in the stack. That [was not enough](../bugs/agent/noted-47-stack-overflow-stops-the-ring.md).

Unlinking the file at once would leave nothing to clean up, but a restarted process could then open it only through `/proc`. Instead the
application locks it, and each new process removes its user's files that nobody has locked.

[measuring-p99.md](measuring-p99.md) has the trials of the process against a thread, and of its priority.
