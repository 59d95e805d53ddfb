# apps-12, apps-13 and foldAsync: three more ways of futures

**Found by** the examination of the clients, with a survey of small applications.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| apps-12 | On Akka, a piped ask with an `exceptionally` that never ran had two sends and two receives: 20 false reports of 20 | Akka's stage does that with a callback which holds the application's function, and so was taken for the application's | It is the library's, as the same callback of Scala's own converter is |
| apps-13 | What followed an `Await` for a future that failed was not after its completion, if a `flatMap` had returned it: 10 false reports of 10 | The hook looked for the failure in the promise, where a merged one has a link, and took the throw for a time-out | It follows the link |
| A lead of apps-4 | `foldAsync` over an ask had two receives of one reply | The operator sets a second callback when its input ends | A stream's own callbacks receive a reply only once, as reads do |

The first test for apps-13 passed without the fix. A future that has failed before the wait loses its link as it is read, so the waiter must be waiting already.

**Test.** `OrderIT`'s scenes `exceptionallyOnAkka`, `awaitMergedFailure` and `foldAsync`, all seen failing. `lab/finds/run apps-12 apps-13`.

**Cost.** The agent's tests depend on `scala-java8-compat`.
