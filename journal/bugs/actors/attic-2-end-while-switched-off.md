# attic-2: an end with no record passes for no end

**Found by** the test of the operator's tools.

**How it showed.** Six actors stopped while their node was switched off. Later they were found gone, and all six finders were reported as concurrent with the actors' earlier sends, outside any gap.

**Cause.** `Deaths.noteStopped` kept an end only if its stamp named a record. The finder then wrote nothing, and its past looked whole.

**Fix.** Every end that has a past is kept, with the time. Its finder writes a `FOUND_FREE`, so a search that begins before that time must allow for the loss. An end from before the node had met a monitor takes the finder's time.

By reading, passivation and recovery need no change: the next incarnation's start has the same effect on a search.

**Test.** `lab/finds/run attic-2`. The six verdicts are unchecked, since the stops were never recorded.
