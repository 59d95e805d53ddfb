# turns-2, -3, -5, -6 and -7: what the holds, the namesakes and the pools missed

**Found by** the tester of the day's changes to the agent. Each was caused by the fix of [last-1](last-1-forecast-kinds.md), [hooks-6](connectors-6-records-that-were-owed.md), [rules-1b](rules-1-simple-names.md) or [agent-20](agent-20-unseen-hand-overs.md).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| turns-2 | `setup(context => new Worker(connect()).running(context))` threw. `Worker fails` was missed, and `Worker starts` falsely reported, 10 of 10 | The forecast knew only captured receivers, so it gave no kind. A throw then let the records go with no loss | Objects that the set-up makes are receivers too. A record that a rule needs and that has no kind is a loss after a throw too |
| turns-3 | A message that was stashed after its hold had ended had no receive when it was handled: 10 false reports of 10 | The loss covered only the moment of the stash | The unstashing is a loss too |
| turns-3b | A pause of the JVM for 2.5 s, with handlers of 2 ms, gave gaps and 2 false reports in 1,000 | The sender's patience ran on during the pause | The ticks' thread counts in the shared memory, and a hold of 2 s ends only once the JVM has run for a second |
| turns-6 | A class loader with a relative address, `file:plugins/`, left the whole node unchecked | Making a path of it threw | It is taken from the working folder |
| turns-7 | After a wait for a pool of 5,000 tasks that sent, 10 of 10 violations lay under a gap | A pool kept only 4,096 stamps | It folds them into a strand up to 15 times |

**Tests.** `KindsIT`, `LateIT`, two cases of `HoldTest`, `ClassPathTest` and `OrderIT`'s `manyTasks`, all seen failing. `lab/finds/run turns-2 turns-3 turns-6 turns-7`.

**Cost.** A set-up that throws and hides its kind gives a gap under a rule on `starts` or `fails` of any kind. A JVM that is paused for 5 s during such a hold is silent, and has a gap until it goes on.
Each of the application's pools may write 61,000 more records in its life, 4,096 at a time.

## turns-5 (open)

The application has a state `Phase.Done` that it never sends, and answers with Pekko's `Done`. A rule's `Done` means the former, so `must cause any sends Done` is reported, which 0.3.0 held.
The agent now says so on standard error, once, when a message is hidden in this way (`NamesIT`). That is no fix. `lab/finds/run turns-5` is expected to fail.

| Option, on paper | Why not |
|---|---|
| Hide the framework's class only once the namesake has been sent | rules-1b's rule is that it is never sent. Its false reports would be back |
| Declare a loss for each hidden message until then | A loss touches every rule of the node, and would come in healthy runs |
| Let only a top-level class hide | Typed protocols nest their messages, so most of rules-1b would be back |

Left to try: read the bytecode for whether the namesake can reach a send.
