# What each rule costs

An operator with a hundred rules could not tell which one made the monitors busy. One visit of a key serves all its rules, and one cell may belong to several.
The figures had to add no work for each message.

| Figure | Chosen | Not built, and why |
|---|---|---|
| Processor time | The judging threads' time, read once a second. `Effort` already timed searches and chains. The rest is divided by the events of about four keys in each partition and slice | A stopwatch for each trigger costs about as much as a quick visit. Dividing by triggers would hide a rule with few triggers and many look-back events |
| State | 200 rows of each partition, drawn by their length, so that a hot key is never missed | A count kept at each store needs each row parsed twice. Reading all rows, as the census does, would cost about 4 ns a message, and the sample under 1. Both are estimates |
| Questions | Those that a trigger adds before it waits | Counting where they are sent sees repeats too, but no longer knows the rule |

Linking and answering count for no rule. A rule with many narrow conditions costs the linker something, and these figures do not show it.

`RuleCostTest` demands that two rules with events in the ratio of three to one get time and state in that ratio, within 15%. What the sampling costs was not measured.
