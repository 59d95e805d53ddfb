# What a message costs on real monitors

## The problem

The engine's benchmark took 700 to 800 ns for a message. Five real monitors on virtual machines took 3,700, at the reference load, against a goal
of 1,000. We had put the difference down to cold caches, and had not tested that.

## The machines

The same benchmark took 1,100 to 1,240 ns on one of those virtual machines. A small loop ran there in 0.45 to 1.06 s, in two clear groups, which we take
for a busy or an idle sibling thread on the host. So the guess was wrong: **the engine is no slower in a monitor than in its benchmark, and those cores are
slower by up to two times.** Their tunnels take another 6 ns for each byte, outside the process.

## Counting before tuning

The profile was flat, with no method above 2%. Counters said more. These are for one of five monitors, in each second.

| What | Before | After |
|---|---|---|
| Keys that asked whether an event came before the end of its history | 5,400 | 0 |
| Keys that asked about a busy actor's older steps | 900 | 90 |
| Records sent in answers | 80,000 | 6,000 |
| Bytes of pieces; of checkpoints; of cells | 15 MB; 10 MB; 8 MB | The same |

The benchmark had hidden both kinds of question, since its clocks are exact and its hops take 1 ms.

**The end of a history.** An invoice is followed by the delivery within the clocks' error, so their order had to be shown. A history's cells had no
witnesses, since they were "used by their time alone". They now have them where a clause's window ends with the history.

**A busy actor's steps.** A busy truck takes five steps while the release is on its way. Whether those came after the release is a search, and its answer is
nearly always no. The slice's owner now makes that search itself, over at most 128 records, and sets one bit. The bit says nothing if a clock may have fallen
or a link is missing. A release in the slice before still costs the questions, and so slow hops still do.

## What else was tried

Nanoseconds are from `bench/run reference`. The variants of each group ran at the same time on the same four cores, since runs in turn differed by more than any gain.

| Change | Result | Kept |
|---|---|---|
| Draft each cell while its piece is in the cache; match plain patterns by their values' codes, with no boxing; read varints without branches; copy cells once | 602 to 591, while other work added losses by node and the search above. We had expected 15% | Yes |
| Force the varint reader inline | 591 to 589 | No |
| Huge pages for the state outside the heap | 591 to 592 | No |
| The parallel collector | 591 to 556 | No: its [pauses](monitor-jvm.md) look like deaths |
| Awkward load: look among an ack's first 12 effects for an actor that the release's witnesses name, and keep that as a witness | 2,640 to 1,410, and 35 million records in answers to 4 million | Yes |
| Send no cells again within 300 ms | A third of all deliveries on 20 monitors had been retries that crossed their answer | Yes |
| Seek no witness that is over 12 slices back, by its node's pace | Timers of long ago had been sent to six slices in vain | Yes |
| Size the tables before a checkpoint is read | Keys in the order of their hashes piled up in a growing table: 2% of a monitor that was taking over | Yes |

The first version of the awkward load's shortcut was unsound. It put the later effect in place of the ack's first receive, and a rule with `through` would
then have passed a ledger unseen. The cell now says that its receive is indirect.

These were worked out and not built:

| Idea | Would save |
|---|---|
| Pack the words of cells and checkpoints | A third of their bytes, since actors' identities are random. About 4% of a machine, and nothing in the process |
| Count the intake's own copy as the third | A third of the relayed bytes. A takeover would then gather each slice from every monitor |
| No ping before each batch | Two packets in three from agents. The ping is what shows a [frozen clock](recorder-clock.md) |
| Fewer methods for the optimising compiler | It takes 5 s of a monitor's first minute, and no method takes over 0.3 s |

## Small heaps

Under overload a 256 MB heap still ran out in 3 runs of 9. Live objects by their origin showed 42 MB in the arrays of linkers and decoded slices, where 15 were
planned. Idle linkers kept the arrays of their largest slice, spare records were not counted, and an index that searches kept in use was never dropped. All three
now count against the slices' memory.

## What is left

[The roofline](roofline.md) has each stage's distance from the hardware's limit. No single part is large. Reaching a million messages a core-second would take all of these, and they are each a new design:

- Every record is decoded, indexed and archived, though three quarters of them fit no pattern and few are ever asked for.
- Checkpoints move about 33 bytes a message, since a row that gains one cell is written whole.
- [Slow hops](slow-hops.md) bring the step windows' questions back. When the simulators' machines were saturated, the monitors' cost trebled.
