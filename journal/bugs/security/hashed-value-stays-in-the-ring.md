# A hashed value stayed in the clear in the ring's file (hashed-value-stays-in-the-ring)

**How it shows.** Under `hash field card`, the file in `/dev/shm` held each plain value until the ring came round, which on a quiet node is never. The file outlives a kill, and a successor may move it to a disk.

**Cause.** The application's threads only copy values. The agent's process hashes them as it reads, and left the slots as they were.

**Fix.** From the first record of a batch that has a hashed field, or from any while a kind is hashed, the process zeroes each slot's payload and overflow once that batch is saved. Until then it does not release them, so no thread can be writing there.

| Option | Why not |
|---|---|
| Hash on the application's thread | An HMAC for each message there, and the key in the application's heap |
| Wipe each record as it is read | Whoever finds a killed JVM's ring reads all slots after the last saved batch again. It would take the zeros for the number 0, which gives false verdicts |
| The same, but mark the slot as unusable | Every killed container would have a gap for its last 100 ms, though its records were all there |
| Wipe only the hashed words | The ids of hashed actors, withheld ids and amendments hold secrets too. A range needs no list of places |

Holding slots back takes room from the application, so a batch ends early once an eighth of the ring waits. Plans that hash nothing pay two tests of a flag for each record, in the agent's process.

**What is left.** If the agent's process is killed with its JVM, as in a container, the records that it had not yet saved stay in the clear until a successor hands them in. That is about 100 ms of them. So does the application's own heap.

A successor must be able to work out their hashes from the file and the hash key. So the file must hold either the values, or something that the application's thread has made of them with a key.

| Way | Why it was not built |
|---|---|
| Mask each payload with a key that dies with the two processes | No successor could read it, so every killed container would have a gap |
| Mask it with a key that is derived from the hash key | A cipher on the application's thread for each such record, and a new layout of the ring, which 0.8.0's successors cannot read. Only the JVM's user can read the file, and that user can read the hash key too, so it would guard only a copy of the volume |

`lab/finds/run hashed-value-outlives-a-kill` shows it.

**Tests.** The find reads the file of a running JVM. `KilledSegmentTest` kills at random, and demands every hash once.
