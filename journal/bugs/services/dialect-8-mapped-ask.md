# dialect-8: `through` does not pass a route's own callbacks

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** A route asked for a payment, mapped the future, and released in `onComplete`. Under `through Payment` that gave 10 false reports of 10, and its negation 10 silent misses, while `caused by` held. With no `map`, or inside an actor, every verdict was right. A linked request and a plain thread showed the same.

**Cause.** Read from the chain. The callback of `map` is a strand of a dispatcher's thread. It belongs to no actor, and holds neither of the two events, so `through` does not pass it.

**Fix.** `OwnRequests` proves from the records that a strand was set up by the request of one of the two events, and the search then takes the refused step again. The verifier's `CrossingPaths` has the same rule. See [the decision](../../decisions/through-and-own-requests.md). No format changes, so it holds for old agents too.

**Cost.** Questions for the two lineages, only after a step was refused, and only if one of the events is a thread's. Where no crossing can join the two events, a violation inside a request costs a second search.

**Test.** `OwnRequestsTest`, for HTTP, gRPC and Kafka, with the races that must stay reported. `lab/finds/run dialect-8` went from 10 false reports and 10 misses to none in 60 verdicts.

**Wrong guess.** `ThreadStretches` looked like the only place to change. But with a caller that has no agent nothing is written, so `ThroughCrossings` never got there. Its fall-back after a doubt also ran the old search, and turned an unknown into a report. The test of a long task showed that.
That fall-back had hidden another fault: after a refused meeting, a search with an entrance behind it asked nothing until its rounds ran out. It now follows that entrance's exits.
