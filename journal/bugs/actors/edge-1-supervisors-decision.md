# edge-1: a child that was stopped for a throw died of its parent's latest message

**Found by** the examination of the clients and connectors.

**How it showed.** A typed child throws and is stopped, which is the default. Its parent hears of the end and releases. `must be caused by` the message that made the child fail was falsely reported,
and so was `must not cause` for whatever the parent had handled last: 40 of 40. A decider that sends, and an escalation, did the same (edge-1b).

**Cause.** A supervisor's signals only ordered. What it then sent belonged to the step that it had reached, as a lifecycle signal's sends do.

**Fix.** The child's failure causes what is sent from `handleFailure`. The hook is there, and not at the signal's arrival, because a suspended parent takes a failure up within a later signal.
A failure outside a step, as an escalation is, becomes what the actor has reached, so its restart belongs to it.

**Weighed.** Letting `Recreate` cause the restart's sends would have been one line. Under all-for-one it gives a sibling's restart a cause that the contract does not.

**Tests.** `lab/finds/run edge-1`, which CI repeats. Both scripts were seen failing, and take no gap in place of a verdict.

**Cost.** One more record for each failure of a child.
