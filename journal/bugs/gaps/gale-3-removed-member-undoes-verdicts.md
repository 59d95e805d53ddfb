# A removed member that returns with a loss undoes verdicts (gale-3)

**Found by** the test of random faults with wrong clocks, where a trigger that had read as healthy got a gap and a suspect 40 s later.

**How it showed.** A member's machine was frozen with its clocks, and its cluster removed it. Twenty orders on another node then held, with no gap. When the member thawed, all twenty got gaps and the count of held fell to 0, in 2 of 2 runs.
Nothing changed if its clocks had run on, or if it was ended by `nodes gone`.

**Cause.** `CutOffNodes` follows only nodes whose pieces are missing. The late pass has the returned batches, which count as a declared loss, so it no longer takes the member for cut off. This was read from the code.

**State.** Open. No fix has been tried. `lab/finds/run gale-3` shows it.
