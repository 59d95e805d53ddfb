# A walk follows both causes of a read

**Problem.** What a callback sends has two causes: the result that it has read, and the step that set it up. A walk for witnesses followed only the result.
On Eclipse Ditto the key's event often lies behind the set-up, so four of ten healthy rules asked for every trigger.

| Option | Finding |
|---|---|
| Follow the set-up instead | Tried earlier: it cured two rules, and made two others ask |
| Two parents in a cell | Not built. Every cell and row would pay a word, and each proof would become a search |
| **At the first such read, search both ways, latest record first, and walk to the first event of the key** | Chosen |

`Branches` only chooses the way. The walk then takes it as it already took the way past an old result, so the rules for a cell's flags stand once.
The search stays in its slice and ends after 256 records. It leaves out a thread's or a stream's own past, which may be any other work.

One recording of Ditto, with 341 writes and 117 new things, was played to the engine before and after. The 15 reports were the same.

| Questions a trigger | Before | After |
|---|---|---|
| `answer-only-when-stored` | 1.00 | 0.01 |
| `stored-is-published` | 0.99 | 0.01 |
| `request-is-answered` | 2.06 | 0.56 |
| `policy-before-thing` | 3.01 | 1.85 |
| The other six | 0.02 at most | The same |
| All questions | 2,847 | 1,530 |

We take what is left for requests that cross a slice's end, which at 20 a second are too few for an exchange of witnesses, and for a `through` with more senders than a cell lists. Neither was proved.

The property test catches a walk that takes any step's previous record for a cause, in 5 of 600 cases. It misses one that turns at the event itself, which `SlowFlowsTest` catches.
A mutant that turned to the record just before the read survived, and was replaced: that record is nearly always the right one.
