# The waits for a slow handler and for a dead node add up (seed-160178000385, open)

**Found by** the property test, in about a dozen seeds.

**How it shows.** At seed 160178000385 an actor starts at 0.03 s, and its set-up takes seconds. An unrelated node dies at 4.87 s. The overdue gap comes at 8.3 s, and the report at 11.2 s. So the promise is kept, but by a gap that the dead node has nothing to do with.

**Cause.** A verdict waits for an outcome for up to 6.7 s of checked time. An outcome reaches a key only in a sealed slice, and no slice is sealed while a node is waited for, which takes up to 8.4 s.

| Option | Result |
|---|---|
| Stop waiting for a node that is 2 s late, once `checkedThrough` is 7.5 s old | Tried in the test's stand-in for the ledger. All six seeds that we ran passed. But of 200 cases with slow steps and late nodes that live, 51 had a needless gap, against none before |
| Give up the wait for the outcome by real time | Not tried. It only puts one gap in place of another, and the report is no sooner |
| Send outcomes and writes' positions ahead of their slice | Not built. It is the one way that costs no verdict. It needs a new message, a turn in which a partition takes no slice, and replays that decide the same |

**Test.** `lab/finds/run seed-160178000385`, which is marked `open`.
