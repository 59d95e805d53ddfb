# A merge settled given-up changes that only looked as if they were in force

**Found by** a tester who tried to break [the new merge](../../decisions/what-a-merge-brings-back.md).

**How it showed.** Three acknowledged changes were never listed: taking `#values` from a webhook, extending a mute, and the second half of removing and adding a webhook. To apply the list then deleted that webhook.

**Cause.** A given-up change is settled if the cluster is already as it would leave it, and that compared too little. A webhook's changes were also filed by its id, which differs each time that it is added.

**Fix.** A webhook's changes go by its set and URL, and the whole URL must agree. A mark must have the same length, and be the later one. Nor is a change settled while an earlier one of the same thing waits and would undo it.

**Tests.** `RandomRecoveryTest`, which now draws webhooks and mutes of any length, and `lab/finds/run merge-drops-settings-that-look-alike`. **Cost.** None.
