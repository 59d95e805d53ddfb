# The leads about order and incarnations

The examinations of verdicts left these from reading the code.

| Lead | Outcome |
|---|---|
| The walk for hot keys misses an incarnation that never stopped | Fixed with verdicts-1. `IncarnationsTest` has it with a crowd of one |
| `history from Truck(k) starts` sees two starts | Fixed with verdicts-6 |
| A step at a clean exit, a rejoined JVM, two services, withheld ids, a renamed type, a trigger after its end | They became leads-6, leads-4, leads-2, leads-8, leads-7 and rules-11 |
| The only node that knows a peer with no agent exits | It became [core-4c](../gaps/core-4c-peer-outlives-its-witness.md) |
| A shared journal under another system's name or plugin | order-2b runs the first, on Pekko and Akka. A mark leaves the plugin out, and that was not run |
| Sharding in several data centres | The data centre is part of an entity's realm. It was read, and not run |
| What a classic persistent actor sends from its constructor | It has recovered nothing by then, and the manual says that it follows no earlier incarnation. It was not run |
| Gaps for order in a rolling restart on Akka, and an Akka system that did not end after a downing | Not run again |
