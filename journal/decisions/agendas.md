# Agendas: planning a visit once for each shape of row

They have since been [deleted](plain-triggers.md).

## The problem

Judging took 538 ns a message in real monitors, against a [limit](roofline.md) of 65. The aim was half. **It is missed: the gain is about a tenth.**

A message of the reference load brings 0.074 visits with news, each to a row of about 8 cells and 14 uses, and brought 0.025 by a timer.
Three kinds of row made up four fifths of the first, and nearly all of the second only dropped what was left of a finished flow.

## How it was measured

The machine was crowded, and one build took from 1,070 to 1,930 ns. So several builds ran in one JVM, each with its own class loader, and took each slice in turn.
Each was five monitors' engines, with a checkpoint every 3 s. The figures are ns a message of thread time, divided up by async-profiler. Only those of one row compare, and **each is one run.**
The small tape has 300,000 messages a second (seed 812), and the large one 1.5 million (seed 811). The builds of each row gave the same counts and report ids.

## Each change by itself

| Change | Measured | Before | After | Kept |
|---|---|---|---|---|
| A row with nothing left but events that expire is dropped by its timer, with no visit | Timers, small | 95 | 75 | Yes |
| The same for a flow whose end was just dropped, which still had one timer | Timers and storing, large | 79 | 64 | Yes. Rows take a tenth more memory |
| Tighter loops for parsing, the index of uses, tidying and compacting | Visits with news, small | 315 | 300 | Yes, though within the noise |
| Keys with like cells are visited together | The same, large | 291 | 286 | Only with the next |
| A key's new cells are put in the order of their clocks | The same, small | 187 | 171 | Yes. Grouping takes 7 more |
| Agendas, with cells as they come | The same | 180 | 163 | The 1,024 shapes did not suffice |
| Agendas, with sorted cells | The same | 171 | 147 | Yes |
| Like keys together, after those two | The same | 147 | 136 | Yes |
| [Agendas by exact layout](../../experiments/agendas-by-layout), which also replace parsing, tidying and compacting | The same, large; small | 178; 215 | 186; 254 | No. Of that, making agendas took 15; 27 |
| Rows in huge pages | Taking slices, large | 258 | 252 | No |
| No safepoints in counted loops; also no unrolling; the default limits on traps | All judging, large, in four JVMs at once | 675 | 680; 682; 675 | No |

All that was kept, but for the second row, took judging from 406 to 363 ns on the large tape, before any row had expired.
With text ids it went from 732 to 687, and under the hundred rules of `teams.rules` from 1,868 to 1,815, both at a low rate on crowded cores.

## The design

An `Agenda` is made from the slots and states of a row's uses, and from which cells are new. It says of each trigger whether it should rest, wait or hold, and by which events.
`AgendaJudge` tests that with the same `Witnesses`, `StepWindow` and `Coverage` as the other paths, and with the worst error of any clock in place of a window's own.
A trigger that fails a test goes on to the [quick visit](quick-visit.md) untouched. Rules whose rows have endless shapes get 1,024 new agendas in 10 s on each thread, and otherwise pay for one hash.

## Wrong guesses

- **That fewer instructions would be faster in proportion.** A list of five tests and a copy took as long as tidying and compacting together. Finer shapes make for more agendas, each of them colder.
  Our best explanation is that a visit mostly waits for memory. The machine has no performance counters, so that is not shown.
- **That sorting keys would end mispredicted branches.** Cells came node by node, so like flows made unlike rows. We first concluded that branches did not matter.
- **That a hash of 64 bits could stand for a shape.** Its seed was 1, which a first use of slot 1 cancelled. Two shapes then shared an agenda, and seed 140020003543 crashed a monitor.
  It could as well have held a broken trigger. 850 random cases had not shown it. Shapes are now compared in full.
- **That a sequence needs no guard of its own.** `QuickJudgeTest` caught a missed violation where only the earlier event binds a variable.
- That builds in one JVM can be compared on any cores. Untouched code differed by 14% until all ran on one. The first, third and fourth rows are from before that, on two cores.

## Is it right?

`lab/conformance/run compare` gave equal findings with and without the short paths in 550 cases. `AgendaTest` plays rows whose shape promises more than their clocks, values or witnesses keep.

We broke 27 of the agendas' conditions and two of expiry, one at a time. 28 are caught, and are in `mutants/`. Nine of those needed further scenes or random cases.
One survives, also 500 random cases: that an event is not past the frontier. The scene that shows its need in the quick visit is stopped here by the same test of the history's end.
Both paths let rows expire, so comparing them says nothing of that. Some conditions have no mutant, among them those for crowds, retired clauses and a change of rules.

## What is left

No part of judging has more than a tenth of it. Reading rows ahead takes 20 to 25 ns, though its misses should overlap. Chains and searches take 35 to 80, checkpoints 40, and the homes of entities 17.
A further halving would need fewer cells or smaller rows, and not a faster visit.
