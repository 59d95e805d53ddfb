# A merge installed the edit of a revoked certificate

**Found by** a tester of stored data, on 0.8.0.

**How it showed.** The recovered cluster revoked Ada's certificate. Three given-up monitors were only cut off, and took her edit. When the network healed it was installed, in the name of `(the monitors)`.

**Cause.** The merge never asked who had made an edit.

**Fix.** The ledger refuses to bring edits back if anyone who edited those sets on the given-up side is revoked on either side, or ever was. They [wait for a person](../../decisions/what-a-merge-brings-back.md). One that does come back bears its author's name.

**Tests.** `RandomRecoveryTest`, and `lab/finds/run merge-installs-a-revoked-edit`. **Cost.** An edit that someone made honestly before their revocation waits too.
