# Work that stops two monitors is given up

**The problem.** [Budgets](bounded-work.md) cover the inputs that we know of. One that misses them kills its monitor, and is handed to the next.
It must be given up before the third. But two monitors that are merely killed must cost no gap, and from outside the two deaths look alike:
a JVM that runs out of heap exits at once.

**The choice.** Evidence that comes before the death. Each thread notes its slice, key or story with a few plain stores. A thread of its own looks every 10 ms,
and warns all monitors of work that has taken 40% of the free heap, or a second of processor time. [Lower thresholds failed](../bugs/overload/blame-1-harmless-work-given-up.md). It takes that back when the work ends.
Work under two warnings is not begun again. An exception is a warning that stays.

No agreement is needed: giving up is always safe, since whoever gives up states the gap. So each monitor stores and repeats all warnings, and the ledger is not involved.
That also works during the election which a death causes.

A slice that is given up takes the path of unreadable batches, and a key that of a row with no room.

**What lost.**

| Option | Why not |
|---|---|
| Name whatever is at hand in each heartbeat | Our first plan. A successor replays the dead one's work first, so a second kill is likely to meet the same work. And 100 ms can be enough to fill a heap |
| After a death, announce each piece of work before it begins | The same false gaps, and a round trip for each key |
| A mapped file with the work at hand, which is read after a restart | It comes after the third death, and cannot tell a kill from a full heap either |
| Last words, from a caught `OutOfMemoryError` | Any thread may get that error first, and Raft's could go on half working |
| `-XX:OnOutOfMemoryError` | It would have to start a JVM that speaks TLS within the 1.2 s of a takeover |
| Let all monitors read for a story at once, and pause those that run away | Built first. It helps only where the runaway loop looks at its throttle, which a missed budget does not. The voters now read two at a time |
| Stop checking whenever two have died with any warning | It would cover an input that spreads over several keys. But two kills in a heavy burst would then cost a gap |

**What went wrong.** The first version linked a given-up slice under the guard as well, and `DeadlyInputTest` struck it a third time. `Linker.giveUp` is now apart.

**What is left.**

- One allocation that is larger than the free heap gives no warning (`runaway-leap`, open). Only the options above that mistake a kill for it would catch it.
- Several deadly slices or keys go to several monitors at once, and each counts by itself. Restoring a checkpoint and compiling rules are not watched.
- Two monitors that are both killed during the same work, while that is under their warnings, cost its gap. The budgets allow such work only near their limits.
