# recovery-does-not-follow-persists: what another actor recovered did not follow its `persists`

**Found by** following a tester's lead: after a recovery in another JVM, `preceded by persists` was a gap in 24 of 24 flows, with the writer alive.

**How it showed.** Under the writer's own name that is a needless gap. Under any other name it was a false report.

**Cause.** A recovery follows the write, and `persists` is recorded after that, at the confirmation. Only a writer that stops leads on from there, by its last state.

**Fix.** Where a search from a `persists` finds no sure path, it goes on from the recoveries of that event's write. A busy key's walk back from a recovery looks the confirmation up, as it does from a query's read. Under `through` such a path leaves the trigger unchecked.

**Tests.** `StoredWritesTest`.

**Cost.** Two more questions for a search from a `persists` that does not say yes.

If the writer hears of its write only after the recovery, it took [a further fix](recovery-overtakes-its-confirmation.md).
