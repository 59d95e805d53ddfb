# Testing the agent's kinds of bug

**The problem.** Most wrong pasts came from one more way to give a task or to wait, and most harm from a hook whose cost grew with the program. Each had been tested only by its own example.

| Test | What it does | What it found |
|---|---|---|
| `RandomOrderIT` with `PublicWays` | Takes the JDK's ways from reflection, with tasks that fail too | [`getException`](../bugs/futures/get-exception.md) |
| `HeapIT` | Runs each chain and each gathering of futures with 500 and 5,000 parts. The larger may allocate 20 times as much | On 0.6.0, a failed `thenCombine` took 7 MB and 703 MB |

The ways have a random generator of their own, since their number depends on the JDK.
On JDK 21 the programs first hung. We took that for `lazySubmit`, which wakes no worker, and gave it a pool whose worker is awake.

No test yet leaves out one completion hook at a time. A hook that cannot be placed makes its node a gap, but a complete future with no note still counts as having no past.

## The oracle for callbacks that run inside other code

After jvm-5, the programs allowed both answers for another's callback, and for anything that ran during a read. Neither could fail.
A program now works out whether a strand is a thread, and sees on its stack whether it is helping a pool. It then demands the order or forbids it.
Both stay allowed in two races: where the program cannot tell whether a task's giver had a past, and where a thread's `completeWith` meets the end of its future.
The first version took every `completeWith` for a callback, and failed in seed 210. Scala sets none up for a complete future.
