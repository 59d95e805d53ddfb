# A write that was confirmed after its actor's end was no `persists` (connectors-2)

Found by the examination of the connectors. `persist(Closed)` followed by `context.stop(self)`, or by an exception, stored the event. `never ... persists Closed` missed it, and `must cause ... persists Closed` was reported.

**Cause.** A write was noted only when the actor handled the confirmation.

**Fix.** When a classic actor stops or restarts, each of its pending writes that a rule names becomes a continuation of the step that asked for it (`LateWrites`). The confirmation, at dead letters or at
the new instance, records the event. A typed actor that its parent stops during such a write declares a loss instead, since the journal's answer holds the event only as it was adapted. No test covers that case.

**Test.** `LateIT.aWriteIsRecordedThoughItsActorHasStoppedOrRestarted`.

**Cost.** A write that the journal never confirms keeps its event until another actor leaves a write, at least five minutes later. No format changed.
