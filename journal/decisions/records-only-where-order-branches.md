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

## The test

`LeftOutIT` runs seeded programs of chained futures twice, once with nothing left out. They mix actors, threads, HTTP requests, asks and reads, and are the same each time, since one party runs at a time.
For each two events it compares whether one causes the other, and each least set of parties through which one comes before the other. That is all that any `through` can ask.
Six planted faults, each a test in the agent that always says yes, are all caught.

It found two older faults, in the rule that a callback with only its set-up's past needs no record. Both depended on whether a thread had written a record in the last millisecond.

- A thread's silent callback passed the thread's own stamp on, so `through` passed a strand that the contract does not let it pass (seed 38). That could hide a violation.
- The callbacks that such a callback set up counted as the thread's own, so the thread came after them (seed 2360).

The first callback of a thread now has its record.

**Wrong guesses.** The first descent merged arrays one record at a time. `HeapIT` caught that: `fallbackTo` over ten times the futures allocated 21 times as much. It is now made once, when a strand first hands a stamp on.
The first comparison kept every least set of parties, and did not end on 1,000 programs, since each thread's strand is a party of its own.
