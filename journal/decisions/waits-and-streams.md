# Order without a message

Correct `mapAsync(ask)` code was reported as a violation in 1,597 of 2,000 flows, and `ask(...).join(); tell(...)` every time.
The agent saw only mailboxes and callbacks. Whatever read a complete future, or took an element from a shared queue, had no past.

## One more edge, or a gap

Giving every stream step an unknown past is a few lines and never wrong. It would also leave most of a service that is fed by
HTTP unchecked. So each hand-over is recorded.

A record has one `previous` and one `cause`, and the monitors' layout and search rest on that. A wait fits it as a record in the
reader's own order whose cause is the completion. `JOIN` already meant "orders and causes". `WAIT` orders only: a cached future is
state, and would otherwise make one request a cause of every later one. To tell the two apart, each future holds the number of
the step or strand that made it. `OVERRUN` is the third case, an edge that orders and may cause.

## Finding the hand-overs

We searched the sources of the stream and HTTP modules for atomics, volatiles and concurrent queues, and hooked what carried an
element or an end. That list passed the tests written from it, and the original program still had 48 false reports in 100.
We had assumed, as the bug report did, that `mapAsync` went wrong only by reading `future.value`. Its callback also writes the result
to a plain field, with no atomic in sight, and a busy stream takes it from there before the waking message arrives. A second search,
for callbacks that do more than send, found three such holders.

A third miss came from a test that races replies against thirteen operators. If a future completes just as `mapAsyncUnordered` sets its
callback, that runs on the stream's own thread, and the stream queues the event for itself without a message.

`Await.ready` was another surprise. Scala 2.13.18 returns from it at once if the future is complete, and never calls the future's own
`ready`. A test that raced with the reply failed once; it now waits for the reply first.

## Carrying a stamp

| Option | Used for | Why |
|---|---|---|
| A field in the framework's own wrapper | Merge hub, early async events, result holders, ends | Nothing that the application can see changes |
| Wrapping the element | Broadcast and partition hubs, the bounded queue | They store bare elements. Both ends are in one class, so a wrapper cannot get out |
| Wrapping at the call sites | Nothing | The two ends are anonymous classes, whose names depend on the compiler. With one end missed, the application would get our wrapper |
| A subclass of the deque | Test probes, `asInputStream` | Same elements, stamps beside them |
| Wrapping an executor's task | Dispatchers only | The JDK's pools show tasks to `remove`, `beforeExecute` and priority queues. There the set-up lies in the task, or in a weak table |

A task that is queued twice has two set-ups. Its runs cannot be told apart, so giving each the oldest is as true as any other choice.

## Records that say nothing

A task that sends nothing would still write a record as it completes, and its giver another as it waits. A strand whose only past is
its set-up now hands that stamp on, and a reader skips a completion that names its own record. Neither changes the order or the
causes of any event that a rule can name.

## A route served as a flow

`bind` takes a function, so wrapping it makes each request a root. `bindFlow` takes a flow, which may have the application's stages
before the route. Starting afresh there would lose their order and give false reports, and never doing so lets the connection order
requests and hide races. The route starts afresh only if the request was parsed in the same step, and nothing has sent or waited since.
