# A replaced member that restarts is removed with the only copies (blame-2)

**Found by** the test of replacements.

**How it showed.** The voters' disks were short, so a sixth monitor had the only archive. It was replaced, and stayed. It was then killed or paused for 20 s. When it came back it had been removed, and its archive was never copied: none of 28 violations was reported, under a gap. A restart with no wait did no harm.

**Cause.** Read from the code. `RaftLedger.removeReplaced` asks for the removal again and again, and `Removals.vet` grants it the first time that the member does not answer.

**Fix.** The leader removes a replaced member only in its turn. One that is dead when it is replaced is removed by that command. One that dies later stays until it returns, or the operator removes it.

**Tests.** `SuccessionTest`, and `lab/finds/run blame-2`. An earlier control, which filled all five disks at once, had only 14 reports. The sixth monitor probably had no time to fetch the other slices. With the disks filled in turn, the control has all 28.
