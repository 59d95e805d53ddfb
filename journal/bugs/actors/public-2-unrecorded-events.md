# public-2: rules on events that are never recorded were judged

**Found by** a program in the situation of a public bug report. `receives SaveSnapshotSuccess` passed `--classpath`.
Three saved snapshots were then reported as not saved, and two failed ones were missed.

**Cause.** The agent had eight lists of classes that it unwraps or passes over. The check had its own, of eight classes, which ignored the kind of event.
And a cluster that was given the rules without `--classpath` knew of neither.

**Fix.** `wire.Unrecorded` is the one list, by class and event, with each cause. The agent classifies messages by it, and the check refuses by it.

A live cluster was the hard part:

| Option | Why not |
|---|---|
| Record a journal's replies as steps | They would count in every window of steps, and signals and wrappers would remain |
| The compiler refuses the names | `Kill`, `Publish` and `Identify` are also fine names for an application's messages |
| Each agent looks the rules' names up on its class path, and declares the rule blind | It cannot see into jars inside jars, and another service lacks the application's class altogether. A sound rule would be a gap for good |
| The agent declares a loss when such an event happens | A loss touches all rules, so one bad rule would blind the others |
| A record in the actor's own order, with its type in doubt | The engine would still judge by its causes, and a journal's reply has none that are known |
| **A root of its own, which the engine takes for an event with an unreadable key** | Chosen. It touches that rule alone, and `status` gives the cause |

A window in which no such event happened is still judged. That verdict is true whatever is not recorded.
A class's own name counts there, and its supertypes in the same group, but not `Object` or a marker trait.

**That first fix left wrong verdicts.**

- `caused by` is decided by the trigger's causes when all are known, whatever is unreadable. But such an event is among nobody's causes: 10 false reports and 10 silent misses in 20. The monitors now keep its times apart, which also gives the gap a reason of its own.
- `StatusReply.Success` and `Topic.Publish` are not the names of the classes that are sent. `ErrorMessage`, `RouterEnvelope`, log lines and `UnhandledMessage` were never shown to the recorder. `lab/finds/run public-2b` has the chief ones.

**The second fix left one more.** A simple name with a field that the framework's class lacks, such as `Kill(shipment: s)`, was taken for another service's class, and judged even if no service had one.
No single node can tell, so the agent now owns up to the event with a condition, and `OwnNames` decides for each monitor.

| Option | Why not, or why |
|---|---|
| Always a gap | A sound rule on one service's `Kill` would be a gap whenever another service used Pekko's |
| Judge only once such a message has been recorded | `never ... Kill(shipment: s)` would be a gap for as long as it holds. It is kept for a library's classes, which no node counts as its own |
| **Each node says, with its ties, which of the rules' names are its own classes** | Chosen. Ties are repeated every 5 s, so a monitor that has just started can give a needless gap for that long |

**Found on the way.** The list says that `PoisonPill` and `Kill` have sends, but a thread that had sent nothing before left none. It does now.
The check refused `receives DeadLetter`, which a listener does record.

**Cost.** One more look-up by class for each wrapper that is sent and each of the framework's messages that is received. It was not timed.

**Tests.** `OmissionsIT`, `UnrecordedTest`, `RouteTest`, `ScalaApplicationTest`, and `lab/finds/run public-2`, which demands the refusal and then runs the rules all the same.
