# Slow hops and step windows

## The problem

On [a thousand small machines](scale-runs.md#the-thousand) a message cost 4.5 times as much as on fast ones, and we had only inferred why.
The engine's benchmark could not show it, since its hops take 1 ms. It now has `--hop-delay`, which gives each node a delay of its own, from 1 ms to twice the mean.

```
bench/run reference --rate 500000 --nodes 140 --seconds 70 --hop-delay 200
```

| Mean delay | Nanoseconds a message, side by side on busy cores | Questions |
|---|---|---|
| None | 1,100 | 44,000 |
| 30 ms | 1,500 | 409,000 |
| 200 ms | 5,500 | 8,462,000 |

A sample of the stacks from which questions were asked showed two sources.

- **Counting, 72% at 200 ms.** A trigger whose event had not come within 200 ms had its actor's steps counted. That lists the steps, searches for the first that
  is after the trigger, and asks for the actor's incarnations. Nearly always the event then came, and the count was in vain.
- **Admitting, 22% at 200 ms and most of them at 30 ms.** The event has come, but its actor's older steps lie in an earlier slice, or are later than the trigger by the clock.

## The options

| Option | Why not |
|---|---|
| Always wait 1 s | Every step violation would be reported 0.8 s later, and a partition would vouch that much later, on fast networks too |
| Wait for a percentile of the delays | A quiet system with a few slow events would wait longer, where counts cost nothing |
| **Wait until at most five counts a second and partition would have been in vain** | Chosen. It bounds the waste itself |

The wait is at most 1 s, which is what lies between putting time aside and the leader's gap for overdue checking.

A violation can be settled while its trigger waits, so the partition must not vouch for that time. The margin follows the longest wait that any trigger may still have.
That is the part which is easy to get wrong: the wait falls while old timers are still set, a key can wait for answers for longer than a period, and a checkpoint
does not say what its triggers' wait was. Two of the tests in `SlowHopsTest` fail if the margin is only the present wait.

## What each change gains

Each pair shared one core, at 200 ms, and the figures are for seconds 10 to 30.

| Change | Before | After | Questions in 30 s |
|---|---|---|---|
| The wait follows the delays | 6,190 | 3,120 | From 3,097,000 to 664,000 |
| Read ahead for the witnesses that cross a slice's start, and for late first receives | 2,860 | 2,710 | The same |

At 30 ms the first changes nothing. The second gains 1% at most, there and on the awkward load. The reports of the first 20 s were the same with and without both.

## What is left

Hops of 200 ms still cost three times as much as fast ones, and the run on a thousand machines has not been repeated. Hops of over a second bring the counts back.

The rest is admitting. The walk back over an actor's steps could go on in the earlier slice, as the walk over causes does. From the counts of questions, we estimate that
this spares the cheaper two fifths of those triggers. For the others a busy actor did take five steps while the message was on its way, and only a search shows that none was after the trigger.
A pause in that search keeps a set of open records, and not one, so it does not fit the exchange of witnesses.
