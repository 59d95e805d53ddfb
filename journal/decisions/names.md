# Names

**The problem.** Many classes were named by a private metaphor, such as `Scribe`, `Graves` and `Debt`. 35 names meant two things or more, several of them
on the data path: a `Cell` was an actor's state and an event's words. `ledger`, `recorder` and `agent.trace` were flat packages of 81 to 108 files.
"Give way" had four meanings: to yield a core, to lower a thread's priority, to put off a clause and to free memory.

**The decision.** The classes in the table got plain names, and the three packages were divided by job. A tool on javac's tree API resolved each reference,
since a search for a name's text cannot tell two classes of one name apart. "Give way" now means only that a clause is put off.

**The price.** About 880 package-private members became public, since their users are now in a neighbouring package.

Older entries keep the old names. Classes that only moved to a subpackage are not listed.

| Was | Is |
|---|---|
| `agent.trace.Backlog` | `agent.trace.tasks.QueuedRuns` |
| `agent.trace.Cell` | `agent.trace.actors.TracedActor` |
| `agent.trace.Conduct` | `agent.trace.actors.FrameworkRole` |
| `agent.trace.Debt` | `agent.trace.actors.DeferredRecord` |
| `agent.trace.Graves` | `agent.trace.actors.StoppedActors` |
| `agent.trace.Handling` | `agent.trace.services.RequestHandling` |
| `agent.trace.Merge` | `agent.trace.tasks.MergedFuture` |
| `agent.trace.Messages` | `agent.trace.MessageClasses` |
| `agent.trace.Notes` | `agent.trace.actors.HandlerEvents` |
| `agent.trace.Reply` | `agent.trace.tasks.AskReply` |
| `agent.trace.Slot` | `agent.trace.OwnCarrier` |
| `agent.trace.Stages` | `agent.trace.tasks.JdkFutures` |
| `agent.weave.Members` | `agent.weave.AddedFields` |
| `api.Arrivals` | `api.ArrivalPort` |
| `api.ArrivalsTest` | `api.ArrivalPortTest` |
| `api.Pages` | `api.PageFailover` |
| `api.Stored` | `api.StorageUse` |
| `api.export.Chain` | `api.export.ChainLayout` |
| `engine.archive.Pages` | `engine.archive.ChecksummedPages` |
| `engine.chain.Chain` | `engine.chain.ChainBuilder` |
| `engine.chain.Waits` | `engine.chain.ShownWaits` |
| `engine.judge.Crowd` | `engine.judge.BusyKeyIndex` |
| `engine.judge.Limits` | `engine.judge.ClauseAllowances` |
| `engine.judge.Scope` | `engine.judge.JudgedPartition` |
| `engine.loss.Removals` | `engine.loss.CutOffNodes` |
| `engine.loss.Ties` | `engine.loss.TiedNodes` |
| `engine.order.Positions` | `engine.order.PositionJoin` |
| `engine.order.Roster` | `engine.order.NodesById` |
| `engine.protocol.Legend` | `engine.protocol.Renumbering` |
| `engine.protocol.Remark` | `engine.protocol.Announcement` |
| `engine.state.Stash` | `engine.state.KeptBytes` |
| `engine.story.Advice` | `engine.story.StoryCaveats` |
| `ledger.Archive` | `ledger.StoredFindings` |
| `ledger.Ballots` | `ledger.raft.VoteAnswers` |
| `ledger.Life` | `ledger.raft.RaftInstance` |
| `ledger.Limits` | `ledger.LedgerSizes` |
| `ledger.Peers` | `ledger.raft.PeerCalls` |
| `ledger.RuleSet` | `ledger.StoredRules` |
| `ledger.Search` | `ledger.ReportSearch` |
| `ledger.Seats` | `ledger.membership.VoterSelection` |
| `ledger.Standing` | `ledger.membership.ReplicaStatus` |
| `ledger.Timers` | `ledger.DelayedTasks` |
| `monitor.check.Outbox` | `monitor.check.FindingsQueue` |
| `monitor.check.OutboxTest` | `monitor.check.FindingsQueueTest` |
| `monitor.checkpoint.Link` | `monitor.checkpoint.ChainedCheckpoint` |
| `monitor.checkpoint.LinkTest` | `monitor.checkpoint.ChainedCheckpointTest` |
| `monitor.leader.Pace` | `monitor.leader.LagTrend` |
| `monitor.net.Delivery` | `monitor.net.SendTiming` |
| `monitor.net.Transport` | `monitor.net.Sockets` |
| `monitor.net.TransportTest` | `monitor.net.SocketsTest` |
| `monitor.peer.Absences` | `monitor.peer.UnreachableMembers` |
| `monitor.peer.Copies` | `monitor.peer.CopyCounts` |
| `monitor.peer.Standing` | `monitor.peer.MonitorState` |
| `monitor.story.Pace` | `monitor.story.StoryThrottle` |
| `recorder.Assignment` | `recorder.ring.RecordingOrder` |
| `recorder.Call` | `recorder.shipping.MonitorCall` |
| `recorder.Catalog` | `recorder.fields.AppliedPlan` |
| `recorder.Circle` | `recorder.ring.CircularCopy` |
| `recorder.ClusterClock` | `recorder.shipping.MeasuredClock` |
| `recorder.ClusterClockTest` | `recorder.shipping.MeasuredClockTest` |
| `recorder.Connection` | `recorder.shipping.FrameSocket` |
| `recorder.Courtesy` | `recorder.shipping.Yielding` |
| `recorder.Errand` | `recorder.shipping.SenderTask` |
| `recorder.Homecoming` | `recorder.shipping.FirstMonitorRetry` |
| `recorder.Member` | `recorder.fields.PathPart` |
| `recorder.Members` | `recorder.fields.PathParts` |
| `recorder.Scribe` | `recorder.RecordWriter` |
| `recorder.Sources` | `recorder.fields.SourceLines` |
| `recorder.SourcesTest` | `recorder.fields.SourceLinesTest` |
| `wire.protocol.Frame` | `wire.protocol.AgentMessage` |
| `wire.protocol.Frames` | `wire.protocol.AgentMessages` |

## A second pass

| Was | Is |
|---|---|
| `agent.trace.tasks.Act` | `ObservableChange` |
| `engine.slice.stored.OldSlices` | `ArchiveKeeper`, since `Old` elsewhere means an earlier release's |
| `engine.state.OldRows` | `OldCheckpointRows` |
| `monitor.intake.Afterlife` | `GoneNodeSpool` |
| `monitor.intake.Salvage` | `RestoredSpool` |
| `recorder.Standstill` | `ExitBarrier`. A standstill is now only time that a clock has missed |
| `recorder.shipper.clock.Hindsight` | `UnmeasuredSpan` |
