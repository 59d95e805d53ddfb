# The agent has a short path

## The problem

The agent raised an application's p99 by 6 to 18%, against a promise of 3%. Timing each hook in place put the cost in the code and data that the hooks touch
on a thread that has just woken: one sharded message wakes nine threads and makes over a hundred hook calls. A prototype with a second, flat path had a third of the footprint,
and took the local application from +9.9% to +1.9%, within wide intervals. It read only one number from a message, and showed no gain in whole sharded JVMs.

## Counting in place of timing

The machine was shared and has no instruction counters, so `bench/mirror footprint` single-steps two flows of a warm application by the processor's trap flag. It went wrong in five ways first.

| What went wrong | Why | Now |
|---|---|---|
| Four flows took over 8 million instructions | A step takes 20 µs here, so heartbeats outnumbered the flows | The scheduler's thread is held |
| 80% of them were the JVM's own | A flow that was due at time 0, and locks that were slow to come free, made it give up compiled code | True times, and only compiled Java counts |
| Every step became tentative, and stacks were read | To the sender, a stepped handler hangs | The agent's process is stopped |
| A hook that reads one field had 45,000 instructions | JDK 17 names an inlined method for its host's loops | Inlined instructions are counted apart, as an upper limit |
| Hooks for a thread's end ran 1.6 times a message | Idle workers end during the trace | Hooks that are themselves interpreted are left out |

## What each change gave

Instructions in the agent's own methods, for a message. Each figure is one trace of 12 messages. Two traces of nearly the same code gave 1,857 and 1,759 in all, so 5% means little.
The first row has about 400 instructions and 40 lines of ending threads in its three sharded applications.

| After | `local` | `sharded` | Its code lines; data lines | `bookings` | `accounts` |
|---|---|---|---|---|---|
| Nothing | 1,930 | 6,720 | 589; 299 | 9,160 | 27,900 |
| 1. One path, made smaller | 1,730 | 8,130, of which about 2,300 were new | 478; 241 | | |
| 2. `Lane` | 1,450 | 4,760 | 401; 176 | | |
| 3. `ShortStep` | 1,080 | 4,290 | 378; 174 | 7,190 | 26,000 |
| 4. Less for persistence | | | | | 26,100 |

1. We first tried to keep one path. The ring and fields are reached by address (`Direct`), texts are copied eight bytes at a time, a thread with no past looks at no frame,
   and the framework's `val`s are read with no reflection. **We expected half, and got a tenth.** The listing showed why: no part was large. There were hundreds of spills, null checks and
   barriers of the collector, and each test is needed by some case. The new 2,300 were interface calls on Artery's stages, from the hooks that follow a stream's elements. They went with step 2.
2. `Lane` stands for a step or a relay, and one transport, by a few fields. Any other hook first has the real frames built, on the same thread, so there is no new race.
3. `ShortStep` records a step and its sends with no `Activity` or `Hold`. It shares the plan's readings, the packing of fields and the slot's layout with the general path, so it takes any id and any field.
   Only a rule's method keeps a message out, since a full ring would make it run twice. The prototype's 534 instructions had a table by class word and a writer of its own.
4. A writer's id is hashed only if a query reads the event, and a few look-ups are gone. We expected 3,000 fewer, and the one trace shows no gain.

Stashes, timers, asks and persistent actors begin their steps on the short path, and leave it at their first other hook.

## What it did to latency

Little that can be shown. These are three rounds by turns at dd429f1c, which has steps 1 to 3, in percent with 95% intervals. The older figures are by another method and at other ages, so they are no paired comparison.

| | p50 | p99 | Before: p50; p99 |
|---|---|---|---|
| `local` | +2.9 (2.0 to 3.8) | +4.3 (2.4 to 6.2) | +4.8 to 5.4; +6.4 to 9.2 |
| `sharded` | +4.1 (3.4 to 4.9) | +6.3 (2.2 to 10.6) | +3.5 to 4.2; +7.3 to 17.6 |
| `accounts` | +14.6 (12.9 to 16.4) | +16.8 (8.8 to 25.3) | Not measured |

**The sharded median did not move, though a third of the footprint went.** So cold hooks are not all of its cause, or the hooks for streams' elements, which came at the same time, took the gain back. We have not told the two apart.

`accounts` is far worse than the others. One command makes 10 messages, 5 callbacks and 3.5 records. Most of those are the journal's and its circuit breaker's, on the general path, and no hook has over a third of the cost.
The journal's one thread has no field for its frames, so it looks them up about 30 times a command. The next step is a lane for callbacks that have no past.

In the hot loop of `bench/run agent-cost`, on a crowded machine with three runs each, a classic message took 239 ns more (OpenTelemetry's agent 256), and a persistent actor's 562 (562).
So the aim of half is still missed. One of the three classic runs did not ship every record.

## Stacks

The first traces happened to catch the reading of a stack for a send's line: over 100,000 instructions of compiled Java alone, once in 10 s for each kind of actor and class.
With 20 rules that is several slow messages a second. For a send that comes at least five times a second, the wait now doubles up to 160 s while no new line turns up.
An hour has under 30 readings in place of 360. A rarely used second line is found later. Its effect on p99 was not measured alone.

## Young JVMs

`bench/mirror traps`, one run each. The two ran under different loads, so compare each only with its own plain copy.

| From 40 to 80 s | Optimised code: plain; agent | Traps in the agent | What they threw away |
|---|---|---|---|
| Before | 1,010; 1,885 KB | 7 | `Ring.write`, `Frames.current`, `Frame.sendWrapped` |
| After | 137; 175 KB | 2 | `SharedClock.notBefore`, once in each JVM |

With `instanceof`, the compiler bet on the one class of worker that it had seen. `Class.isInstance` has no such profile. Branches that are first taken late, such as a stamp that is ahead of the clock, now lie in small methods that are never inlined.
Before 40 s the agent still causes a fifth more compilation, and 19 traps, most of them in weaving and in reading the class path.

## Tests

`ShortStepTest` and `LaneTest` play seeded random calls on the general path, on the short one, and changing between them, and demand the same batches and stamps.
`LaneIT` plays the local and the cluster's scenes in the three ways, and `-Dlane-percent` runs all others so.

At first only a class's second message took the short path. All scenes passed, and **so did five faults that we put into `Lane` on purpose,** each against the suite that should have shown it.
Now the first message is admitted too, and `LaneTest` catches those five and three more. `ShortStepTest` catches nine, two of them only once it had a ring that fills and a node that registers anew.

The ring's races under jcstress now use the writer that goes by address. That doubled each state's memory, and two of the first 50 of 90 runs ran out of it. The other 48 passed.
The limit is now four times as high, and [all runs pass](short-path-for-persistence.md#tests) with it.

## Not done

- The agent's process wakes as often as before: twice a slice, since a batch waits for a ping's answer, and ten times a second to watch its priority and memory.
- Bursts and JVMs of one and of ten minutes were not measured again. The cause of the burst's rise is still unknown.
