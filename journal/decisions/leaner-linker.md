# A leaner linker

## The problem

At the reference load, linking took 510 ns a message and the `slices` thread 105. The aim was under 300 together.
In the engine alone, linking's 530 ns were: decoding 140, the loop over all records 80, matching 85, witnesses 150, the index 30, and the rest 45.
Reading ahead for the walks alone took 70, or 90 ns for each record that it touched. So its misses hardly overlapped: each hop had to look its cause's position up first.

## How it was measured

Other work crowded the machine, and the same code took from 290 to 500 ns within minutes. So each variant had a class loader of its own in one JVM,
and they linked the same 20 slices in turn (750,000 a second, 200 nodes, seed 71). Three copies of one build then agreed within 3%.
The figures are ns a message by the thread's clock, with decoding, for three rounds of 50 slices. Only those in one row can be compared.

| Change, by itself | Before | After | Kept |
|---|---|---|---|
| `PieceScan` and `Hops`: loops with few branches, and walks over 16 bytes a record with causes as positions | 399, 498, 423; 484, 451, 381 | 367, 450, 387; 425, 398, 338 | Yes |
| Steps are counted back while their piece is in the cache | 425, 398, 338 | 406, 379, 318 | Yes |
| The index is built by counting into buckets, with no probing | 310, 290, 302 | 289, 269, 284 | Yes |
| An event's key is hashed once for all its patterns | 440, 418, 414 | 436, 414, 409 | Yes, though within the noise |
| No call inside the loops over all records | 436, 414, 409 | 435, 407, 407 | The same |
| Lists made in their size, and one branch less in the walk | 435, 407, 407 | 435, 416, 417 | Only the lists, which allocate less |

The first row has two runs. [Matching by table](many-rules.md) gained nothing under the reference rules: 547, 541 and 523 before, 530, 529 and 530 after, in two JVMs side by side.

Five real monitors on a quiet machine then took 420 ns for linking and 66 for `slices`, in one run at 4593ae9c, which has the batches' columns too. **So the aim is missed.**

`Digests` was equal on 400 seeds for the table, and on 150 for the last three rows. For the first row it was equal on 299 of 300. The other had no fault, and its chain showed other events,
probably because a send with several receives now has the earliest in a piece as its witness, and not the latest. The tape's 986 reports kept their ids and their chains' events.

## What failed, or was not built

| Idea | Finding |
|---|---|
| Cells packed as checkpoints are | 24.9 bytes a message become 15.4, for 27 to 31 ns to pack and 29 to 31 to unpack. The network costs about 3 ns a byte, so it would lose 30 ns. Keys and actors are hashes, which do not shrink |
| Followers in lists by position | The whole index now takes 3% of linking, and the archive needs the same keys anyway. The lists would take 5 bytes for every record, where an entry takes 4.5 for one that has a link |
| Cells written once, with no draft | The last copy is 1% of linking. A cell's length is known only after its walk |
| The JVM's default inlining, or its default limits on traps | No difference showed beside the noise between processes |

## Wrong guesses

- That mispredicted branches were most of the loop over all records. Without them its share is about the same, since it now does all the work for every record, and writes `Hops` too.
- That conditions cost much under the reference rules. They were under a twentieth of linking.
- A first profile blamed allocation for a sixth of linking. That was the first touch of a new heap.

## What is left

The profile is flat. Of linking, decoding is 27%, the walks and cells 22%, matching 17%, the scan 13%, the archive's keys 5%, `ClockFalls` 3% and the index 3%.
Each record is written four times: as a piece's columns, into `Records`, into `Hops`, and as keys. A decoded slice takes 114 bytes a message.
The next step would be to keep only `Hops` and the packed pieces, and to decode a piece again when a question reaches it.

## A second pass

Linking still took about 380 ns in real monitors, and the aim was half. **That is missed too: the gain is about a fifth.** These were [measured as the agendas were](agendas.md#how-it-was-measured), once each.
A message has 1.43 records, 9.9 packed numbers, 0.31 cells, 0.75 hops of walks and 1.67 keys in the index.

| Change, by itself | Measured | Before | After | Kept |
|---|---|---|---|---|
| A record's type and the kinds of its links come from a table by its form | `Decoder.put` | 39 | 24 | Yes |
| The scan writes a byte of flags, and lists are picked from 64 of those at a time | `PieceScan` | 55 | 43 | Yes |
| Four narrow numbers are unpacked from one read | Columns | | No difference showed | Yes |
| Events that fit the same routes share a `Filing`, and values are packed in words | `Events` | 65 to 73 | 48 | Yes |
| The ends of the 60 partitions' arrays are read before cells are written there | Witnesses and cells | 111 to 117 | 88 | Yes |
| All hops are swept into the cache before the walks | The same | 164 | 153, as the rest of linking in that run | No |
| A legend's new forms go to its end, twelve at most | Legends, in a run's seconds 5 to 10 | A tenth of linking | A twentieth, on another tape | Yes |
| A text's holes are filled eight at a time | Spelling text ids | 97 | 80 | Yes |

Without the last two, linking went from 467 to 386 ns. With text ids it went from 704 to 601, and under `teams.rules` from 1,159 to 994.
A quarter of all pieces had brought a changed legend even after 20 s, since rare forms keep turning up.
Two thirds of what spelling still takes is the hash of each text, which goes letter by letter and cannot change, since gaps name its partitions.

We had blamed the walks for their share of the profile. Much of it was the wait for earlier writes to 60 cold places, which the profile shows at whatever comes next.
