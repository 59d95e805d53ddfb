# Searches for correct flows kept a flood going for ever

## How it showed

On [a hundred Pekko JVMs](../../decisions/many-machines.md), cold JVMs broke one rule's deadline often for five seconds. That clause gave way, and never came back.
Two minutes later it had left 999,683 of 1,281,564 triggers unchecked, though it was broken about ten times a second and 60% of the monitors' cores were idle.

## The cause

While a clause floods, each trigger that needs a search is charged to the allowance for chains, even if it is refused. Nearly every trigger of this clause needed a search.
So correct flows kept the allowance spent, and a spent allowance is what a flood is known by. Late checking waits for a second of calm, which never came.
The simulator hid it, since its correct flows have witnesses and need no search.

## The options

| Option | Verdict |
|---|---|
| Charge no refused search | Not built. A true flood would get all its searches back about once a second |
| Keep each clause's share of searches that end in violations | Not built. While searches are refused, there is nothing to measure |
| Give searches up only for 5 s after true violations alone have overspent the allowance | Chosen. A true flood shows itself again after at most 900 violations |

`FloodTest.searchesThatGiveNoReportDoNotProlongAFlood` fails without the change.
