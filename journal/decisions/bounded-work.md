# Bounded work between two looks at a budget

**The problem.** The budgets counted records, events and keys. A collection makes each of those up to a thousand times as large, and a sequence multiplies that.
A monitor's successor takes the same slice or key, so one input stopped monitor after monitor:
[in linking](../bugs/overload/collections-crowd-a-slice.md), [in judging](../bugs/overload/one-trigger-stalls-a-monitor.md) and
[in stories](../bugs/overload/story-of-large-events.md).

**The choice.** Count bytes and elements inside the loops, and give up only what is over its budget.

| Where | Limit | Beyond it |
|---|---|---|
| One slice (`CellRoom`) | 6% of the free heap in cells, or 40 million elements tried; then a reserve | The slots that crowd it lose their further events |
| One try at one trigger (`TriggerBudget`) | 16 million units of work; 60,000 sets of values | That trigger is unchecked |
| | 60,000 events in chains | It is put off under a gap, and goes on later |
| One turn (`ElementWork`) | 20 million units for all triggers that read over 10,000 elements; 3 million a second while the monitor is late | Those triggers are put off under a gap |
| A search's pairs of records | They count as elements, in the two budgets above | The same |
| Chains (`ChainRoom`), and fetched records (`FetchedRoom`) | An eighth of the free heap each | Their triggers are put off under a gap |

A test that spends 16 million units took 2.6 s on shared cores. That lets two collections of 1,000 elements be compared, which takes 4 million, and keeps a turn
well under the 5 s after which the leader acts.

`AtTheLimitsTest` draws rules and messages at the documented limits, and measures what each slice allocates. It showed that a count of steps is not enough. A sequence of
three collections kept within its budgets, and took 29 s and 29 GB of garbage. Sets of values were hashed as lists, so pairs of small numbers collided. With `ValueSet` it takes 5.5 s.
The test's first ceiling, 4 GB, was a guess, which two other cases exceeded at 4.2 and 5.7 GB. It is now worked out from the budget of a turn.

**What lost.** These were weighed, and not built.

| Option | Why not |
|---|---|
| Charge the elements, and keep the cubic loop | Collections of 300 elements, which were decided, would get gaps |
| Throw from every charge | Values are also read between taking a suspect off its list and saying so. The budget is looked at only where giving up loses nothing that was said |
| Only `Effort`'s limit for a turn | It is for each clause, and a rule has up to 32. It also exempts a cluster's only rule |
| Replace the limit of 60,000 events in `Beginnings` | That one keeps the values that it has found, and a hot key could take 250 times as long before its gap |
| A time-out | A replay would give other verdicts, and a pause would make gaps |

An input that misses every budget is [given up after two monitors](runaway-work.md).
