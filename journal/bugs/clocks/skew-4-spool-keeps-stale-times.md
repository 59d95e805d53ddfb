# A spool that another agent ships keeps its stale times (skew-4)

**Found by** a reading of `Pings` and `DeadNode`, and a run with a frozen machine.

**How it showed.** While no monitor answered, a machine was frozen for 3 s between 20 payments and their releases, under `within 2s`. The container was killed, and its successor shipped the spool.
There were 20 false reports and 20 silent misses, in 2 of 2 runs. When the container lived to ship the same records, they got a `clock-wrong` gap.

**Cause.** A live agent sends a batch only after a later ping has confirmed its times. `SpoolFolder.keep` writes batches before that, and `DeadNode.load` ships them as they are.
Only `KilledSegment.shipInto` widens their error, and that needs the shared file.

**State.** Open. `lab/finds/run skew-4` shows it, with `lab/finds/skew/skew-4-spool-keeps-stale-times.py`.
