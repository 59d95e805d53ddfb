# The quick visit

## The problem

At the full reference load the threads that judge keys took 840 to 1,010 ns a message, more than any others. In `bench/run reference` at 500,000 a second they took 627 ns, and 195 of those went to
triggers that asked nothing. The profile was flat: values were made into objects and bound twice, a suspect's code was hashed for each held trigger, and each order began by asking whether a clock could fall.

A message brings 0.073 visits with news, each to a row of 14 uses and 65 words, and brought 0.04 visits by a timer.

## The options

| Option | Outcome |
|---|---|
| A second visit, with slots as bits of a word | The prototype, which saved 365 ns in crowded monitors. It took 63 slots and one history, and had its own copies of the windows, the steps and the tidying |
| **A short path for each trigger, inside the one visit** | Chosen. It saves 93 to 134 ns of the engine's time. That is less, though the two were not measured side by side |
| A plan for each shape of row | Not built. It would spare the parsing and the index, about 40 ns by the profile, and no witness |

`QuickJudge` makes a `Judge`, a `RelationCounter` and a `StepWindow` of its own, over `Orders` that never ask. So it has no logic of windows, orders or losses.
That paid at once: errors for each node's clock, and a fix for steps on a lost node, reached both paths with no second edit.

It takes counts, distinct values, `through`, sequences whose variables the trigger binds, and `must not` clauses with too few events. A cell past the frontier only waits.
A clause with enough events for an `unless` or a race, a condition on another event's values, and a row with notes or a tentative step go the general way.
A clause that must give way still has its quick triggers decided, since that costs less than flagging them.

## Each change by itself

These are ns a message under `KeyOwner.tick`, by async-profiler, in seconds 30 to 50 of `bench/run reference --rate 500000 --nodes 130 --seed 7`. The machine was crowded, and its speed moved by 15%.
So the three builds of each round ran at once, and linking's time is given as a yardstick. All rounds used the tape on which the work was tuned. Each gave the same counts and the same digest of its reports.

| Build | Keys | Of that, timers | Linking |
|---|---|---|---|
| All changes | 405, 413, 457 | 40, 48, 56 | 459, 458, 528 |
| Without the short path | 539, 506, 567 | 48, 44, 50 | 472, 453, 498 |
| With the old timers | 426, 424, 442 | 58, 64, 64 | 450, 428, 482 |

The new timers are two changes. A near timer is replaced when its window closes in time, where it used to go off for nothing. And a small row is tidied once, when its last event expires.

These have one run each, so only their own lines of the profile say anything.

| Change | Before | After |
|---|---|---|
| A filter of the actors that stepped, in place of a set | 14 | 5 |
| The census four times as seldom, since [whole checkpoints take it](packed-checkpoints.md) | 38 | 9 |
| Ended histories read ahead, and one `Trial` for all quick triggers (side by side) | 490 | 472 |
| One array for the tables of keys and homes | | Lost in the noise |
| Tidying by a table of slots | | Lost in the noise |

Real monitors at the full rate, on a quiet machine, went from 1,032 ns to 738 with the short path, packed checkpoints and rarer totals together (three alternating runs). **The aim was 300, and is not met.**

## What only real monitors showed

The engine's benchmark has nearly exact clocks. Real agents state errors of milliseconds, and far more as they start. A profile of five crowded monitors at the full rate gave 874 ns:

| Part | ns |
|---|---|
| Visits with news | 335, of which the short path 107 |
| Keys that waited for answers | 141: step windows 47, chains 39 |
| Timers | 120 |
| Each turn's housekeeping | 78 |
| Checkpoints | 67 |
| Homes of entities; grouping cells; packing reports | 22; 15; 22 |

Tidying went by the worst error of the whole run, so the end of a history cost one more visit. It now goes by the error of the last seconds. Finding a node's error took 18 ns, and is now a binary search.
Streams and tree maps took 115 ns in all, since the optimising compiler is kept from them. The largest uses in searches, of 20 ns, are now loops.
None of these was measured again in real monitors. Nor was the resting: with 32 nodes or more, a key loop that is well in time takes a turn every 33 ms, and messages do not wake it.

## What failed

| Tried | Outcome |
|---|---|
| Profiling real monitors on 4 cores, at 300,000 and 400,000 a second | They were overloaded while cold, and never caught up. Three monitors at 200,000, with a ramp of 60 s, kept up |
| `-XX:UseAVX=2`, since copying rows took 39 ns | 436 against 438 |
| Huge pages for the rows, by `GLIBC_TUNABLES` | 458 against 476, in runs that were not side by side. The benchmark's chunks are too small to tell |
| The JVM's own limits on inlining | 431 against 476, once. Not taken, since a cold monitor needs its compiler's time |
| Counting open matches in place of the census | Not built. It needs a hook wherever a trigger leaves, and would cost about as much as the rarer census |

The next gain is probably in the step windows' searches. One fall of a clock anywhere in a slice, or the fear of one, turns off their witness for the whole fleet. How often that happens was not counted.

## Is it right?

`lab/conformance/run compare` demands equal reports, gaps, counts and cleared suspects with and without the short path. None of 893 cases differed.

We broke 27 of its conditions, one at a time. Random cases were weak: 493 of them caught only 9. `QuickJudgeTest` catches 7 more, and `SuspectsAtTakeoverTest` one. `QuickJudgeGuardsTest` has a scene for each of 9 more.
Those 26 are in `mutants/`. We first thought that the last ten kept no verdict. That was wrong: two of them each prevent a false "held".

| Guard | Without it |
|---|---|
| No event past the frontier | **A silent miss.** An end of history that is past the frontier closes no window yet, so an event after that end holds the trigger |
| No crowd | **A silent miss.** A thinned crowd shrinks to one event if the rest are stashed, and `must not be preceded by 3 of` then holds. The scene needs 399 undecided receives, and the default crowd would need 25,599 |
| No `unless` | An exception. The short path never resets `RelationCounter.lastInterruption`, so it reads use 0, which may have been dropped |
| No verdict yet | A trigger under a gap, with no suspect and no note, is counted as held too |
| No notes | A trigger keeps its note of waiting after the outcome has come, and goes on holding `checkedThrough` back |
| The budget is not spent | A usual trigger is rightly held, where the general path leaves it unchecked. So the guard only keeps the two paths equal, and costs verdicts |
| No `persists` in a closed window | The same search is made, but its question is not charged to the rule |
| No unknown event beside enough sure ones | The trigger is rightly held, with fewer questions. If the unknown event counts, the verdict is counted under a later time |
| A sequence waits for the clocks' error | The same verdict comes earlier. The trigger binds every variable, so a beginning that comes later adds no values |

One mutant survives: that the key has not waited. By our reading it affects only cost. A resumed visit has the same moment, and both paths take the clocks' error from the same graph.
A trigger that asked either has a note of the answer, or meets the same unknown order again. Any other is judged from cells and witnesses, as in a first visit.
What is left is `Effort`: a new trigger could earn its allowance twice, and the time of a resumed visit would not be charged.

We also played 1,519 random scenes both ways, with a script that was not kept. They had poor clocks, losses, slow answers, histories, and values such as 1, "1", 1.0, null and an unreadable one.
The short path ran in 427, and none differed in counts, gaps, or the ids of reports and suspects. Nor did 482 more under the surviving mutant.

One wrong guess: that two patterns with a common variable must have it compared. It is then part of the key, unless another pattern of a sequence leaves it out.
