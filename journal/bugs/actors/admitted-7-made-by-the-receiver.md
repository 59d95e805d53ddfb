# The messages of `watchWith` and its kin have no send (admitted-7)

**Found by** the audit of the limits that the manual admits.

**How it showed.** `watchWith`, a typed receive timeout and an adapted `pipeToSelf` each gave 10 false reports and 10 silent misses.

**Cause.** What travels is a death notice, a tick or a result. The receiver makes the message, and only its receive had that name.

**Fix.** If a rule names that send, the actor sends the message to itself just before the step, caused by what arrived. A strand of its own would have stood in the way of `through`, so that one rule could change another's verdicts.

**Cost.** Up to two more records for such a message, if a rule names its send.

**Test.** `SideDoorsIT.aMessageThatItsReceiverMakesIsSent`; `lab/finds/run admitted-7`.
