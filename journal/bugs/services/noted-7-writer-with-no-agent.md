# noted-7: a JVM with no agent gets no gap if only Kafka or calls reach it

**Found by** a review of the limits that the manual and the journal state, and then shown on real processes.

**How it showed.** A service with no agent paid and published 20 keys. All 20 releases were reported, with no assumption, and 20 violations of the opposite rule had no report and no gap.

**Cause.** A read whose write is in no agent's records is a root.

**Why no exact fix is possible.** Replace that service with a script that publishes the same keys and pays nothing. The monitors get the same records, and now all 20 reports are true.
So they must report in both runs or in neither. Neither would make a suspect of every violation in a flow that begins with a request or a record from outside.
An operator could list the topics and hosts that have such peers, but that is a new feature.

## The declaration

`unmonitored topic "paid", calls, journal` now says so, for a file or a rule. It also settles [K5e](../stores/K5-writer-with-no-agent.md#what-is-still-open-k5e).
An absence then needs the same kind of proof as beside a lost node: a walk from the trigger that meets no such crossing (`UnmonitoredEnds`). Rules with no declaration run no new code but for their reports' label.

| Choice | Why |
|---|---|
| In the rules, and not an agent's option | It is about where a rule's events can happen. Another team's rule on the same topic may not care |
| `calls` takes no host | A request does not say who sent it, and proxies rewrite hosts |
| Any read of a declared topic counts, even one whose write is known | Telling them apart inside the walk was not built. A topic with both kinds of writer has more gaps than it needs |
| It is in the clauses' fingerprints | An open match was kept under the other meaning |

**With no declaration,** a report that lacks an event assumes `no unmonitored JVM` if any crossing was read, or written, in its window. A walk for each report would be narrower, but floods could not pay for it.
The assumption does not stop a page, or no flow that begins with a request would page. The finds' runner does not take it as an excuse for a false report.

**Missed at first,** and found by a review: the first event of a `then`, and windows that an `until` or an actor's steps close. Those had no gap, or a late one. `CrossingsTest` now has ten shapes of rule.

**What is left.** An undeclared JVM still gives false reports, which name the assumption, and misses under `must not`.

**Tests.** `CrossingsTest.anEventMayBeBeyondATopicThatIsDeclaredUnmonitored`, `UnmonitoredWriterTest`, and the finds `noted-7` and `K5e`, whose rules now have the declaration.
