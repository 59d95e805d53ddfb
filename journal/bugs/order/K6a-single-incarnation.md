# The assumption of a single incarnation is withdrawn

K6a was known from the project's own records, and the examination of the leads showed it on real processes: in a split brain, a twin is paid on a machine that then dies, and all 20 releases
are reported. Each report named its assumption, but a report must be true.

**Cause.** A missing event that one entity owed was reported in spite of a loss, if that entity or its shard was known to have lived on another node. That proves nothing about a twin.

**Fix.** Such a trigger is now a suspect, with its chain. The proofs are deleted, and with them the notices of shards, their hooks, and the advice of `rules check` to name an entity. Stored reports that name the
assumption still open, and so do archived batches that name shards.

**Tests.** Three cases of `AbsenceTest` now ask for a suspect with a whole chain, as does `Owed` in the property test. The verifier no longer excuses any report for this assumption. The two mutants now put it back.

**Cost.** In K6a's script, 20 false reports became none. To count the true reports that it costs, we ran `lab/check node-killed --rate 20000 --bug-rate 0.01` once on 0.2.0, where one node of 40 dies.
2 of its 373 reports named the assumption, so it costs about half a percent of that minute's reports. The monitors were overloaded for part of that run. A run with no loss never used it.
[leads-1](leads-1-removal-is-no-end.md) has what `node-killed` gives with this and the new meaning of a removal together.
