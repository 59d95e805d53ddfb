# runaway: an input that stopped its monitor was handed to the next

**Found by** the stress test, as the common part of press-1, press-4 and press-5.

**How it showed.** Each of those stopped three monitors in turn, and three again after a restart. Their budgets were mended, but the next missed budget would have done the same.
By the code, a key that throws also restarted its engine for ever, and after three times cost all that monitor's checkpoints.

**Cause.** Nothing counted the attempts at a slice, a key or a story.

**Fix.** Monitors warn each other of work that runs away, and give up what is under two warnings. [The design](../../decisions/runaway-work.md) has the options, and what is left.

**Cost.** The monitors' protocol is now 8. One more thread wakes 100 times a second. The voters read for a story two at a time, so a story can take three times as long.
Neither that nor throughput was measured.

**Tests.** `DeadlyInputTest`, and `lab/finds/run runaway`. No real input is known that does this, so the script plants the fault with an agent in the monitors' JVMs.
