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
