# The short path takes persistence, timers and asks

## The problem

With [the short path](short-path-in-the-agent.md), the agent still added 16.8% to the p99 of `accounts`, against a promise of 3%. A persistent actor left that path at its first hook.

Copies of the application took turns of half a second on the same six cores, with the same arrivals, and we read each thread's processor time.
The cores were otherwise idle, but the rest of the machine was not, and a copy with no agent had a median of 2.3 to 8.7 ms from run to run.
**Each cell below is one copy in one run,** and a copy's own luck is about 2%, or 6 µs. So compare only within a row, and trust only what repeats.

| µs a message in `accounts`, before | No agent | Agent |
|---|---|---|
| The application's threads | 331 | 349 |
| Of those, the journal's | 17.1 | 22.6 |
| The sender | | 9.4 |
| The optimising compiler | 3.4 | 6.8 |
| G1's refinement | 3.7 | 5.5 |

## What each change gave

Added µs a message on the application's dispatchers, against a copy with no agent in the same run.

| Change | Before | After | Journal's thread: before; after |
|---|---|---|---|
| 1. Classes by their header word, and threads by their id | 20.1 | 16.9 | 5.5; 4.0 |
| 2. Persistence, set-ups and adapters in the lane | 15.0 | 12.4 | 3.6; 3.2 |
| 3. No search for the author of a callback that only relays | | 2.0 more, within the noise | 0.4 less |
| 4. A shard stays in the lane while it looks for an entity, and Artery's signals get no mark | Not timed alone | | |

1. `ClassTable.get` was a fifth of the hooks' time. It goes from the object to its class, a handle, the `Class`, that one's hash, the table and the value, and on a core that has just woken each is a miss.
   `ClassBits` hashes the four bytes by which the header names the class, which are in the cache already, and finds all of a message's facts in one word. Readings and getters are found the same way.
   With compact or wide headers there is no such word, and the old tables serve. The journal's thread is no pool's worker, and had used a thread-local about 30 times a command.
   The table of confirmed writes held two young objects for each write, and now holds numbers.
2. The lane has four more states: a command that awaits its handler, a journal's reply, the return to the write's step, and what follows that. It also makes the set-ups of timers and callbacks.
   For this a typed actor with a stash records its step as tentative, as other typed actors do, unless it stashed its last message or is writing. A wrong guess costs one blank record.
   Classic persistent actors, durable state's replies, a timer's own message, callbacks and an actor's start still take the general path.

**We expected to halve the hooks' time with the second change alone, and got a sixth.** A command writes 3.5 records and wakes 25 threads whatever the path, and the profile is flat:
no method has over 0.15% of the application's time. Both changes together took away about a third.

| `bench/mirror footprint`, one trace each | Instructions | Code lines | Data lines | Hook calls |
|---|---|---|---|---|
| `accounts`, before | 23,200 | 1,119 | 445 | 529 |
| `accounts`, after all four | 15,000 | 758 | 260 | 604 |
| `sharded`, as [last counted](short-path-in-the-agent.md#what-each-change-gave) | 4,290 | 378 | 174 | |
| `sharded`, after all four | 3,850 | 281 | 111 | 439 |

No hook was added or removed. The count of calls rises and falls with how the compiler mixes a hook with its host.

| ns added in the hot loop; three JVMs each, on two cores | Before | After | OpenTelemetry's agent |
|---|---|---|---|
| Classic message | 185 | 165 | 271 |
| Persistent actor's message | 548 | 337 | 447 |
| Callback | 127 | 159 | 216 |
| Ask | 1,179 | 1,114 | 1,126 |

Only the second row's ranges are apart. Three of the six classic runs did not ship every record, since the sender shared the two cores, and that flatters them.
A third of a classic message's cost is the clock, and a tenth the claim of its slot.

## What it did to latency

Three rounds of `bench/mirror` by turns on an idle machine, in percent with 95% intervals. The figures before are from another day, so this is no paired comparison.

| | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| `sharded` | +4.1 (3.4 to 4.9) | +3.2 (2.2 to 4.2) | +6.3 (2.2 to 10.6) | +4.0 (-0.5 to 8.8) |
| `accounts` | +14.6 (12.9 to 16.4) | +9.9 (9.2 to 10.5) | +16.8 (8.8 to 25.3) | +12.8 (1.0 to 26.0) |

Only the median of `accounts` has clearly fallen, by the same third as the hooks' time. No rise was halved, and the promise stays broken.

## What gave nothing

| Tried | Result |
|---|---|
| The lane's references in a small object that is replaced while young, since G1 refined a third more with the agent | 3.9 µs a message before and 4.0 after, against 2.9 with no agent. In the hot loop a classic message took 26 ns less and a typed one 41 more. Dropped. Our next guess is that the agent's state lies between the actors' own objects, on cards that Pekko dirties |
| For the sender: more inlining by the quick compiler, hashes that skip the table of texts, and tables that are emptied just before their use | 7.9 µs a message before and 7.6 after, for all three. Kept, since they add little code |

The sender's profile is flat too: copying 43%, TLS and the socket 25%, packing 11%. It takes 0.5 µs a record in a hot loop, and 2 to 3 µs when it wakes with cold caches.

**JDK 17's profiles mislead.** They put the application's own 8 µs loop under `Notes.writing`, and on JDK 25 too a shard's miss on its entity's reference appears under a hook's exit. We left both out.

## Bursts

`sharded` at ten times the rate, µs a message:

| Run | Dispatchers: no agent; agent | Refinement | Sender | Median: no agent | With the agent, paired |
|---|---|---|---|---|---|
| First | 51.5, 51.8; 53.5 | 2.4, 2.3; 3.1 | 2.9 | 21 ms | +2.8% |
| Second, on a busier machine | 53.8; 56.3, 56.0 | 2.9; 3.9, 4.0 | 3.2, 3.1 | 36 ms | +41%, +24% |

The agent adds a tenth to the processor time of a burst: half is the sender, a third the hooks, and the rest refinement. With no agent the cores are already 70 to 80% busy, and a flow spends most of its time in queues.
So the same tenth costs a few percent or forty, by how near the node is to its limit. That is our reading of two runs, and no other cause showed in the profiles.

## Young JVMs

`bench/mirror traps`, one run each.

| Optimised code, KB: no agent; agent | To 40 s | From 40 to 80 s | Late traps in the agent |
|---|---|---|---|
| `sharded` | 3,712; 4,904 | 117; 138 | 1 |
| `accounts` | 5,035; 6,186 | 101; 111 | 5 |
| `bookings` | 5,359; 6,624 | 111; 194 | 1 |

Two traps mattered: one in the hook of an ask threw away the application's own handler, and one in `Frames.noteUse` threw away three callers.
That hook is no longer inlined, and the other has no branch; the runs were not repeated. The others are in small methods, or in weaving.

## Tests

`LaneTest` now plays the hooks of a persistent actor, set-ups and adapters. Of 15 faults that we put in on purpose it caught 13.
One of the others only changes the guess about stashing, and the other needs a change of rules during a write.

`HandOverStress` races a tentative step that leaves the short path against a sender that stops waiting for it. All 126 runs of `recorder/stress/run` passed, on two cores.
With the lane's compare-and-set ignored, it fails.

## What remains

The hooks are about 2 to 3% of these applications' processor time, the sender 2 to 3%, and compilation and refinement 1%. Latency follows their sum, and queues magnify it.
No single part is large any more. For `accounts` to keep 3%, a command would need fewer records, such as one for its step and its write together, and the sender a compiler that optimises.
