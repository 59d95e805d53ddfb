# K13: a gap comes late when a skip meets a silent node (open)

**Found by** the property test, seeds 2001800835, 973116958 and 1201598498. All three still fail, by 55 ms to 2.4 s.

**Cause.** A pass that puts time aside flags its open matches only with its next slice. If that slice waits for a lost batch of a node which then falls silent, the gap
comes after the 10 s. On a cluster the leader's gap covers this, and the test has a stand-in for that only on a slow network.

**What was tried, by reading.** An [earlier entry](needless-gaps.md) expected a sweep at the skip to mend it. It would not. `Judge.exposure` looks only up to the frontier, which a
skip does not move, and a clause that wants an event is judged only at its deadline. The fix has to abandon the triggers whose deadline lies in the skipped time, without
a further pass over all keys at each skip, since that is when the monitor is overloaded.

**Test.** `lab/finds/run K13`, expected to fail.
