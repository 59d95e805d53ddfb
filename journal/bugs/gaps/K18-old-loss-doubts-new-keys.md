# K18, in part: an old loss left new keys unchecked for as long as its actors lived

**Found by** the audit's scenario `restored`, once it was strict again. `long-pause` had shown the same with no known cause.

**How it showed.** After a restore every JVM joins anew. For the remaining minute of the load, about 1,000 shipments that began afterwards were unchecked under `paid-release`, and 28 races were suspects.

**Wrong guesses.** All those keys ended in 00 or 02, so two nodes seemed to be at fault, and then a reused node id. The last two digits are the flow's script. Counting where each doubt was raised found the cause in one run.

**Cause.** An actor that lives through a loss names no previous record in its first record afterwards. For an idle truck that may be hours later. The engine dated the unknown link at that record:
`Linker` made it an unknown cause of that moment, which spoils every search across it, and `Steps` took it for a step that may lie in the window.

**Fix.** The record that was not written lies in a loss of its node, which is declared no later than the next record. `Graph.previousSince` says that there is none since a time if that node has lost nothing since.
`Search`, `Related` and `Steps` ask it. An unknown cause still counts where it is seen, since a message may have been sent at any time.

**A false report that the fix brought (again-1, found by the examination of the engine's fixes).** When the agent's process is killed in an idle JVM, the JVM joins as a new node that has lost nothing.
Its actors' earlier records are under the old node's id. They were taken for none, and two receives of one actor were reported as concurrent, 20 of 20. The node must also have joined before that time.
`lab/finds/run again-1` shows it, and CI repeats it.

**Tests.** `AfterLossTest`: three cases failed before, and two show that a loss within the window still leaves a doubt. 5,000 new property cases with lost records or steps had no wrong verdict.

**Cost.** None.
