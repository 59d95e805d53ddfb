# Deadlines that pass before a service has ever run have only a gap (open)

**Found by** the run of every find.

**How it shows.** The docks first start 150 s after 20 payments, whose deadline is 30 s. All 20 are suspects, under a gap which says that no JVM has had a class or an entity type named `Dock`.

**Cause.** That gap is the [contract's](../../../docs/language.md#a-name-that-no-jvm-has). `Dock` is an entity type, which exists only once the docks have run.

**The gap cannot be avoided.** At the deadline this run looks the same as one whose rule has misspelt the kind, and whose docks have released everything. A report would be false there.

**What could be mended** is that the suspects stay so after the name has come. Late checking would have to keep a snapshot from before each such deadline, for as long as any name is unknown. That was not built.

**Test.** `lab/finds/run services-replay`, which is marked `open`.
