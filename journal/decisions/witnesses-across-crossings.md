# Witnesses across a crossing

## The problem

A read names no cause, so a cell's walk ended there, and every correct flow across Kafka or a journal needed a search: 3 to 14 questions each.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Join reads to writes in the exchange between slices' owners | It reaches six slices back, and a journal is polled every few seconds |
| Give the write's position to the earlier event's cell | It cannot see a second write with that position and proof, which a search takes for no link |
| **Each slice's outline lists its writes, and each monitor keeps the latest 180,000 entries** | Chosen. Every monitor gets 48 bytes for a Kafka record and 24 for a named `persists`, and nothing in a run with neither |

A cell whose causes begin at a read has the read's code for its parent. Where a timer hides that read from the cell, `NearestRead` asks along the causes alone.

## Figures

A scratch test played 10,000 flows under one `through` rule, at 1,000 a second, with uneven docks. Times are the processor's, in µs for a flow,
of the whole engine and the recorders' flush. Three runs alternated on cores that other work crowded, so only the questions are exact.

| Flow | Before | Witnesses | `NearestRead` too |
|---|---|---|---|
| Journal | 8 questions; 104, 521, 125 | 0; 25, 36, 34 | 0; 45, 31, 24 |
| Journal, then a timer of 500 ms | 14; 566, 259, 151 | 14; 410, 249, 449 | 2; 80, 58, 64 |
| Kafka | 3; 117, 117, 88 | Not run | 0; 111, in one later run at twice the crowding |
| Kafka, then that timer | 12.7; 255, 213, 217 | Not run | 2; 67, in that run |

The first Kafka runs gained nothing: the test gave a journal and a topic equal positions and proofs, which passed for twins. A code now includes the transport.

**A failure under real load.** A monitor's table can be ahead of a key that waits. A witness then proved a forbidden order whose path no search of that moment could find,
which left 1 of 4,200 violations under a gap. An entry now counts only from its own slice on.

## What it did not fix

We expected this to end the gaps of `lab/services/awkward load`. It did not, since all of them are of the rule that every shipment breaks, and each report needs its path.
They lie in the first ten seconds. The load fills all four cores, and then the compilers took 57% of the cold monitor's processor time and the keys' thread 31%.

| Run, once each, at 100 shipments a second | Reported | Only under a gap | Gaps | False reports, false links, misses |
|---|---|---|---|---|
| `load kafka-plain`, before | 4,200 | 0 | 4 | 0 |
| `load kafka-plain` | 4,200 | 0 | 10 | 0 |
| `load kafka`, before the fix above | 4,199 | 1 | 11 | 0 |
| `load kafka`, without the rule that every shipment breaks | 1,200 | 0 | 0 | The counts were right |
| `faults kafka` | 7,392 | 835 | 141 | 0 |
| `faults kafka-plain` | 7,324 | 800 | 87 | 0 |

That rule now asks more: 45,000 questions against 27,000, late checking included. `NearestRead` is likely the cause, since it is wasted where the path is needed anyway.
