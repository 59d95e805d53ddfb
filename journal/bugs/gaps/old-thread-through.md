# old-thread: `through` doubts the callbacks of a thread that has run for long

**Found by** `lab/check pekko-reference --rate 1500 --bug-rate 0.1 --seconds 30`, where one true violation in a healthy run was only a suspect. **Open.**

**Cause.** `through` passes the callbacks of an event's own request, so the search asks whether a thread has read a request. `Lineage` follows a slow thread for only 32 records, and the answer is then unknown.
It needs a node that has read any crossing. The doubt came with the fix that lets `through` pass requests, without which correct handlers were reported. That was worse, so the fix stays.

**Not tried.** The agent could say in a strand's records whether it has read a crossing. That changes the batches, and only narrows a gap.

**Test.** `lab/finds/run old-thread`, expected to fail. It was written from the reading of that run's suspect.
