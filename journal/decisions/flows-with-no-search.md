# Correct flows need no search

**Problem.** With [slow hops](slow-hops.md) nearly every path leaves its slice, and a busy actor takes many steps while a trigger's message is on its way. Correct flows then asked questions:
73 in 1,000 messages at 200 ms, and 216 at 500 ms. The real load with such hops left gaps. The target is 3.

Each change below only ever says yes, so a witness that is missing costs a question and never a verdict.

## The design

| Change | What it does | It is paid for |
|---|---|---|
| **Routed walks** | Slice owners tell each other their extents. In each of up to 12 rounds, an open walk goes straight to the slice of its next record, up to 6 s back. Before, all went to each earlier slice in turn. A send with several keys now gets its receive for each | By the walks that are open |
| **Tallies** | An outline listed the actors that stepped, and now says how often, in three bits. If an address took at most N steps since the trigger, the event is inside, or the window is still open. An idle actor's count is 0 with no question | A slice's table is made at its first use |
| **News** | An actor keeps the latest stamp's clock that it has received. A counted step says what that was before it. If it is older than the trigger, no earlier step came after the trigger, however long the queue | A maximum for each record that receives. One more word only if the last hop took over 1 ms |
| **Lasting paths** | Rows keep other rules' events for 6 s, since a parent would be gone before its child has come | Only while over a quarter of a slice's messages come from earlier ones |
| **News in outlines** | The news of a busy actor's last step shows that a window is still open, so that its count can wait | Only for news that is over 200 ms old |

The walks over an actor's steps in earlier slices, and their hint, are deleted. The witness that older steps are not after the parent stays: news fails when another sender's later message overtakes the trigger's.

News needs no new format. Its two columns lie where a batch had its padding, and zeros there say that they are empty.

## What keeps them sound

| Danger | Guard |
|---|---|
| A later message overtakes older ones | News is a running maximum |
| A start, a mark, a read or an unknown cause brings order with no stamp | Each record but a plain receive or a send is news at its own clock. So is one after a lost record |
| The trigger is the actor's own | News is used only if node, strand or role prove that it is not |
| News is another node's clock | It is compared under the error of all clocks, and not that of the two events' nodes |
| A slice lacks a piece, or was linked under other rules | A pass forgets its tallies there. They are its own, so a late pass never reads those of the first |
| A recovery continues an actor of another name | It counts as many steps |

The property test works news out from the links by itself, so it tests the engine's use of it. `SlowFlowsTest` tests the recorder's.
In one recording of real JVMs, the news of all 19,774 steps agreed with their links.

Of eleven mutants, the property test catches six, with `LONG_MAILBOXES`. Only unit tests catch four more.
No test catches the last, which takes a thread's past before an old result for a cause. In the case that was tried, the search agrees with it, so that guard may be needless.

## What each gains

`bench/run reference --rate 50000 --nodes 14 --seconds 24 --seed 311 --hop-delay MS`. These are questions in 1,000 messages, which do not vary between runs. Each row adds to those above it, and all had the same reports.

| | 1 ms | 200 ms | 500 ms |
|---|---|---|---|
| Before | 3.2 | 72.8 | 216 |
| Routed walks, and no walks over steps | 3.3 | 70.3 | 204 |
| Tallies | 0.9 | 30.2 | 84.8 |
| News | 0.9 | 3.9 | 19.9 |
| Lasting paths | | 2.6 | |
| News in outlines, and idle actors | | | 4.2 |

At 500 ms, deadlines really break, and most of what is left fetches chains. Under `teams.rules` at 200 ms, lasting paths took 34.9 to 2.4.

The engine's time was taken with `--rate 150000 --nodes 40 --seconds 31 --seed 9173`, as `thread_ns` at second 30. Old and new took turns three times, on reserved cores of a busy machine, and had the same reports.

| | 1 ms | 200 ms | 500 ms |
|---|---|---|---|
| Before, in µs a message | 1.5 to 2.0 | 4.0 to 4.6 | 10.5 to 11.5 |
| After | 1.4 to 1.9 | 3.0 to 3.4 | 3.3 to 4.0 |
| State before and after, in MB | 26 and 26 | 27 and 41 | 33 and 45 |

So a slow hop still costs twice what a quick one does. Whole monitors (`bench/real`) were not measured.

A tape of three real JVMs with a median hop of 106 ms, copied four times, went from 84.5 to 1.4, with the same reports. `bench/run reference --tape FOLDER` judges such a tape.
Merged tapes showed two gaps for each node, with the old engine and the new alike. The benchmark's roster had the nodes join two slices before their tracks began. With that mended there is none.

## Entrances

With a third of the flows coming in through HTTP, a stream or a pool, three real JVMs, copied four times, asked 29 questions in 1,000 messages. An earlier guess was that cells list too few senders.

| Change | Whole run | Its steady part |
|---|---|---|
| None of these | 29.1 | |
| On long paths, three more places for senders are kept for the application's actors. A stand-in marks those that are left out, and no `through` passes it | 20.9 | 19 to 20 |
| A thread or a stream that reads an old result is followed back in its own order, as an actor's step already was. That shows order, and no cause | 4.2 | 1.9 to 2.2 |

Printing the cells that missed showed walks that ended at a record of the JVM's start, with room to spare. The lab's threads read an old future before each send, as many libraries do.

## Wrong guesses

- A window that the tallies showed open was first looked at again every 200 ms. For 40,000 idle actors that was 32 visits each and then a question after all, and rows grew late. `LateWithLittleRoomTest` ran out of room.
- An idle actor's trigger then watched it, and counted by questions from its first step on, as in a backlog that begins late. It now goes back to the tallies.

## What is left

- The rules of more shapes at 200 ms ask 14 in 1,000 over 150 s. Learning which actors carry their keys takes 40 s, since events that were filed before a hint still ask. They then ask under 2, but for 6 to 15 in the 20 s after the hint for long paths has lapsed, which happened twice.
- Small recordings of real JVMs ask 1.8 in 1,000 (`fast`), 2.0 (`slow`), 3.0 (`entrances`) and 1.7 (`journal`), with their reports' chains.
- [A starved application](a-starved-application.md) and [joins](both-causes-of-a-read.md) have entries of their own. With their changes, 500 ms asks 2.6, where the same command had come to 3.4.

## Are the older witnesses still needed?

Each was switched off alone, after those changes. These are the questions of the first command above, in 1.0 to 1.2 million messages.

| Without | 1 ms | 200 ms | 500 ms | Kept |
|---|---|---|---|---|
| Nothing | 1,046 | 1,784 | 2,667 | |
| The wait before steps are counted, which follows the hops | 1,046 | 2,454 | 5,075 | Yes |
| The witness that older steps are not after the parent | 1,064 | 1,784 | 2,667 | Yes. The lab's trucks have one sender, so news hides what it does for an actor with many |
