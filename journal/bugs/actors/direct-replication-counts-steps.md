# direct-replication-counts-steps: a replica took a step for each published event

**Found by** a tester.

**How it showed.** With `withEventPublishing`, three events of another replica counted as steps, and 10 of 10 flows broke `within 2 steps`.

**Cause.** `PublishedEventImpl` is a step for the sake of subscribers, and the kind of a message did not depend on who takes it.

**Fix.** For an event-sourced behavior, which takes it itself, it is no step, as an event from the query is none.

**Tests.** `FailureOrderIT`, and `lab/finds/run direct-replication-counts-steps`.

**Cost.** None that a message pays.
