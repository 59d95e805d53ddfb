# Searches that each fitted the heap did not fit it together

**Found by** reading the code after press-2.

**How it showed.** Only in `ManySearchesTest`. Four times as many hot keys began four times as many searches, 12,632 in place of 3,164, whatever the room.

**Cause.** The room for searches was shared out only between two turns. Within a turn each key could take half of it. An answer was counted only once all of its key's answers had come,
and the monitor that made it had no limit at all.

**Fix.**

- `SearchRoom` counts what all keys add in a turn. Once it is used up, a key that has added 64 kB gives way.
- `FetchedRoom` counts each answer as it arrives. Beyond twice the room, the keys that hold the most lose their records and give way.
- The answers that are made at once share one room. One that outgrows its share is made again, alone. Questions whose askers have given up leave the queue.

Dropping only the answer that does not fit was rejected: keys with half of their answers would hold the room until they timed out.

**Cost.** A single answer over an eighth of the free heap is cut short, and its trigger is unchecked. Throughput was not measured.

**Tests.** `ManySearchesTest` and `AnsweringTest`. Only the case of hot keys was seen failing, since the other two read what the fix added.

**What is left** (heap-sum, since fixed by [one pool](../../decisions/one-heap-pool.md)). The budgets added up to about twice the free heap. Scaling them down would halve the documented limits. One pool for all of them was not built.
