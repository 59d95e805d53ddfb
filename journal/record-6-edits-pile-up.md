# Every edit of the rules added to every checkpoint (record-6, record-6b)

**Found by** the tester of the core, record-6.

**How it showed.** 150 edits of a comment took a partition's checkpoint from 13 KB to 173 KB. A restart did not help.

**Cause.** A type of record carries its plan's version, so each version brings new types. A checkpoint named all that its engine had met, and a restore read
them all back. The names of retired slots and checks piled up in the same way, in checkpoints and in each slice's outline.

**Fix.** A checkpoint names only the types and retired slots that its own rows use, and the checks that have counts. An outline names no retired slot. No format changed.

**Tests.** `CheckpointTest`, seen failing, and `lab/finds/run record-6`.

**Cost.** A checkpoint reads its rows twice. That was not measured.

## The heap (record-6b)

**How it showed.** A running monitor kept the old types, slots and checks, and at a million types could not have read new records.

**Cause.** Rows, kept slices and each reader's cache hold types by their numbers, so none was ever freed.

**Fix.** A slice owner begins a new numbering with each version, and the old one goes with the last decoded records that have it. The archive's reader does so whenever it empties its cache.
A key owner's rows live for hours. So after 50 edits it hands its partitions over to a new engine, by their checkpoints (`Leftovers`). It waits while checking is late or the disk fails, and for longer the more keys it has.

**Not chosen.** Reusing numbers in place. Types, slots and checks index some ten arrays, and one that was forgotten would give a wrong verdict. A handover is tested already, and clears all of them.

**Tests.** `SingleFaultsTest.afterManyEditsEachKeyOwnerIsRenewedWithNoGap` and `VertexWriterTest`, both seen failing. In `lab/finds/run record-6b`, 118 types became 474 after 100 edits.
With a new rule in each edit, 109 became 431, and no slot or check piled up.

**Cost.** A takeover's delay after each 50 edits.
