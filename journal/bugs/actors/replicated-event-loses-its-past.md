# replicated-event-loses-its-past, replicated-event-loses-its-cause: two faults of replicated event sourcing

**Found by** everyday situations from public bug reports.

**How it showed.** An event that reached a replica during its write was handled as part of that write's command: 25 to 30 false reports in 60 verdicts, some with a false link.
And no cause passed from one replica to another by the journal: 12 of 96 verdicts were unchecked, 9 of them violations.

**Causes.** A replicated event is no step, and a stash gave all such messages no past, since they were taken for a journal's replies. And the replication stream has a stage of its own, `FastForwardingFilter`, which hid causes as any unknown stage does.

**Fix.** A stash keeps the stamp of whatever message is in hand, and the actor is entered for that message when it leaves the stash. So the same holds during a recovery or a snapshot, and for persistence's other requests. The stage is listed as one that passes its elements on.

**Tests.** Both finds. `WritesIT.aRequestThatIsNoStepKeepsItsCauseThroughAWrite` uses a request for the state, which takes the same way and needs no query. The stage has only its find.
