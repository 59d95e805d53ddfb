# A slow callback's sends stopped matching its actor (agent-13)

Found by the examination of the agent. With `Future { gateway.call(); replyTo ! Ack }` and a call of 1.3 s, `preceded by Gateway sends Ack` gave false reports, and
`when Shipment sends Release` missed its triggers. There was no gap.

**Cause.** After a second a task may be a loop that polls the outside, so it goes on as its thread. A thread has no kind, so a pattern that named the giver was a plain mismatch.

**Fix.** That thread's role now lists the giver's kinds. For a pattern that names one of them or binds an id, the actor is a value that cannot be read, which the engine already
treats as unknown. `any` still matches, and another kind still does not. The same goes for `through`, and for callbacks that the long task sets up.

**Test.** `LongTaskTest`.

**Cost.** Such verdicts are unchecked. The giver's id is not recorded with the thread, so a pattern such as `Gateway(g)` is in doubt for every `g` that the message's fields allow.
No format changed: a thread's role always had room for kinds.
