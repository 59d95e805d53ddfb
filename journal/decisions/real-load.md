# Real traffic at the reference load's size

**Problem.** Every figure at 400 nodes came from the simulator. Real JVMs need about 170 µs a message, so a real run of that size would take some 255 cores for the application alone.
The one run of 100 JVMs was never verified. [`bench/real`](../../bench/README.md#real) records as many JVMs as fit on one machine, and multiplies their batches.

## Choices

All the options that lost were weighed on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| Where are batches taken? | At a stand-in for the monitors, which the benchmarks of the agent already had | A tap in the monitor puts code for measuring on its path. Agents go round a proxy as soon as they reconnect |
| Where do UUIDs come from? | The copier makes them from the lab's text ids, and the agent's own writer packs them | UUIDs in the application would need a new form in the ground truth, which release 0.7.0 can neither write nor verify |
| What is verified? | Each copy by itself, against the one log, by the unchanged verifier | A log of all copies would need about 21 GB of heap for the burst |
| How do gaps' key ranges map back? | A UUID's last digits are searched until its partition is the recorded id's, turned by the copy's number. That takes 60 tries on average, once for each id | Teaching the verifier about copies. Keeping the same partition would pile each hot key's copies on one owner |
| How is an application starved? | By seeded backlogs in a proxy | Crowded cores give another load on each machine. Stopping the JVMs by signals would fall between the log's and the agent's readings of the clock, which the verifier takes for a false report |
| How is 0.7.0 measured? | The same sources, compiled against its jars, with a small patch | A frozen copy would silently miss each later change of the method |

The search for digits is exact only for keys of one value, which all the reference rules have.
Late checking says how many triggers it left in all copies together. Each copy is charged its share, so `neverCheckedShare` is an estimate where that number is not 0.

**Is a copy faithful?** Two small recordings were written again with their own ids. No step, cause, previous record or identity differed, and the sizes differed by 0.01 and 0.03%.
`CopiesVerifierTest` has the engine judge three copies, and plants a miss, a wrong report, another copy's id, another copy's node and a report of no copy. Each must fail.

## What went wrong on the way

- **Some clocks are not in a record's clock.** The player shifts a tape to the present by its headers alone. But a call's records have clocks in fields, and so has a dated past.
  The first run of `entrances` passed with those five days ahead, which can only remove doubts. Such a tape is now made for one start time, and the player keeps to it. It is copied twice, first to learn how long that takes.
- **25 JVMs with a journal do not fit on 32 cores.** They held the rate in the measured seconds, so that check passed, but 1% of hops took over 9 s and the run had 14% fewer messages. Hops are now checked too, and `journal` records 10 JVMs. That number has not been tried.
- **Two runs lost their figure,** because it was printed only after verifying, and they were broken off: `journal` after 6 minutes of that, and `starved` after 1. It is now printed before as well.
- **Translating gaps was slow.** In stack samples of a small starved run, much of the time went into the search for digits, for each key of each version of each gap, in every copy. Keys and reports are now translated once. The gain at full size has not been measured.

## Release 0.7.0

One run each, on 32 idle cores. `fast` passed, at 262,000 messages a core-second. `slow` gave 110,000 with 19% of its triggers under a gap, and `entrances` 116,000 with 7%. [Later runs](linking-real-traffic.md) have their own entry. These are ns a message. Threads that ended meanwhile are missing from the rows, but not from the total.

| Thread | Simulator | `fast` | `slow` | `entrances` |
|---|---|---|---|---|
| Keys, and its helpers | 552 | 872 | 4,018 | 2,789 |
| Linking | 248 | 282 | 1,102 | 1,414 |
| Slices | 95 | 136 | 1,408 | 1,231 |
| Network and exchange | 400 | 718 | 1,135 | 967 |
| Archive | 104 | **599** | 584 | 471 |
| Log and checkpoints | 55 | 203 | 134 | 238 |
| Collector | 16 | 41 | 226 | 941 |
| All | 1,912 | 3,814 | 9,111 | 8,613 |
| Bytes a message in batches | About 20 | 29 | 32 | 34 |

The guess from three JVMs had been that real traffic costs 1.3 times the simulator's. It is 2.0 times, and the archive is the largest single part of the difference. Whether UUIDs, the records or the silences cause that was not separated.
The host withheld 600 core-seconds during the run of `fast`, against 7 for the simulator's, so repeat it before trusting the ratio. That may also be why its hops have a long tail.

In `slow` and `entrances` most gaps say that a rule takes more than its share of the work. With 85 and 67 questions in 1,000 messages, both ask several times what six JVMs' copies had in the engine alone: 15 and 21.

The recording of `starved` had hops of 0.54 s at the median and 7.1 s for 1%. At 12 nodes and 16,000 messages a second, on crowded cores, two runs left 56 and 88% of the triggers under a gap, with nothing false or missed.

## What still flatters

- No search leaves its copy, so the largest has 25 nodes.
- With a tenth of the trucks, the busiest gets about 13% of what the whole load's would, by Zipf's law. It would be 9% with all of them.
- Clock errors are declared, and the clocks are not really off.
- A proxy's backlog lies before a JVM, and not in its mailboxes.

One thing is harsher than life: the lab reads a future for each send, which makes about a third of all records.
