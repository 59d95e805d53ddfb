# A rule that is edited during a backlog keeps a gap (G6; open)

**Found by** reading the journal.

**How it shows.** The triggers that the old clause had yet to check get a gap, though all their records are there.

**Cause.** An engine takes a new version of the rules when the ledger has it, and not when its partition reaches the time of the edit.

**Fix.** None was tried. Linking and judging would have to keep both versions until every partition has passed the edit.

**Test.** `LateNodesTest.norDoesARuleThatIsEditedDuringOne` is expected to fail. It passes if the monitors keep up.
