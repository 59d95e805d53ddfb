# A snapshot was not ordered after its save, and two stores of one sort were taken for one (order-2)

**Found by** the examination of the fixes to verdicts (order-2). The first fix covered only snapshots of no event, and left the rest as a known issue.

| Script | Run | With 0.3.0 |
|---|---|---|
| order-2b | An actor persists an event, keeps a payment only in a snapshot, and lives on. Another release recovers the snapshot | 10 false reports and 10 silent misses of 10 |
| order-2c | Two regions have the same system name and ids, and snapshot stores of their own | 20 false reports and 20 silent misses of 20 |
| order-2d | The same with durable state | The same |

**Cause.** A recovery that named no writer was joined to any write of its id and number, if the actor systems had one name. A snapshot was taken for its last event.

**Fix for snapshots.** A snapshot is a state of its own, known by its id, number and timestamp. The store sets that timestamp, so the mark is written on the store's thread, as a
continuation of the step that asked. It is thus after that step, and not after the actor's later ones. Two saves in one millisecond, by one actor or by two, leave the order unknown.

**Fix for durable state.** The recovery follows the write only if the two are known to be one actor by other evidence: one actor system, or a sharded entity in one cluster. Otherwise the order is unknown.

No monitor can decide more. A store gives back only a value and a revision. So a run with one store has the same records as a run with two, where the second got that revision before the monitors started.

| Not chosen | Why |
|---|---|
| Marking a save when the actor asks for it | A recovery would also follow later saves of that number, which it did not read |
| Marking it when the store confirms it | A reader can be faster than the confirmation |
| A hash of the store's configuration | Two regions often have the same text, such as one name for their own database |
| A hash of the value | Two stores can hold the same value, and it would cost time at each write |

**Tests.** `JournalIT.aRecoveryNamesTheSaveOfTheSnapshotThatItRead`, `IncarnationsTest.aRecoveryThatNamesNoWriterMayBeFromAnotherStore`,
`IncarnationsTest.aRecoveryFollowsWhatWasDoneBeforeItsSnapshotWasAskedFor`, and the three scripts.

**Cost.** An order that passes only through durable state, or through a journal that drops the `writerUuid`, is unchecked where it was guessed before: across a restart of a whole cluster,
between two clusters, and when an actor that is not sharded moves. The journal of the finds' programs drops it, so verdicts-7 and leads-7 now pass with a gap where they were decided. A save takes two more records, and a recovery from a snapshot one. Snapshots of no event are now decided.
