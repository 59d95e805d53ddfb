# Every edit of the rules added to every checkpoint (record-6, record-6b)

**Found by** the tester of the core, record-6.

**How it showed.** 150 edits of a comment took a partition's checkpoint from 13 KB to 173 KB. A restart did not help.

**Cause.** A type of record carries its plan's version, so each version brings new types. A checkpoint named all that its engine had met, and a restore read
them all back. The names of retired slots and checks piled up in the same way, in checkpoints and in each slice's outline.

**Fix.** A checkpoint names only the types and retired slots that its own rows use, and the checks that have counts. An outline names no retired slot. No format changed.

**Tests.** `CheckpointTest`, seen failing, and `lab/finds/run record-6`.

**Cost.** A checkpoint reads its rows twice. That was not measured.

**Still open (record-6b).** A running monitor keeps the old types, slots and checks in its heap, and a retired slot still takes two bytes of a legend.
A restart now clears them. At a million types a monitor cannot read new records. Rows, kept slices and each reader's cache hold
types by their numbers, so reusing one needs a sweep over all of those. That was not tried. `lab/finds/run record-6b` shows it.
