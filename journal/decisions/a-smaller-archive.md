# A smaller archive

## The problem

The archive took 88 bytes a message: three copies of the rows, one index of the records, and three copies of the keys. Each key took 16 bytes, once beside its slice and once merged.
[Columns](batches-as-columns.md) alone left it at about 72. The aim was 36.

## What each change gives

The figures are bytes a message over all monitors, in seconds 20 to 30 of the reference load. It has 0.53 keys a message. Those before are worked out from the layout.

| Change | Before | After |
|---|---|---|
| A piece leaves out a legend that its volume already has | 35.2 | 27.8 |
| Keys are packed by their differences, to 25 bits. A slice's own go once they are merged | 25.3 | 4.9 |
| A directory of pieces replaces the index of records | about 9 | 2.5 |
| **All, with the pages' checksums** | **about 71** | **35.7** |

The first two stretches of 10 s took 36.9 and 36.1, since legends still changed often. Five real monitors, with 80 nodes at 300,000 a second for 105 s, kept 34.6.
Steps and seqs get wider as a system ages, and no longer run was measured.

A monitor that fetches an old slice now works its keys out again, since no archive has them apart.

## What it costs

Alternating runs on 4 busy cores, with columns on both sides.

| | Before | After |
|---|---|---|
| The files after 30 s of `bench/run reference` | 3,062 MB | 1,595 MB |
| Writing, in ns a message of its samples | 126, 124, 117 | 104, 94, 109 |
| A question that follows a random record to about 15 others | 536, 591, 514 µs | 1,193, 1,229, 1,014 µs |
| A look-up in `bench/run archive --hours 6`, one run | 268 µs | 418 µs |

The first row of times includes 12 ns for sorting the keys, which was read from one run only. Only the first level of merging begins within 30 s, and each further level costs about 33 ns.

**Searching is twice as dear,** since each piece that is reached is indexed again, and one in eight look-ups reads a piece for nothing. Both gave the same 288,823 records for 19,200 questions.
Correct flows read no old slice, so we took the room.

## Options that lost

| Option | Why |
|---|---|
| No index at all | It saves 2.5 bytes more. Every slice that a search reaches would be decoded whole, and a question may do that for 18 slices of this load, not 512. Verdicts that are decided today would become gaps. Not built |
| Shorter hashes of keys | Three bits save 0.6 bytes, and a search of a day would open eight times as many slices for nothing. Not built |
| [Parity](../../experiments/parity/) in place of the two spare copies | 25.6 bytes a message, and all answers were the same after any two losses. But with an owner down, each of a question's 40 reads needs three other disks, one read after the other. A spare copy is searched where it lies. Three slices in a row must also share their backups, and both must hold the same pieces. It is only an experiment: monitors cannot run it |

## Wrong guesses

| We thought | What happened |
|---|---|
| Half the bytes would halve the time | The first version took 113 ns against 126. Sorting and packing keys cost more than writing them. A pass with no branch before the insertion sort, and packing in local variables, took merging from 42 ns to 33 |
| Indexing a piece again is cheap beside decoding it | Questions first took three times as long. Each piece was decoded twice, and the linker rebuilt its tables for each |

## Tests

`ArchivedSliceTest` opens an archive that release 0.5.0 wrote, adds to it until old and new slices are merged, and searches all of it. `ArchiveTest` has the crashes and the damage.
