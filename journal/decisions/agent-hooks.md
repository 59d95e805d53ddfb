# Where the agent hooks, and what a missing hook does

## The problem

A lost cause is a false report and a wrong cause is a false chain, so each hook had to be chosen for how it fails. Other
agents' trackers show the ways: inlined methods, rebuilt envelopes, pooled envelopes, hidden marker interfaces.

## Stamp at the cell, not in the envelope's constructor

The first prototype stamped in `Envelope`'s constructor. Reading the source showed that this fails the wrong way. A durable
mailbox builds a new envelope on the dispatcher's thread, where no actor runs, and that would pass for a root: a message
with *no* past. So envelopes are stamped in `sendMessage`, and zero means unknown. Whatever no hook has seen is then
unchecked, never exact. The constructor version was not rebuilt to compare; the `rebuilt` scenario pins the behaviour.

The opposite default is needed for the framework's own messages, or every receptionist listing would be a gap. They carry
a stamp for "no past" that costs no record. It becomes a root only on reaching an application actor.
That proved wrong for answers, which now have a past: see [framework-answers.md](framework-answers.md).

## Relays pass a stamp on by identity

No list of relay classes is kept. A framework actor passes the stamp on if what it sends is, once unwrapped, the object
that it was handed. Anything else it originates. Shards are the exception, because the application's extractor may open
an envelope of its own. They pass the stamp to whatever comes out, so passivation needs a hook that says "not this one".

## Artery: insert the stamp afterwards

The plan was a `RemoteInstrument`, with a second serialization when the stamp pushed a message over the frame limit. That
needs a generated subclass in the application's loader, and runs the application's serializer twice. Instead the agent
shifts the finished frame by 32 bytes and writes a metadata entry, if there is room. It depends on the frame's layout,
which is the same in all four tested releases. The largest message that arrives is the same with and without the agent
(`RollingIT`). The retry was not built.

Two things were wrong at first, both found by reading and then given a test. A peer that only receives may never send more
than its handshake, which arrives before there is an association. And a node that shuts down publishes the removal of
*every* member, which would have told the monitors that live nodes were gone.

## Futures: push for Scala, pull for the JDK

Scala's promises are completed in one method, so the completer is noted there. `CompletableFuture` completes dependents in
private code on whichever thread arrives first, so a callback asks its sources afterwards. Pulling would not do for Scala:
it keeps the whole chain of an endless `flatMap` loop alive, which Scala's promise linking exists to prevent.

The first version passed every scenario on all eight builds and was wrong. `flatMap` and `completeWith` look at a future
twice, once in the hook and once themselves. If it completed in between, the link was lost *silently*. A scenario that
releases the completer just before the merge (`racingFutures`) showed lost links on its first run. Now the hook notes
where the result will come from, and decides when the promise is really completed.

A callback gets a strand only if it sends, completes a future, or takes a reply for the application. So a typed
`context.ask`, with its timer and the framework's own callbacks, adds no record to the two steps.

## The probe runs for real, and is waited for

Checking that a method exists does not show that anything calls it. So a private actor system uses each local feature, and
each hook sets a flag. It paid for itself at once: the first guess at the dead-letter mailbox's anonymous class was wrong,
and the probe named the hook.

It first ran in the background. That left the time before its verdict looking exact, and it raced the application to
initialise SLF4J, which printed a warning. Remoting, sharding and persistence are not probed, since that would open
sockets. Their methods are checked to exist, and the version matrix tests them.

Inlining bit in one place that was not expected. A typed actor's kind comes from the class that wrote its behavior. Scala
had inlined an interceptor's lambda into the singleton's implementation, so singletons looked like the framework's own
actors and were not recorded. The search now goes on through any framework lambda that holds a behavior.

## Stashes and persistence

Reading Pekko's persistence beside the hooks gave twelve suspicions, counting the stash and `asScala`. Each got a scenario, and each failed.

| What was recorded | Fix |
|---|---|
| A step for a wrapped message that was left over after a stop, or was stashed again | Watch the `wrap` function, whose result is the message in hand |
| A step for a message that a full stash dropped, or that a stopping entity discarded | `Dropped` withdraws the step. A persistent actor's command is a step only once its handler is fetched |
| Two steps for a command that was transformed and then waited for recovery | What persistence stashes is always the message in hand |
| A step for each reply of a durable state store, which comes through an adapter | An adapted message that is internal is no step |
| `thenRun` caused by a death notice that came during the write; `onPersistRejected` by a later command | Mark the step that began the write, and return to it |
| No step for a persistent state machine's timer, or for a query's `EventEnvelope` | Not everything in the package `persistence` is internal |
| No link through `asScala`, if the stage was complete already | Treat it as `completeWith` |

The first attempt at the stash hooked `unstashRestToDeadLetters`, which Pekko inlines. The second hooked that method's lambda, whose name
differs in Scala 3, and which would have missed the message that is stashed again. Replacing an argument depends on neither.

For discarded commands we could have hooked each place that discards. There are at least five, some in lambdas. Asking instead whether the
handler was reached needs two hooks, but would lose every step if the second never fired. So it is on a getter that cannot be inlined.

Aeron showed no mismatch. It shares the encoder, the decoder and the buffer pool with TCP, and the cluster scenarios passed on it unchanged.

## Cost

A ring of 500 actors on one thread, empty handlers, thread CPU time per message: the tenth percentile of 100 rounds, in
three JVMs each. The machine was at a load of 70 on 32 cores, so these compare only with each other.

| ns a message | Classic | Typed |
|---|---|---|
| No agent | 127 to 139 | 147 to 178 |
| Hooks only (recorder not registered) | 152 to 154 | 199 to 206 |
| Hooks and recorder | 226 to 239 | 286 to 303 |
| The same, with the frame stack in a field of the dispatcher's thread | 218 to 229 | 277 to 300 |

The aim was 70 ns, and this misses it. A profile put 14% of the time in `ThreadLocal`, so the last row replaced it with a
field. The gain was within the noise, and the new accessor took over the same samples, so they were probably the cost of
a nearby fence. The field was dropped.

On the same loaded machine a small application delivered its first messages 1.6 to 1.8 s later with the agent (weaving and
the probe; medians of five). It exited within 70 ms with the monitor up, down or mute, against 60 ms with no agent.

## Nested `flatMap`s

One run of the cluster test showed a callback with an unknown past, and 139 traced runs did not repeat it. Reading
Scala's `Promise` beside the hook did. The hook took any change to a future's note for a completion, but in nested `flatMap`s the
rival is another merge. A test that races 2,000 such merges gave the same symptom at once.

It also showed something worse, which needs no race. Only the latest callback was noted on a merged future, since in a loop each
follows the last. A callback that returns a `flatMap` made elsewhere breaks that, and an order was lost with no gap. The first fix
kept eight earlier callbacks: keeping all would let an endless loop fill the heap, and calling the rest unknown would make every
such loop a gap. But that still lost an order at ten nestings. Now the callback that finds the list full receives all of it, so its one
send stands for them. The price is nine joins in every ninth round of a loop.

## A hang that did not come back

`RollingIT` once waited for ever, on Pekko 1.7.0 with JDK 25, and left no record of where. It did not recur in 189 runs of that build: 86 on busy cores, 55 with
a dozen more spinning threads on four cores, and 48 with gossip every 30 ms to 2 s. The last tested our guess that a lap was written to a dead member's half-closed connection.
Pekko's own tests have stalled on JDK 25 too (apache/pekko#2889), but nothing ties that to this. [A likely cause](../bugs/tests/K20-stall-in-a-test.md) was found later. A test that gets no answer now names its command and dumps the application's threads.
