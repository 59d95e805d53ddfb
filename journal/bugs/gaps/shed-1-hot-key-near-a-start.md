# shed-1: suspects on a hot key, for one window after a JVM's start

**Found by** `lab/check pekko-hot-keys`, which was written to show that no rule gives way on idle cores.

**How it shows.** On 8 cores of its own nothing gave way, and no answer took over 0.7 s. But 90 of 224 violations were suspects, under gaps of the cause `order-unknown`, which covered 18% of the triggers.
Nothing was false or missed. The gaps end 30 s after the last JVM's start, and the rules' window is 30 s. An earlier run on crowded cores failed too, with late reports.

**Cause.** Not traced. In the two suspects that we read, the chain is complete, and goes back to the JVM's `main` thread.
So `Related`, which walks the causes for a busy key, probably takes some record of the start for lost or opaque where `ChainBuilder` does not.

**It no longer shows.** On six cores, all 224 violations were reported in time and there was no gap, in one run. We did not find out which change did that.

**Test.** `lab/finds/run shed-1`.
