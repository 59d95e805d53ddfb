# A ledger that nothing stops

## One number stopped all five monitors

A report showed the amount 9223372036854775808. Jackson wrote it as a whole number and, set to read whole numbers as longs,
could not read it back. The entry was committed, so every monitor failed at it, and failed again at each restart.

Reading numbers exactly cures that one value, and it is all that a stopped cluster needed: the failure came before the entry
touched the database. But the fault's kind is "a committed entry that throws", and a review found its twin. A command that threw
half-way was committed as far as it had got, and its sender's later writes then moved `checkedThrough` past the lost reports.

| Option | Verdict |
|---|---|
| Halt the monitor whose write is refused | Later writes are already on their way, and vouch for the lost time. The restarted monitor finds the same report, and halts again |
| Refuse all later writes of that session | The same loop, only quieter |
| Store a gap in place of what cannot be stored, in the same write | Chosen. `checkedThrough` promises a report or a gap, so it may pass |

There are two lines of defence. The monitor that found a report reads it back before it sends it, and can still say exactly which
trigger to flag. The store runs each command whole or not at all, and if it cannot even read some findings it flags every rule
since its installation. That gap is far too wide, on purpose: only a bug reaches it. Just two things stop a store: its disk, and an
entry of a later format.

`ledger/src/test/resources/format-1-stopped.zip` is a folder that 0.1.0 stopped in. A whole cluster that 0.1.0 had stopped showed a
second obstacle, which no test of the ledger could: the monitors would not start beside their old batch log.

## The simulation's ledger was a model, and had drifted

After `monitors recover` the store skips 10,000 node ids, and the monitor took an id for a place in the roster. The ledger's tests
asserted the skip, while the simulation's model numbered nodes densely, so both passed. The simulation now applies real entries to
the real store on RocksDB. That takes about 30% of its samples, mostly for JSON. An in-memory database would have saved 8 of those
30 points, and been one more double that can drift.

## Full disks

A delete is a write, so it needs a majority with room, and equal disks fill together.

- **Who decides that the disks are full?** Each monitor for itself would turn one low disk into a gap, though any two may fail for
  free. So each says through the log whether it is low, and reports stop only when no majority has room.
- **A reserve is not enough,** since other programs fill disks too. Each monitor writes a spare file of 32 MB and deletes it at the
  last. Five monitors on a 900 MB file system that `dd` had filled to its last byte went on acknowledging, and deleted their reports.
- **Deleting took space.** RocksDB frees it only in a compaction. A manual one would need a thread, and a way to cancel it whenever the
  store is exchanged. RocksDB's own collector of deletions does it in the background, given a flush. In the run above the
  database went from 8.5 MB to 0.3 MB within two seconds.
- Our first version asked for that flush when the delete began, and not when it was committed. A long delete lost the race every time.

## Formats

0.1.0 adopts a copied database unchecked, so it must never be able to join a newer leader. A field in the answer would not stop it,
since it ignores fields that it does not know. The calls between ledgers therefore have a new service name, which 0.1.0 takes for
silence, and a header with the format, which later releases refuse by name.

## Native code

The JDK's TLS would have needed no native library on the ledger's port. But the data path wants BoringSSL, and RocksDB is native
anyway, so all are unpacked under the data folder.
