# A story shows no loss once its gap is deleted (admin-6)

**Found by** the test of the operator's tools.

**How it showed.** After `retention --gaps`, a story lacked an event of a node that had been off, with no `LOSS` and no note.

**Cause.** For archived time only the stored gaps tell of declared losses, and no gap was taken for no loss.

**Fix.** The ledger notes the end of the latest deleted gap of missing records, and a story has a `LOSS` up to then. `deletedThrough` was there already, but one deleted report would have put a loss into every healthy story before it.

**Cost.** One number in the ledger's head. A ledger of 0.6.0 does not know what it deleted, so all its deletions count.

**Test.** `StoryTest.timeWhoseGapsAreDeletedMayLackRecords`; `lab/finds/run admin-6`.
