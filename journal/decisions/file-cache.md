# What the file cache costs

In a new virtual machine, the log took 202 ns a message and the checkpoints 310: about 3 ns for each byte written. A page that is new to the cache must be found, cleared and,
the first time, fetched from the host.

The figures are a thread's nanoseconds for each byte, in a small program that wrote as a monitor does at the full rate. Old and new ran alternately, on a machine whose memory had long been in use.

| | Before | After |
|---|---|---|
| A new chain of checkpoints is written over the file that was replaced last | 1.24, 1.19, 1.20 | 0.63, 0.82, 0.67 |
| The log's spare copies, two thirds of it, go past the cache | 0.80, 0.77, 0.82 | 0.79, 0.79, 0.78 |
| The same, with no file deleted between runs | 1.04, 0.92, 0.91 | 1.20, 0.97, 0.88 |

**Writing past the cache gained nothing there.** We had expected it to cost a tenth. It stays since it needs no new pages, which are what is slow in a new machine, and leaves a third of the dirty ones.
On a quiet machine the log then took 19 ns a message, with batches of half the size. We have no run that shows this change alone on untouched memory.

A monitor's own slices stay cached, since questions read them. So do short runs, and whatever the disk is behind with.

Checkpoints do not go past the cache: a takeover reads a dozen chains at once, and would wait for the disk.
Using a file again takes three renames and a sync of the folder, or a power loss could leave one partition's name on another's bytes. A length of 0 is written after each link,
so old bytes are never read as one. With two of five monitors killed at 300,000 messages a second, and such files in use, `verify` found all 521 violations and no gap.

## The ledger's syncs wait behind the cache

In the tenfold burst the ledger's syncs took up to 0.9 s. A small program wrote 200 MB a second in each of five processes, while a sixth synced 200 KB at a time on the same ext4 disk. Each row is two runs of 5 s, on a busy machine.

| The five write | MB a second | The sixth's syncs: p90 | Longest |
|---|---|---|---|
| Through the cache, and sync finished files for a fifth of the time | 864, 998 | 37, 29 ms | 95, 86 ms |
| The same, with a sync after every 4 MB | 754, 538 | 6, 9 ms | 16, 15 ms |
| Past the cache | 999, 999 | 4, 4 ms | 41, 20 ms |

So the log's own slices now go through the cache only while it holds under 24 MB of them unsynced. And all of the log went into the cache once the disk was an eighth of the log's memory behind, which made a slow disk slower for the ledger.
That now waits for three eighths, as the last resort before pieces are lost. Frequent syncs lost on throughput. Checkpoints still go through the cache, and each new chain is synced at once.
