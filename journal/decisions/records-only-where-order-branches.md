# A record is written only where order branches or joins

**The problem.** Ditto made 9.7 records a message, and over half of them were one pair: `(callback)`, caused by its set-up, and `(completion)`, caused by its future.
In `a.thenApply(f).thenApply(g)`, one step sets both callbacks up. So `g`'s future descends from that step already, and the pair for `g` says nothing new.

**The decision.** A strand's stamp carries its `Descent`: up to 12 records that cause it by way of strands of the same owner.

| If | Then |
|---|---|
| A callback's input descends from its set-up | The input takes the set-up's place. If the callback sends nothing, it passes that stamp on and has no record. If it sends, it has one in place of two |
| One input descends from another, as after `thenCompose` | The earlier one is dropped from the list |
| A step has only waited for a callback that descends from all that it has done | That wait is the callback's twin, so the next callback that it sets up needs no record either |

Nothing is backdated: a strand that is recorded later has that later time. Each link that remains is a real path.

**Why one owner.** A `through` passes all strands of an actor or none, and the same holds for a request. So a path that now goes by one more of the owner's strands is passed exactly when the old one was.
A descent by way of another actor would not do: the set-up's own link is what lets a path avoid that actor. Other strands of threads stand alone, and a stream is passed element by element, so neither has a descent.

| Option | Why not |
|---|---|
| Vector clocks | They say that one record is before another, but not that it causes it, nor by whose strands |
| A linked list of all ancestors | A future that is kept would keep a loop's whole history alive |
| Leave the records out in the agent's process | The application's threads would still write them, and a stamp that has left for another node names them |
| No record for a callback that only makes unnamed sends | Its sends would need indexes that no other user of that stamp has, and would show a time from before it ran |
| No root for a callback that a thread with no past has set up | A report's assumption of `no outside order` rests on that root's time |

## A journal's answer

A write had three records around its step: `(writing)`, `(persisted)`, and the event that followed. Where that event is a `persists` or a send that a rule names, and the actor has recorded nothing since `(writing)`,
it now names the write's step as its cause, and `(persisted)` is left out. The log then looks as if the step had sent it, at its true time.
An unnamed send keeps the aside, since it would otherwise show the time of the write. `(writing)` cannot share its step's record without a new format: the step is published before the handler has made its event.

## What it gained

`RATE=100 SECONDS=20 WARM_UP=10 lab/ditto/run`, on 12 cores of a quiet machine with other benchmarks beside it. Three runs of each, by turns, with both changes and with neither. Ditto had only the quick compiler.

| | Without | With |
|---|---|---|
| Records a message | 10.3, 10.3, 10.3 | 7.0, 7.0, 7.0 |
| Batch bytes a message | 65.5, 65.4, 65.1 | 56.2, 55.7, 56.0 |
| Events in the chains of the three broken rules | 291 to 293; 399 to 402; 319 to 321 | 142 to 146; 215 to 223; 156 to 160 |
| Questions for a report of `broken-race` | 13.8, 13.8, 13.8 | 8.8, 8.4, 9.4 |
| The services' processor time, ms a request | 26.2, 24.3, 28.2 | 24.0, 24.5, 28.3 |
| The monitor's processor time, µs a message | 149, 137, 152 | 140, 140, 160 |

Each run had the same 15 reports, complete, and no gap. **No gain in processor time was shown, and the target of 3 records is missed.**
A loop of `CompletableFuture`s that gains nothing (`agent-cost --case STAGE`) allocates the same 209 bytes a callback. The agent added 96, 118 and 175 ns to it without, and 96, 161 and 196 with: the noise hides any change.
The second change was not measured by itself. It can save one record for each write, which is under 1 of the 93 that a request has lost.

**`accounts` and `bookings` gain nothing:** 3.5 and 3.39 records a message, in one short `bench/mirror run` each on crowded cores. We had expected 3.17 for `accounts`.
But a typed actor of the tested Pekko publishes each event on the event stream before its callback runs. That unnamed send brings `(persisted)` back, unless a rule names the `persists`.
If the publication named `(writing)` instead, `accounts` would have about 3.0. Its index would have to go on from that of the journal's request, and a subscriber's chain would show it at the time of the write. That was not built.

**What is left,** of 222 records a request in an earlier run at 20 requests a second:

| Records | Are | What would remove them |
|---|---|---|
| 30 | Steps | Nothing |
| About 28 | `(line)` asides of [unnamed sends](source-lines.md). Each line has credit for 10 a second, so their share falls only at high rates | Less credit |
| About 55 | Strands that send, take a reply, or take a result from another owner | Nothing, by the rule above |
| About 38 | Their joins | One record with two causes. The engine takes `previous` for a strand's own order, so that is a new format |
| About 20 | Starts, stops, signals and two freed names for each stop | One record for both names, which is a new format too |
| 8 | Roots of callbacks that MongoDB's driver sets up on its own threads | See the options above |
| The rest | Waits, streams' elements, crossings, and named sends | |

Without the asides that is 6 records a message, and both new formats would leave nearly 5. A flow of `bookings` has no chain of callbacks and no write.

## A persist in one record

[An experiment](../../experiments/a-persist-in-fewer-records/README.md) left each of a persist's two records out, with nothing in its place. That bounds what any format could gain.
The monitors' side was not built. These are young JVMs of `accounts` on 2 quiet cores a node, in 4 rounds, with 95% intervals in percent.

| | Copies | Records; bytes a message | Processor time | p50 | p99 |
|---|---|---|---|---|---|
| The product | 8 | 3.5; 39 | +8.2 (7.6 to 8.9) | +14.4 (12.7 to 16.1) | +14 (2 to 27) |
| No `(writing)` | 4 | 2.5; 17 | +7.1 (6.2 to 7.9) | +13.0 (11.4 to 14.7) | +19 (4 to 37) |
| No `(persisted)` | 4 | 2.5; 37 | +6.7 (5.9 to 7.5) | +11.1 (9.1 to 13.1) | +16 (-1 to 36) |
| Neither | 4 | 1.5; 15 | +7.0 (6.2 to 7.8) | +13.1 (11.8 to 14.5) | +23 (7 to 41) |

**With 57% fewer records, the agent still costs 7 of its 8 points.** We had expected the gains to add up, and they do not. The hooks around the write cost more than its records.
Neither is in the product. The first needs a format in which a published record is changed, and its bytes would come back. The second backdates sends.

## The test

`LeftOutIT` runs seeded programs of chained futures twice, once with nothing left out. They mix actors, threads, HTTP requests, asks and reads, and are the same each time, since one party runs at a time.
For each two events it compares whether one causes the other, and each least set of parties through which one comes before the other. That is all that any `through` can ask.
Six planted faults, each a test in the agent that always says yes, are all caught.
The sixth, `isEventless`, was later found only to make a hook fail. Once it no longer did, 3,400 random programs missed it, since none has a future that is born complete. So `ChainsApp` has one fixed program that catches it.

It found two older faults, in the rule that a callback with only its set-up's past needs no record. Both depended on whether a thread had written a record in the last millisecond.

- A thread's silent callback passed the thread's own stamp on, so `through` passed a strand that the contract does not let it pass (seed 38). That could hide a violation.
- The callbacks that such a callback set up counted as the thread's own, so the thread came after them (seed 2360).

The first callback of a thread now has its record.

**Wrong guesses.** The first descent merged arrays one record at a time. `HeapIT` caught that: `fallbackTo` over ten times the futures allocated 21 times as much. It is now made once, when a strand first hands a stamp on.
The first comparison kept every least set of parties, and did not end on 1,000 programs, since each thread's strand is a party of its own.

`RecorderTest` has the journal's answer, and `LaneTest` fails if only the general path leaves it out. `lab/finds/run left-out-callback-changes-a-verdict` puts 17 flows that were aimed at the descent through a real monitor.
**Not done:** the older scenes are checked against their own claims, and not against a whole log. Programs with a full ring, a change of rules, or callbacks on other threads are not among `LeftOutIT`'s.
