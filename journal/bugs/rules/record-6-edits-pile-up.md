# Every edit of the rules added to every checkpoint (record-6, record-6b)

**Found by** the examination of the core, record-6.

**How it showed.** 150 edits of a comment took a partition's checkpoint from 13 KB to 173 KB. A restart did not help.

**Cause.** A type of record carries its plan's version, so each version brings new types. A checkpoint named all that its engine had met, and a restore read
them all back. The names of retired slots and checks piled up in the same way, in checkpoints and in each slice's outline.

**Fix.** A checkpoint names only the types and retired slots that its own rows use, and the checks that have counts. An outline names no retired slot. No format changed.

**Tests.** `CheckpointTest`, seen failing, and `lab/finds/run record-6`.

**Cost.** A checkpoint reads its rows twice. That was not measured.

## The heap (record-6b, record-6c)

**How it shows.** A running monitor keeps the old types, slots and checks. At a million types it cannot read new records. A restart clears them.

**Cause.** Rows, kept slices and each reader's cache hold types by their numbers, so none is ever freed.

**Fixed for slices.** A slice owner begins a new numbering with each version, and the old one goes with the last decoded records that have it. The archive's reader does so whenever it empties its cache.
A reply can then hold two numberings, which `VertexWriterTest` covers.

**A try that failed.** A key owner's rows live for hours. So after 50 edits each monitor handed its partitions over to a new engine, by their checkpoints. `lab/finds/run record-6b` passed: 118 types became 474 after 100 edits.
But all monitors then lose at once what no checkpoint holds. That gave [false reports](../stores/anew-1-edits-forget-writes.md), and by the code it also drops the witnesses of peers with no agent. It was undone, since the leak is milder.

**Fixed for a key owner's types.** `TypeSweep` frees them in place. From one edit on it marks each type that is read, and those in the rows, one partition a turn. At a later edit it frees the rest,
because every cache by a type's number is dropped then anyway. It begins only when the types have doubled. In `ManyEditsTest`, 60 edits left 248 types without it. In `record-6b`, a whole monitor now goes from 133 to 784 in 100 edits.
That test at first passed with the rows left unmarked, probably since the slice owner had decided the old event's condition. With a condition on the trigger's value too, it fails then.

**Fixed for clauses that were changed, removed or switched off (record-6c).** About twenty tables go by the number of a check or a slot, and several are renewed only when the count grows.
One that was missed would give a new clause an old one's state, which is worse than the leak.

| Option | Verdict |
|---|---|
| Drop the objects, and never use a number again | Every such table, and each loop over one, would still grow |
| Teach each table to notice a number's new owner | The next table that is added would forget to |
| **Use numbers again, and make new workers at each edit** | Chosen. Nearly all those tables belong to a worker, so they go with it |

`ClauseSweep` frees the ended clauses that no row and no unsettled count uses, once they are as many as the others. It waits while there is a copy for late checking.
A slice that has come and is not yet taken is renumbered after each edit. Only a budget of work for one second, a hint for witnesses and a sample of costs pass to a number's next owner.

The first version made new workers only at the edit that freed numbers. Later edits take such numbers too, and a trigger's slot then passed for a history's.
A test whose clauses all had two slots passed even with no new workers at all. With four shapes in random order it found this.

In `record-6c`, 100 edits took 42 checks to 442, and now to 66. `ManyEditsTest` fails without the new workers, and without the look at the rows.
The property test makes too few edits to reach any of this. So `noNewClauseGetsAnOldOnesStateBesideFaults` edits three rules 70 times, beside skips, restarts and late slices, and `record-6c-reuse` makes 40 edits on real processes.
Four seeds of the first and one run of the second had no wrong verdict and no silent miss.
