# Four events that had no record (connectors-1, connectors-9, connectors-11, connectors-16)

Found by the examination of the connectors.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| connectors-1 | `dead letter` missed a late `Done`, `StatusReply` or `Status.Failure` | Only the application's own classes were recorded | These classes and `NotUsed` count too, if the message has a past | `LateIT.aDoneAndWhatARouterDropsAreDeadLetters` |
| connectors-9 | What a typed group router dropped was no dead letter | The router says so only on the event stream | Its `Dropped` is recorded | The same |
| connectors-16 | A fresh thread's `Done` was not before its next send | A thread with no past recorded no class of the framework's | The same few classes are recorded, unless the framework's own callback sends them | `LateIT.aThreadsFirstSendIsItsOwnThoughItIsDone` |
| connectors-11 | `invokeAny` on virtual threads ordered nothing | Its result passes through no future | Hooks on the JDK's holder of that result | `virtualInvokeAny` in `OrderIT`, from JDK 21, so only in `agent/matrix` |

Recording every class of the framework's was rejected: its ticks and gossip would all become roots and dead letters. So another such class that the application sends, `PoisonPill` for one, is still no dead
letter, and as a thread's very first send it is still a root of its own. `close()` of an executor still orders nothing. No format changed.
