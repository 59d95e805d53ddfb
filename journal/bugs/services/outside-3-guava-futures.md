# A listener on Guava's future belonged to no actor (outside-3)

**Found by** the cases from public bug reports. 18 of 18 callbacks on a gRPC stub's future broke `must cause`, and 6 of 6 waits on a derived future were falsely reported.

**Cause.** Only `get` on the stub's own future was hooked.

**Fix.** `GuavaFutures` follows every `AbstractFuture`, and the hooks for gRPC's own are gone. The listener's executor is wrapped, and not the listener, since pools show their tasks to their users.
`allAsList` and its kin join their parts where they count them. A future that is complete with no note has an unknown past, and so has one that waited for a class which has no notes.

**Cost.** Two fields in each such future, and one object for each listener. Neither was measured.

**Tests.** `OrderIT`: the scenes `guava-`.
