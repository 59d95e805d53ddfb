# atomic-write-is-read-in-parts: a read of one event did not follow the others of its transaction

**Found by** a tester.

**How it showed.** `Effect.persist(Approved, Captured)`, a query for `Approved`, and a release. 20 of 20 were reported for lack of `Captured`.

**Cause.** Each event was a write of its own, and a `persists` led only to the reads of its own and later events.

**Fix.** The contract now says that a read follows the whole atomic write. Each awaited write names the state of that write's last event, in a field that was always 0, so no format changes and older agents are read as before. A count of the earlier events would have served a search forward from the `persists`, but not a busy key's walk back from the read, which has to find the later ones. A classic actor hears of such a write event by event, so a read of the first also counts while only the last is open.

**Tests.** `StoredWritesTest`, and `lab/finds/run atomic-write-is-read-in-parts`.

**Cost.** Eight bytes for each event of an atomic write that a rule names.
