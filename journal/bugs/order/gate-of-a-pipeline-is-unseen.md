# A pipeline's gate or cache gave false reports (gate-of-a-pipeline-is-unseen)

**Found by** a tester, among about 110 operators. `skipUntilOther`, `skipUntil` and Mutiny's `cache` were reported in 30 of 30 correct flows. 0.8.0 has it too.

**Cause.** A volatile field counted as shared only inside its own class, and the skips set their gate from another. The cache is a `CopyOnWriteArrayList`, which was not among the shared classes.

**Fix.** A write to another class's boolean counts, and so do `add` and `get` on such a list. These flows are now gaps, like those of the libraries' other joins.

**Tests.** `joins-gate-*` and `joins-mutiny-cache`, and the find.
