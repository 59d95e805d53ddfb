# readers-see-the-secret: readers could see the secret that guards keys and ids

**Found by** a reading of [public-5d](../rules/public-5d-entities-with-one-hash.md).

**How it showed.** The feed's `lineage`, and the page's addresses of other monitors, were the cluster's id. That id is the secret, so a reader who also chooses keys could make two share a row, and hide a violation.

**Cause.** One random number had two jobs.

**Fix.** Readers get a digest of the id, which is now drawn by `SecureRandom`. Nothing else changes: not the agents' protocol, the ids' scheme or the checkpoints.

**A cluster that was founded by 0.8.0 or earlier** at first went on showing its id, since its readers hold that as their lineage, and a digest would have made each start the feed again.
It now shows the digest too. Only a reader who names the id itself gets it back, and so keeps its place. A guess is one request for one of 2^63.

**Whoever noted the id under 0.8.0 still has it.** That needs a new secret.

| Way | Why it was not taken |
|---|---|
| Draw a new secret in the ledger | Rows in checkpoints are kept under the old one, and hold no key's text. Each would have to be doubted, so every open window of every cluster would become a gap |
| Start each clause afresh under the new secret, as an edit does | The same: an edit puts open matches under a gap |
| Keep the old secret only for the clauses that are installed | It costs no gap. But those are the clauses that matter, and they are kept for years |
| Run each old clause beside a guarded twin for one window | It does not end for a clause with a `history` |
| Make a collision harmless, by a second tag in each cell | A cell has no spare bit, so old clusters would pay a word for each cell, for ever |

None of them guards entities' ids. Agents mix the cluster's id into those, and 0.8.0's agents can be told no other. These were weighed from the code, and none was built.

**Tests.** `EveryRouteTest.noReadShowsTheSecretOfKeysAndIds`, and `ClusterIdsTest`. One case of `RulebookTest` is expected to fail.
