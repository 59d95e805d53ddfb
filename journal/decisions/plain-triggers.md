# Plain triggers, and the end of the agendas

## The problem

[Agendas](agendas.md) planned a visit once for each shape of row. They were 450 lines with 27 mutants, and had been measured only on simulated flows, whose shapes repeat. They were to stay only if they gained 3% on real traffic.

Each figure is ns a message in the key owners' turns and checkpoints, from one run of [builds side by side](cost-of-judging.md#the-instrument). Only those of one row compare.

## The options

| Option | Load | With agendas | With this | Outcome |
|---|---|---|---|---|
| No agendas, so that every trigger takes the [quick visit](quick-visit.md) | Reference | 571; 575 | 594; 593 | Agendas gain 2% of the engine, and about 1% of whole monitors |
| | Real, fast | 933 | 951 | 0.9% of the engine. **They are deleted** |
| [A shortcut inside `QuickJudge`](../../experiments/judging-side-by-side), for one event well within its window | Reference; real | 575; 912 | 586; 910 | As good as agendas, in 35 lines |
| **`PlainJudge`**, set against that shortcut | Reference | 547 | 508 | Kept. 3.7% of the engine |
| | A hundred rules | 1,449 | 1,345 | 3.7% too |
| A recorded program for each exact layout | | | | Not built [again](../../experiments/agendas-by-layout) |

`PlainJudge` came with tighter loops for the index of uses and for tidying, which have about 6 of those 39 ns.

It takes a clause that one event holds, with no sequence, `unless`, `through` or `distinct`. It decides a trigger with no event yet, or with exactly one. It needs no shape: the row's index names that event.
Under the reference rules it leaves about one trigger in twenty to the other paths.

## Why not a program for each layout

We counted the exact layouts of the rows that were visited, with every head, use and flag.

| Load | Layouts | Visits in the commonest 1,024 |
|---|---|---|
| Reference | 2,777 | 99% |
| A hundred rules | 7,523 | 98% |
| `more-shapes.rules` | 12,174 | 97% |
| Real, fast | 10,367 | 89% |

A program would spare the parsing, the index and the tidying of the visits whose triggers are all plain. It could not spare the witnesses, the values, the steps or the ended histories.
By the profile those visits now cost 80 ns a message, and would cost 35 to 40. That is 3% of whole monitors on the simulator and less on real traffic, for a second copy of the tidying.

## Wrong guesses

- **That a visit mostly waits for memory,** as the entry on agendas supposed. We ran each visit twice on one row. The first run took 1,200 to 2,350 ns, and the second, with everything in the cache and every branch just seen, still took 950 to 1,480.
  So about two thirds are instructions. Memory is the larger part only in a partition's first 16 visits of a slice.
- **That the shortcut would be enough.** It spared the window, but each trigger still passed five classes, and each of those looked up its slot, its cell and its state again.

## Is it right?

`lab/conformance/run compare` gave equal findings with and without the short paths in 1,399 of 1,400 cases. Seed 7000000078 differed in its gaps and counts, and both of its runs pass the verifier.
Traces of both are the same until the general path asks about an order that the short path did not need. No verdict is wrong, and two things follow from that question:

- The case has a slow network, so every later message comes at another time, and other records come too late. That changes the counts.
- We took that for all of it, but the gaps differed on a prompt network too. A silence ends at the same moment in both, and its gap is widened by the clock errors known in that turn: 240 ms in one run, and none in the other.

So `compare` now demands that both paths pass the verifier, which it did not before, and equal findings on a prompt network, but for the exact end of a silence.

`PlainJudgeTest` has the agendas' scenes and two more. Two guards at first had no mutant:

| Guard | Found |
|---|---|
| The clause's budget is not spent | It is deleted. Without it a plain trigger is rightly held, at less cost than its gap |
| The row has no notes | We had read it as needless, and were wrong. A trigger that has waited for an undecided end of its history needs it, and `plain-notes-ignored` is now caught |

`compare` then passed 400 cases from five ranges of seeds. `mutate` caught all 117 mutants, in three runs by name on builds from ccd5a195 to 6406c275.
It first missed two. `snapshot-drops-an-event` no longer compiled. `search-by-news-skips-own-event` needs an actor whose identity changes under a new hash, and has a scene now.
