# What a sleeping or waiting key misses

The divided engine is fast because it leaves keys alone. An open step window sleeps until its actor steps, a key with a
question waits while its partition takes further slices, and a checkpoint holds both as they are. Each of these stands
for a claim: "nothing happened that concerns this key". We read the engine for every such claim, and asked what makes it
true. The property test had passed thousands of seeds by then.

## What we found

Each row has a test in `engine/src/test` that failed before its fix.

| The claim | Where it was false | Result | Fix |
|---|---|---|---|
| A watcher that was not woken saw no step | The watch began only after a question, so slices passed unwatched | Missed | A key that adds a watch late counts again |
| | After a restore, a count that was up to date set no watch | Missed | Every unwatched count sets one |
| | The steps were in a lost piece | False report | Sleep counts as quiet only where nothing was lost |
| A sweep holds every open match against a loss | The key waited, and its answer came within the same slice | Missed | Reasons that came meanwhile always bring a visit |
| A checkpoint is judged through its frontier | A sweep was still owed | `checkedThrough` too far | The frontier that is saved stops at the loss |
| The late pass knows at least what the first knew | The disks had lost a piece in between | Missed | Its holes get gaps too |
| A skipped slice's gap covers what it declares | A declared loss reached further back | Missed | The late pass states it |
| The nearest known stop is the one before a start | One monitor did not answer | False report | A partial answer forbids "no" |
| No entry means that an entity never lived twice | Its partition had lost its state | Wrongly held | The answer is unknown after lost state |
| Checkpoints form a chain, under known rules | Nothing checked either | State dropped with no gap | Each names the one before, and its rules' version |

## Why the first tests passed

Two of these tests passed on the faulty engine at first. A lost piece starts late checking, whose restore sweeps every
key, and so hides any fault of a sleeping one. Those tests now use a declared loss, or a second loss after the copy. A
third passed because the tests' `isUnderGap` ignored a gap's nodes, so one node's gap covered the other's triggers.

## What a round costs

One random case (seed 942002185) looked like an endless loop. It ended, after 4,900 rounds of answers. Each round judged all the key's triggers
again, at 10 ms a time, and charged that to their rules' budgets. The times are single runs of that case, on two shared cores.

| Change | The case takes |
|---|---|
| None | 44 to 52 s |
| Until the last round, judge only the triggers that asked | 13 s |
| Also let one trigger's sets of values ask side by side | 5 s |

The orders within a sequence are still asked one by one: the first that holds usually spares all the others.

## Options that we did not take

- **Count again after every wait.** It needs no list of watches. But the count is itself a question, so with answers
  slower than a slice the key would never stop asking.
- **Doubt an old hand-off after any loss.** With 400 nodes some loss lies in every day, so no old ack of an entity that
  has moved would count. The owner instead doubts only if it has not seen the entity start where it now is. A start and a
  stop that were both lost, on a third node, remain unseen.
