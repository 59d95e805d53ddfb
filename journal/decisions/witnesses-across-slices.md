# Witnesses are completed across slices

## The problem

A cell's witnesses came from its own slice alone. With hops of 1 ms, few chains cross a slice's start. On a busy machine hops take tens of
milliseconds, most chains cross, and each then costs a question of some tens of microseconds. Five local monitors at 750,000 messages
a second spent over half of their time on questions and their garbage, fell behind, and never came back.

## The options

| Option | Verdict |
|---|---|
| One monitor owns several slices in a row | Not built. Its work comes in lumps: a second of a burst on one machine takes longer than the 2 s that a report may |
| Each slice sends the next a table of its open ends | Not built. It cannot know which sends are still under way, so that is nearly every record |
| A slice holds its cells until the next is linked | Not built. It adds 100 ms, and mends only one crossing |
| A lighter question, asked by the key that needs it | Not built. The key would still wait and start again |
| **The slice's owner sends all its unfinished walks to the owner before it, in one message** | Chosen |

A walk's whole state is its cell's parent, flags and senders, so the reply is written straight into the cell. The same message names
the receives whose sends are earlier. Their keys come back, and the key owner completes the cell that it already has.

Witnesses only ever say yes, so nothing waits for them longer than 500 ms, and a slice with under 32 open ends does not ask.

## The numbers

| | Before | After |
|---|---|---|
| Five local monitors at 750,000 a second, on 7 cores | Collapsed, on cores that other work also used | 2.7 cores, and no time put aside |
| `bench/run reference --awkward`, at 100,000 a second, in turns: ns a message | 4,540 | 3,950 |

The first row is not a fair pair, and the second was a disappointment. Counting the questions showed why: in the awkward load nearly
all are for the third of the acks that reach their shipment by keyless messages, which no witness covers.

The wrong guess was that a record's mark had to name its key exactly. A wrong parent is simply not found in the row. So 11 bits do,
and an earlier slice needs nothing but its decoded records to go on with a walk.
