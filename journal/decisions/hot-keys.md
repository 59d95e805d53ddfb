# A hot key is judged by walking from the trigger

## The problem

A `caused by` rule with no key reported 22 of 141 violations at 60 triggers a second. Each trigger was held against every event in its window, with a
question and a note for each pair. At 30,000 a second, a window of 30 s also holds 900,000 events, and a row has room for about 50,000.

## The options

| Option | Verdict |
|---|---|
| Split the row by time | The pairs remain |
| Give each trigger its own row, and match on the slice's owner | It serves only `caused by`, and a second matcher would have to agree with the first |
| **In a crowded row, choose the candidates differently, and judge them as before** | Chosen |

1. Witnesses name the likely events: the trigger's parents, or the nearest of its own actors. That settles nearly every trigger with no question.
2. Otherwise the engine walks through all that is related to the trigger in its window, and tests each record against the pattern. A forward clause waits for its deadline first.
3. The walk needs no row, so the row keeps only recent events. The oldest that stays is marked. A loss in the coverage would have cost the partition's other keys their verdicts.

A key that waits only gathers events, 550,000 words a second here, so its partition takes no slice while the row is over a third full.

## What was measured

One monitor on three cores that it shared with the simulator, `hot-keys.rules`, 250,000 messages a second for 30 s after a ramp of 20 s: each of the two rules
had 30,000 triggers a second. All 590 violations were reports, the slowest after 0.7 s, with no gap, on 0.4 cores. That is one run.

Random cases seldom have 64 events under one key. Setting the threshold to 1 and 2 ran the new path in all of them, and found no false report or miss. It found:

- **Needless gaps.** A walk is in doubt after any loss in its window, such as a node's exit, where a search for one pair may not be. A small crowd now falls back to pairs.
- **A trial that lost its window** when its values were read, so events outside it took the three places in the report.

A forward `must not` gains nothing. Its violation is due within 10 s of the forbidden event, so it cannot wait for the deadline, and walking from every open trigger again and again costs more than the pairs.
