# Half an hour at the reference load

Ended histories and the archive's merging take that long to settle, and `verify` cannot hold such a run. So `bench/soak` throws the ground truth away, and compares the flows that have reports with the planted bugs.
Two kinds of bug break a rule only in some flows, so for those it demands only that there are not too many.

**Neither of the two long attempts on a shared machine lasted three minutes.** All three runs were at c726af0e.

| Load | Cores | Outcome |
|---|---|---|
| The reference load | The monitors had 8. The simulator shared 8 with much other work | Failed, with skips and 29 gaps after a minute and a half. The simulator's threads waited twice as long as they ran, and its heap of 6 GB cost 9 s of pauses |
| Half of it | All shared 8 | Failed in the first minute. The cores were full, and the monitors had not recovered two minutes into the load |
| A fifth, from 80 nodes, for 3 minutes | The monitors had 5, and the simulator 3 | Passed: no gap, no report on a healthy flow, and one for every sure bug |

In both failures `paid-release` asked about 0.3 questions a trigger, against 0.02 from a tape, which the same 8 cores carry at the full rate with no gap.
We take it that a starved simulator has [slow hops](slow-hops.md), whose questions then fill the monitors' cores. So a cold monitor has little slack for a slow application.
The latest changes to the linker are not the cause: with hops of 150 ms, the engine asks the same 32,408 questions with and without them. [Those to the compiler](less-compiling.md) were not tried apart.
