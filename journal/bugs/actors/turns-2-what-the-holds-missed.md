# turns-2, -3, -5, -6 and -7: what the holds, the namesakes and the pools missed

**Found by** the examination of the day's changes to the agent. Each was caused by the fix of [last-1](last-1-forecast-kinds.md), [hooks-6](connectors-6-records-that-were-owed.md), [rules-1b](../rules/rules-1-simple-names.md) or [agent-20](../futures/agent-20-unseen-hand-overs.md).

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

The examination of what the agent sees read that a pool's threads took one lock at each task's end, and waited on it during a fold. The stamps are now a list that changes by compare-and-set,
which costs an object for each task. No test tells the two apart. Past about 65,000 tasks a wait's past is still unknown, since more folds would cost every long-lived pool a record for each task.

## turns-5

The application has a state `Phase.Done` that it never sends, and answers with Pekko's `Done`. A rule's `Done` meant the former, so `must cause any sends Done` was reported, 10 of 10, which 0.3.0 held.

**Fix.** A namesake hides the framework's class only if it is a message. `Sends` looks through the application's class files for a send whose argument has that type or a supertype, and for a signature such as `ActorRef<Reply>`.
A field in the rules that the framework's class lacks settles it too. Otherwise the record's shape has the name as `Done?`, and `Route` takes the type for one more term that cannot be read. Only the verdicts that this event could change are unchecked.

**Tests.** `NamesIT`, `RouteTest` and `lab/finds/run turns-5`, whose 10 triggers are now under a gap. rules-1b has no false report, as before.

**Cost.** The thread that first meets such a message reads up to 1,000 of the application's class files, once for each namesake. A classic message that is only sent as an `Object`, or only from another JVM's code, leaves the name in doubt.
The fix's examination found two faults. A message that was only piped gave a gap (wary-4), so a lambda's result that goes to `pipe` now counts as sent.
And with 30,000 classes the reading stalled an actor for 2.6 s. A thread of the agent's now reads a large application, ahead of time for common names such as `Done`, and the name is in doubt until it ends (`NamesakesTest`).
No format's number changed: an older monitor takes `Done?` for no match.

| Option | Why not |
|---|---|
| Let the name mean the framework's class if no send is found | Not finding a send proves nothing, and rules-1b's false reports would be back for a message that is sent through a helper |
| Leave every hidden message in doubt | An application whose own `Done` is a message would have a gap at each shutdown |
| Read the class files when the plan comes | Most rules name something that Pekko has too, such as `Ack` or `Stop`, so most starts would wait for it |
| Hide the framework's class only once the namesake has been sent | In rules-1b it never is |
| Declare a loss for each hidden message | A loss touches every rule of the node |
| Let only a top-level class hide | Typed protocols nest their messages |

**wary-4b.** A result that was piped from another method's future did not count as sent, so its rule was under a gap. The examination of this fix found it.
`Pipes` now takes the declared result of the method whose future goes unchanged to `pipe`. That loads the method's class, and does not initialize it.
`SendsTest`, and `lab/finds/run wary-4b`, which is now decided. A future that comes from a field or a parameter still leaves the name in doubt, as a message that is sent as an `Object` does.
