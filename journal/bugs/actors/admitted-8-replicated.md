# A replica's write is no `persists` (admitted-8)

**Found by** the audit of the limits that the manual admits.

**How it showed.** 10 of 10 false reports and 10 of 10 silent misses, though the journal had each write.

**Cause.** The event was taken from the `Persist` effect, and a replica writes another's event with none.

**Fix.** A hook on that write takes the event. Its confirmation then goes the usual way.

**Cost.** Nothing for other actors.

**Test.** `SideDoorsIT.eachReplicaPersistsAnEvent`; `lab/finds/run admitted-8`.
