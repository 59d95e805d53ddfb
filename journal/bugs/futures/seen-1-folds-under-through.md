# seen-1: `through` did not pass a wait for more than 32 tasks

**Found by** the examination of the agent's fixes.

**How it showed.** An actor gives 40 tasks to its pool, waits for the pool's end, and sends. Under `through` that actor, the order from a task was falsely reported as missing, and its `must not` was missed: 10 of 10 each.
With 20 tasks all was right. A thread that joins an `allOf` of 64 futures showed the same (seen-1b).

**Cause.** The agent folds more than 32 completions into one send, on a strand of its own. `through` passes only the strands of the actors that it names, and that one was a thread's.

**Weighed.** Giving the strand to whoever waits would mend the pool. But a fold is shared by all who wait later, and a thread has no owner to give.

**Fix.** A fold's records are named `(completions)`, and `through` passes every such record. That adds no order, since whoever takes a fold does come after all that is in it.

**Tests.** `lab/finds/run seen-1`, which CI repeats. Both scripts were seen failing.

**Cost.** One more record for each ask's reply that is first received in a fold.
