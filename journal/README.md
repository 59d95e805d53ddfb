# The journal

Each entry gives a problem, the options that were tried, their numbers, and what failed. An entry describes the project
as it was when it was written. [The manual](../README.md#the-manual) describes it as it is, and
[Names](decisions/names.md) gives today's names of the classes.

- [Decisions](#decisions) are in `decisions/`, each named for its subject.
- [Bugs](#bugs) are in `bugs/SUBJECT/`.
- [Ids](#ids) leads from a bug's id, such as `gone-3`, to its entries. `lab/finds/run ID` [runs its script](../lab/finds/README.md).

`journal/index.py` writes this page.

## Decisions

- [A long chain opens as a list (page-49)](decisions/a-chain-as-a-list.md)
- [A full log drops its oldest time](decisions/a-full-log-drops.md)
- [Are the links among a hundred JVMs all true?](decisions/a-hundred-jvms-again.md)
- [A root's queued tasks wait in a line](decisions/a-line-for-queued-tasks.md)
- [A newcomer's trial of the short manual](decisions/a-newcomers-trial.md)
- [A queue in place of skips](decisions/a-queue-in-place-of-skips.md)
- [A streamed response is recorded as an actor of its own](decisions/a-response-is-its-own-actor.md)
- [A smaller archive](decisions/a-smaller-archive.md)
- [Checking a starved application](decisions/a-starved-application.md)
- [What a steady load costs, after 0.8.0](decisions/a-steady-load.md)
- [A tester of the limits](decisions/a-tester-of-the-limits.md)
- [Agendas: planning a visit once for each shape of row](decisions/agendas.md)
- [What the agent costs, and why two targets are missed](decisions/agent-cost.md)
- [Where the agent hooks, and what a missing hook does](decisions/agent-hooks.md)
- [The hooks' own cost](decisions/agent-hot-path.md)
- [Naming an entity's children](decisions/an-entitys-children.md)
- [A store's answer is caused by the step that asked](decisions/answers-of-a-store.md)
- [Archives count their copies until none is lacking](decisions/archives-count-their-copies.md)
- [The audit of release 0.1.0](decisions/audit-of-0.1.0.md)
- [The audits of releases 0.2.0 to 0.5.0](decisions/audit-of-0.5.0.md)
- [Auditing crossings, teams and stories under faults](decisions/audit-of-0.6.0.md)
- [The first audit of the divided design](decisions/audit-of-the-divided-design.md)
- [Batches as packed columns](decisions/batches-as-columns.md)
- [Agents send two slices at a time](decisions/batches-in-rounds.md)
- [Blaming a clause in a surge](decisions/blame-in-a-surge.md)
- [One list of the reasons for which an event can go unseen](decisions/blindspots.md)
- [The books of unchecked triggers](decisions/books-of-unchecked-triggers.md)
- [A walk follows both causes of a read](decisions/both-causes-of-a-read.md)
- [Bounded work between two looks at a budget](decisions/bounded-work.md)
- [Linking by slice or by node](decisions/by-slice-or-by-node.md)
- [The engine against the cache](decisions/cache-misses.md)
- [A request and its response belong together](decisions/calls-kept-together.md)
- [Longer rounds while the cluster is calm](decisions/calm-rounds.md)
- [Catching up after a failure](decisions/catching-up.md)
- [Deciding happened-before exactly](decisions/causality.md)
- [Tests that changed after 0.8.0, and whether they are as strict](decisions/changed-tests-after-0.8.0.md)
- [The Helm chart and the Grafana dashboard](decisions/chart-and-dashboard.md)
- [Which classes the agent's caches may keep loaded](decisions/classes-that-come-and-go.md)
- [How clients read the cluster](decisions/clients-and-the-page.md)
- [A clock error for each node](decisions/clock-error-by-node.md)
- [Searches are widened only where a clock may have fallen](decisions/clock-falls.md)
- [Every monitor holds the whole step log](decisions/cluster-shape.md)
- [Cold monitors, and the optimising compiler](decisions/cold-monitors.md)
- [Collections in rules](decisions/collections-in-rules.md)
- [The agent in a container, and on a JDK that it cannot record](decisions/containers-and-old-jdks.md)
- [What a message costs on real monitors](decisions/cost-of-a-message.md)
- [What release 0.6.0's fixes cost the monitors](decisions/cost-of-crossings-and-tentative-steps.md)
- [What each rule costs](decisions/cost-of-each-rule.md)
- [What judging and checkpoints cost](decisions/cost-of-judging.md)
- [What a sweep of random cases costs](decisions/cost-of-sweeps.md)
- [What the fixes cost](decisions/cost-of-the-fixes.md)
- [What the fixes to supervision, delivery and streams cost a message](decisions/cost-of-the-frameworks-fixes.md)
- [Coverage is stored, and "checked late" follows from it](decisions/coverage-is-the-fact.md)
- [Hooks for journals' queries and Kafka](decisions/crossings-by-position.md)
- [Crossings in the engine](decisions/crossings-in-the-engine.md)
- [Unknown and lost pasts have dates (jolt-1, jolt-2, jolt-5)](decisions/dated-pasts.md)
- [What a partition owes is a list of debts, all in its checkpoint](decisions/debts-in-the-checkpoint.md)
- [Link by time slice, judge by key](decisions/divided-design.md)
- [Dividing the monitor](decisions/dividing-the-monitor.md)
- [The elements that a stream has dropped before it ends early](decisions/dropped-elements.md)
- [Each rule has its own share of a turn](decisions/each-rules-share.md)
- [Earlier measurements](decisions/earlier-measurements.md)
- [A clause, and not a rule, is what keeps its state](decisions/editing-rules.md)
- [An element's causes in a stream](decisions/elements-in-streams.md)
- [Only one who has accounted for a node's records may end it](decisions/ending-dead-nodes.md)
- [The causes of a stream's end](decisions/ends-of-streams.md)
- [Running every find of the application's side](decisions/every-find-application.md)
- [Running the finds of the monitors' side on 0.8.0](decisions/every-find-monitors.md)
- [Fault tests from the outside](decisions/fault-tests.md)
- [Faults on the new data path](decisions/faults-on-the-new-data-path.md)
- [A fiber is a chain of callbacks (effects)](decisions/fibers-are-chains-of-callbacks.md)
- [What the file cache costs](decisions/file-cache.md)
- [Finding an actor gone](decisions/finding-an-actor-gone.md)
- [The finds that had never run on 0.8.0](decisions/finds-that-never-ran.md)
- [Costs that go by the clock](decisions/fixed-costs.md)
- [A fleet's day in ten minutes](decisions/fleet-day.md)
- [Floods of true violations](decisions/floods-of-true-violations.md)
- [Correct flows need no search](decisions/flows-with-no-search.md)
- [What the framework sends in answer](decisions/framework-answers.md)
- [Free names: wildcards, and ends that the agent has forgotten](decisions/free-names.md)
- [The overdue gap opens at once after an outage, and starved monitors show it](decisions/gaps-after-an-outage.md)
- [Fresh gaps pass the queue](decisions/gaps-pass-the-queue.md)
- [The last cuts to the agent's latency, and what is left](decisions/giving-way.md)
- [Half an hour at the reference load](decisions/half-an-hour.md)
- [Hashing follows the stored field](decisions/hashing-follows-the-stored-field.md)
- [Hints in the stamp, or footholds alone](decisions/hints-or-footholds.md)
- [A hot key is judged by walking from the trigger](decisions/hot-keys.md)
- [Checking the monitors from outside](decisions/independent-verifier.md)
- [A join that is not followed has an unknown past](decisions/joins-through-shared-state.md)
- [What a sleeping or waiting key misses](decisions/keys-that-wait.md)
- [A killed container loses only what it owed](decisions/killed-containers.md)
- [Kubernetes as a witness](decisions/kubernetes-witness.md)
- [The last checks of 0.8.0](decisions/last-checks.md)
- [A loss that lasts, and a clock that is far out](decisions/lasting-losses.md)
- [A leaner linker](decisions/leaner-linker.md)
- [Appends have a thread of their own](decisions/ledger-append-thread.md)
- [What the ledger costs](decisions/ledger-cost.md)
- [A ledger that nothing stops](decisions/ledger-faults.md)
- [How a monitor returns](decisions/ledger-rejoin.md)
- [Rounds: what a report waits for, and what it costs](decisions/ledger-rounds.md)
- [The ledger's store and its write path](decisions/ledger-store.md)
- [Less compiling](decisions/less-compiling.md)
- [Faults that were noted, and have no test](decisions/limits-with-no-test.md)
- [Linking calls by a header](decisions/link-hosts.md)
- [Linking real traffic](decisions/linking-real-traffic.md)
- [One click from the pager](decisions/links-from-the-pager.md)
- [Keeping other users out of a local cluster](decisions/local-users.md)
- [Could the log's bytes be the archive?](decisions/log-as-archive.md)
- [Doing periodic work less often](decisions/longer-periods.md)
- [Losses by node](decisions/losses-by-node.md)
- [Losses that stay in their service](decisions/losses-in-their-service.md)
- [Losses that have no fix](decisions/losses-with-no-fix.md)
- [Runs on many machines after the rebuild](decisions/many-machines.md)
- [Any rules, and not only the twenty](decisions/many-rules.md)
- [The matcher against hand-written Flink](decisions/matcher-speed.md)
- [Measuring the agent's effect on p99](decisions/measuring-p99.md)
- [Taking memory ahead of a burst](decisions/memory-ahead-of-a-burst.md)
- [A monitor's collector and compiler](decisions/monitor-jvm.md)
- [Names](decisions/names.md)
- [Testing that a gap was needed](decisions/needless-gaps.md)
- [Limits on a monitor's sockets](decisions/network-limits.md)
- [What one dead node leaves unchecked](decisions/node-killed.md)
- [Deciding the order of an old event](decisions/old-events.md)
- [Witnesses past the read of an old future](decisions/old-futures-on-a-path.md)
- [How far back a gap must reach](decisions/oldest-open-match.md)
- [One controller for all that is late](decisions/one-controller.md)
- [One harness for the finds](decisions/one-harness-for-the-finds.md)
- [One pool accounts for the heap](decisions/one-heap-pool.md)
- [One report for a race over many keys](decisions/one-report-for-many-keys.md)
- [A report on one screen](decisions/one-screen.md)
- [An executor with one thread orders its tasks (one-thread)](decisions/one-thread-orders-its-tasks.md)
- [An open gap keeps the ten seconds under overload](decisions/open-gap-under-overload.md)
- [Which outages are gaps, and for whom](decisions/outage-gaps.md)
- [Naming `no outside order` without ending the pages](decisions/outside-order-and-paging.md)
- [What to give up under overload](decisions/overload.md)
- [A monitor's own lateness is nobody else's fault](decisions/own-lateness.md)
- [The pace of cluster time](decisions/pace-of-cluster-time.md)
- [Packed checkpoints](decisions/packed-checkpoints.md)
- [Where the manual disagreed with itself](decisions/pages-that-disagreed.md)
- [Taking another's database without a second copy](decisions/patching-a-database.md)
- [Agents tell only the changes of their peers](decisions/peers-as-changes.md)
- [The ledger keeps the peers with no agent](decisions/peers-in-the-ledger.md)
- [Pekko 2](decisions/pekko-2.md)
- [A `persists` causes what its own callback does](decisions/persists-is-a-cause.md)
- [Plain triggers, and the end of the agendas](decisions/plain-triggers.md)
- [The brief's own runs, repeated](decisions/proof-runs-repeated.md)
- [The brief's own runs, with the queue](decisions/proof-runs.md)
- [Quick elections](decisions/quick-elections.md)
- [The quick visit](decisions/quick-visit.md)
- [Shadow rules, muted groups, and which reports page](decisions/quiet-reports.md)
- [Does the agent change how often races occur?](decisions/races-in-a-burst.md)
- [Sockets: rounds, or a waking for each frame](decisions/reading-in-rounds.md)
- [Reading a field without running the application](decisions/reading-values.md)
- [Reads among a million reports](decisions/reads-among-a-million.md)
- [Whether real agents' traffic gains as the simulator's does](decisions/real-agents-traffic.md)
- [Real traffic at the reference load's size](decisions/real-load.md)
- [The record of changes, and who may make them](decisions/record-of-changes.md)
- [The recorder's clock](decisions/recorder-clock.md)
- [The recorder: one ring for all threads](decisions/recorder-ring.md)
- [The recorder's spool and its monitor](decisions/recorder-spool.md)
- [A record is written only where order branches or joins](decisions/records-only-where-order-branches.md)
- [A workload whose every violation is planted](decisions/reference-workload.md)
- [Reliable delivery is transport](decisions/reliable-delivery.md)
- [Repeated reads of a Kafka record](decisions/repeated-reads.md)
- [Replicated matchers, or checkpoint and replay](decisions/replicas-or-checkpoints.md)
- [Reports use spare time](decisions/report-floods.md)
- [Reports that explain themselves](decisions/reports-that-explain.md)
- [A restart of all five](decisions/restart-of-all.md)
- [Checking the changed tests against planted faults](decisions/restored-tests-checked.md)
- [Restoring the tests that asked for less](decisions/restoring-the-tests.md)
- [The roll call: nothing goes unrecorded in silence](decisions/roll-call.md)
- [The hardware's limit for one message](decisions/roofline.md)
- [A backlog takes all the room that there is before it is dropped](decisions/room-for-a-backlog.md)
- [Room for a burst's indexes and cells](decisions/room-for-a-burst.md)
- [Packages by process and by job, and finds by subject](decisions/rooms-for-the-code.md)
- [The rule language and its plan](decisions/rule-language.md)
- [Work that stops two monitors is given up](decisions/runaway-work.md)
- [Forks that are sends, and reasons that are true](decisions/saying-why.md)
- [Runs on a thousand machines, and what adding monitors gains](decisions/scale-runs.md)
- [Sets of rules](decisions/sets-of-rules.md)
- [Shares by measured speed](decisions/shares-by-speed.md)
- [Shipping from a process of its own](decisions/shipper-process.md)
- [The short path takes persistence, timers and asks](decisions/short-path-for-persistence.md)
- [A pipeline's writes skip the frame while nothing has changed](decisions/short-path-for-pipelines.md)
- [The agent has a short path](decisions/short-path-in-the-agent.md)
- [A slice names its silent nodes as one set](decisions/silences-as-a-set.md)
- [Forecasting disks and cores](decisions/size.md)
- [A trigger in a long mailbox sleeps](decisions/sleeping-triggers.md)
- [One owner for several slices in a row](decisions/slices-in-a-row.md)
- [Slices that come together are taken together](decisions/slices-together.md)
- [Slow hops and step windows](decisions/slow-hops.md)
- [A send's own line](decisions/source-lines.md)
- [Time that all monitors have lost](decisions/standstills.md)
- [Monitors that are starved of processor time](decisions/starved-monitors.md)
- [Where open matches live](decisions/state-in-memory.md)
- [Recorded limits of gaps, counts and assumptions](decisions/statements-that-stand.md)
- [Counting steps where a clock may have fallen](decisions/steps-where-clocks-may-fall.md)
- [Suggesting rules from traffic](decisions/suggesting-rules.md)
- [Suspects beside a lost machine](decisions/suspects.md)
- [How monitors cover for each other](decisions/takeover-and-repair.md)
- [Takeovers in a burst](decisions/takeovers-in-a-burst.md)
- [Taking over during the election](decisions/taking-over-during-the-election.md)
- [Tapes: a load that the simulator cannot make](decisions/tapes.md)
- [The engine judges by outcomes](decisions/tentative-steps-in-the-engine.md)
- [The agent ships an undecided step as tentative (hooks-6d, hooks-6h, wary-5, public-4)](decisions/tentative-steps.md)
- [Testing that an edit changes no alert](decisions/test-of-harmless-edits.md)
- [Three testers of the fixes since 0.8.0](decisions/testers-after-the-first-fixes.md)
- [What five testers tried, and what they left](decisions/testers-of-0.8.0.md)
- [Testing the agent's kinds of bug](decisions/tests-of-the-agents-kinds.md)
- [Which test broke a rule](decisions/tests-under-the-gate.md)
- [The agent's last fixes: what they cost, what they gave up, and what ran](decisions/the-agents-last-fixes.md)
- [The packages of the recorder and the agent](decisions/the-agents-packages.md)
- [What became of the agent's recorded limits](decisions/the-agents-recorded-limits.md)
- [Where the agent's time goes](decisions/the-agents-time.md)
- [The audit on cores of its own](decisions/the-audit-on-its-own-cores.md)
- [The tenfold burst and the disk](decisions/the-burst-and-the-disk.md)
- [The tenfold burst on machines with disks of their own](decisions/the-burst-on-ten-machines.md)
- [The framework's own traffic runs past the hooks](decisions/the-frameworks-own-traffic.md)
- [The generated core](decisions/the-generated-core.md)
- [The gap for lateness follows from the partitions' progress](decisions/the-overdue-gap.md)
- [The sender's cost for each record, and the application's start](decisions/the-sender-and-the-start.md)
- [The tenfold burst, with a queue](decisions/the-tenfold-burst.md)
- [Three checks that were loosened, and are restored](decisions/three-checks-restored.md)
- [The monitors' thresholds in 0.6.0](decisions/thresholds-of-0.6.0.md)
- [The monitors' thresholds in 0.8.0](decisions/thresholds.md)
- [Which of a request's strands `through` passes](decisions/through-and-own-requests.md)
- [A batch's times are bounded from both sides](decisions/times-bounded-from-both-sides.md)
- [Totals, less often](decisions/totals-less-often.md)
- [From a report to its trace](decisions/trace-ids.md)
- [The story of a key](decisions/trace.md)
- [Trying a rule on recorded traffic](decisions/trying-a-rule.md)
- [Checking a team's commands while things fail](decisions/two-days-of-faults.md)
- [Typed losses](decisions/typed-losses.md)
- [Unknown causes with a known past](decisions/unknown-causes.md)
- [Actors whose id is unknown](decisions/unknown-ids.md)
- [Verifying a large run in five minutes](decisions/verifying-in-five-minutes.md)
- [The wait for a dead JVM that had no ties ends at 5 s](decisions/waiting-for-an-unrelated-jvm.md)
- [Checking waits 8.4 s for a late node](decisions/waiting-for-late-nodes.md)
- [Order without a message](decisions/waits-and-streams.md)
- [A chain leaves out a thread's waits for other work (K24)](decisions/waits-in-chains.md)
- [Warm starts](decisions/warm-starts.md)
- [Weaving breaks nothing: a library is woven whole or not at all](decisions/weaving-breaks-nothing.md)
- [A webhook that neither wedges nor loses](decisions/webhook-refusals.md)
- [What a merge brings back](decisions/what-a-merge-brings-back.md)
- [What a trial must know besides the records](decisions/what-a-trial-must-know.md)
- [What cannot be known](decisions/what-cannot-be-known.md)
- [What "checked late" rests on](decisions/what-checked-late-rests-on.md)
- [What the clocks cannot tell](decisions/what-clocks-cannot-tell.md)
- [What feeds on itself in a burst](decisions/what-feeds-on-itself.md)
- [Listing what can be lost or wrong](decisions/what-is-lost.md)
- [What the agent still costs, and what stands in the way](decisions/what-the-agent-still-costs.md)
- [What the fixes of 0.7.0 cost](decisions/what-the-fixes-of-0.7-cost.md)
- [What the surges measured](decisions/what-the-surges-measured.md)
- [What users could not write](decisions/what-users-could-not-write.md)
- [Where the time goes](decisions/where-the-time-goes.md)
- [A group says which deploy brought it (page-50)](decisions/which-deploy-brought-it.md)
- [Who goes first after a takeover](decisions/who-goes-first.md)
- [Whole paths: ends below a wildcard, and in an earlier JVM](decisions/whole-paths.md)
- [Code that is on no list is unknown, and not the application's](decisions/whose-code-it-is.md)
- [Witnesses across a crossing](decisions/witnesses-across-crossings.md)
- [Witnesses are completed across slices](decisions/witnesses-across-slices.md)
- [Witnesses on demand](decisions/witnesses-on-demand.md)

## Bugs

### Actors

- [A message was received twice if its handler completed its own future, or was the first to read a Kafka record, and then stashed it](bugs/actors/a-completion-or-a-read-before-a-stash.md)
- [A count of subscribers that only gossip had lowered did not follow their end (the rest of guest-9)](bugs/actors/a-count-that-gossip-lowers.md)
- [A handshake on Akka 2.6.8 gave a gap](bugs/actors/a-handshake-on-older-akka.md)
- [A log line that reached an application's actor was taken for a root (jvm-9)](bugs/actors/a-log-line-was-a-root.md)
- [accent-4: a singleton's start did not come after its manager's spawn](bugs/actors/accent-4-a-singleton-started-from-nothing.md)
- [accent-5: an entity's start did not come after the message that started it](bugs/actors/accent-5-an-entity-started-from-nothing.md)
- [accent-6: a top-level pool's routees did not start after the pool's spawn](bugs/actors/accent-6-a-routee-started-from-nothing.md)
- [ack-sink: causes ended at `Sink.actorRefWithBackpressure`](bugs/actors/ack-sink.md)
- [The message inside one's own sharding envelope has no send (admitted-4)](bugs/actors/admitted-4-own-envelope.md)
- [`dead letter` misses what is published as `Dropped` (admitted-5)](bugs/actors/admitted-5-dropped.md)
- [`leaves ... unhandled` misses an FSM, and an overridden `unhandled` (admitted-6)](bugs/actors/admitted-6-unhandled.md)
- [The messages of `watchWith` and its kin have no send (admitted-7)](bugs/actors/admitted-7-made-by-the-receiver.md)
- [A replica's write is no `persists` (admitted-8)](bugs/actors/admitted-8-replicated.md)
- [Stashes that are read in place, or made late (agent-14, agent-15)](bugs/actors/agent-14-stashes.md)
- [When a reply is passed on, and when it is sent anew (agent-5, agent-8, agent-12)](bugs/actors/agent-5-replies-passed-on.md)
- [The gap for a message in one's own sharding envelope came only when it was unwrapped (the rest of admitted-4)](bugs/actors/an-envelope-that-sharding-holds-back.md)
- [The stop of an entity that ignores its stop message was not the request's (the rest of guest-4)](bugs/actors/an-ignored-stop-message.md)
- [apps-1: a state machine that stashed under a state timeout received the message twice](bugs/actors/apps-1-fsm-stash-and-state-timeout.md)
- [apps-11: a restart during a write lost its `persists`, with no gap](bugs/actors/apps-11-restart-during-a-write.md)
- [apps-5: under `transformMessages`, a message was received when it was stashed](bugs/actors/apps-5-interceptor-around-a-stash.md)
- [apps-6: the routees of a pool that is an entity had the shard's id as their kind](bugs/actors/apps-6-routees-of-an-entity.md)
- [apps-9 and apps-10: throws that were no `fails`](bugs/actors/apps-9-failures-in-one-step.md)
- [atomic-write-is-stored-in-parts: a handler of `persistAll` did not follow the later events of its write](bugs/actors/atomic-write-is-stored-in-parts.md)
- [attic-2: an end with no record passes for no end](bugs/actors/attic-2-end-while-switched-off.md)
- [attic-3: a router's answer does not follow the end of a routee that was added](bugs/actors/attic-3-added-routee-found-gone.md)
- [attic-4: a wildcard does not find actors gone whose parent has ended](bugs/actors/attic-4-wildcard-and-gone-parent.md)
- [attic-5: a hook misses the copies of its method](bugs/actors/attic-5-hooks-on-inlined-methods.md)
- [What a persistent actor sent as it started did not follow its earlier incarnation (admitted-11)](bugs/actors/before-the-persistence-id.md)
- [An actor with no handler gave all rules a gap (behavior-with-no-handler)](bugs/actors/behavior-with-no-handler.md)
- [brogue-1: entity factory is a root](bugs/actors/brogue-1-entity-factory-is-a-root.md)
- [brogue-2: grown routee under through](bugs/actors/brogue-2-grown-routee-under-through.md)
- [builder-actor-misnamed, builder-entity-unrecorded: an actor of Java's builder alone had no author](bugs/actors/builder-actor-misnamed.md)
- [Four events that had no record (connectors-1, connectors-9, connectors-11, connectors-16)](bugs/actors/connectors-1-unrecorded-hand-overs.md)
- [A write that was confirmed after its actor's end was no `persists` (connectors-2)](bugs/actors/connectors-2-late-writes.md)
- [More wrong kinds, names and ids (connectors-3, -4, -5, -7 and -8)](bugs/actors/connectors-3-kinds-and-ids.md)
- [A step that blocked was timed at its end (connectors-6, core-2, rules-4, hooks-6, agent-15b)](bugs/actors/connectors-6-records-that-were-owed.md)
- [controller-in-a-set-up: a controller that the application's set-up returned was an ordinary actor](bugs/actors/controller-in-a-set-up.md)
- [dialect-1: a typed restart counts a step for each child that it stops](bugs/actors/dialect-1-restart-with-children.md)
- [dialect-2c: a behavior in a `@specialized` class missed its kind](bugs/actors/dialect-2c-specialized-kind.md)
- [direct-replication-counts-steps: a replica took a step for each published event](bugs/actors/direct-replication-counts-steps.md)
- [edge-1: a child that was stopped for a throw died of its parent's latest message](bugs/actors/edge-1-supervisors-decision.md)
- [edge-4: a pool's end came after none of its routees](bugs/actors/edge-4-ends-of-relays.md)
- [envelope-made: a buffered envelope hid a send, unless its class had been unwrapped before](bugs/actors/envelope-made.md)
- [envelope-opaque, envelope-proxy: what a buffered envelope holds cannot always be known](bugs/actors/envelope-opaque.md)
- [first-match-forgets-the-dropped: a stream that ended early was not caused by the elements that it had dropped](bugs/actors/first-match-forgets-the-dropped.md)
- [guest-10: if another thread changes a message's concurrent map, a key is paired with another entry's value](bugs/actors/guest-10-entries-that-never-existed.md)
- [guest-2: a typed router that a `Behaviors.setup` returns counts as an actor, so it hides races and its messages are received twice](bugs/actors/guest-2-router-in-a-set-up.md)
- [guest-3: if an unstashed message stops a typed actor, what `PostStop` sends is caused by the message that unstashed it](bugs/actors/guest-3-stop-for-a-stashed-message.md)
- [guest-4: the stop of an entity does not follow the `GracefulShutdown` of its region, nor that of a routee its pool's `AdjustPoolSize`](bugs/actors/guest-4-entities-of-a-region-that-shuts-down.md)
- [guest-5: finding a child gone that was deployed on another node does not follow its end](bugs/actors/guest-5-remote-child-found-gone.md)
- [guest-6: if a handler stashes its message, unstashes another and then sends, the other message is the cause](bugs/actors/guest-6-stash-then-unstash.md)
- [guest-7: what a classic actor sends for `SaveSnapshotSuccess` or `DeleteMessagesSuccess` is caused by its latest command, and not by the one that asked](bugs/actors/guest-7-answer-of-a-snapshot-store.md)
- [guest-8: a handler that finds an actor gone, and then stashes, leaves its actor unordered with that end](bugs/actors/guest-8-found-gone-and-stashed.md)
- [guest-9: the dead letter of a pub-sub mediator's `Send` does not follow its last recipient's end](bugs/actors/guest-9-mediators-last-recipient-gone.md)
- [hooks-6b, seen-3 and seen-7: a message that was stashed late counted as received](bugs/actors/hooks-6b-late-stashes.md)
- [hooks-6f and hooks-6g: a stash that the handler's own code did not show](bugs/actors/hooks-6f-a-library-stashes.md)
- [A continuation takes its step's number from the outcome (hooks-6l-number)](bugs/actors/hooks-6l-a-continuations-step.md)
- [idiom-2: ordinary extractors put every rule on a send under a gap](bugs/actors/idiom-2-ordinary-extractors.md)
- [kin-1: a group router's dead letter does not follow its last routee's end](bugs/actors/kin-1-last-routee-gone.md)
- [A set-up that threw was blamed on another kind (the rest of last-1)](bugs/actors/last-1-another-objects-factory.md)
- [last-1, last-2 and the rest of connectors-3: a set-up's kind was guessed](bugs/actors/last-1-forecast-kinds.md)
- [late-receipt-loses-its-confirmation: a receipt was caused by whatever released it, and not by its confirmation](bugs/actors/late-receipt-loses-its-confirmation.md)
- [mix-1 and mix-2: finding an actor gone was not after its end](bugs/actors/mix-1-actor-found-gone.md)
- [overflow-is-no-cause-of-the-end: what a full buffer dropped was no cause of the stream's end](bugs/actors/overflow-is-no-cause-of-the-end.md)
- [passivation-receives-a-stashed-command: a handler that stashed and stopped was taken to have handled its message](bugs/actors/passivation-receives-a-stashed-command.md)
- [public-1: a fatal error was no `fails`](bugs/actors/public-1-fatal-errors.md)
- [public-2: rules on events that are never recorded were judged](bugs/actors/public-2-unrecorded-events.md)
- [public-6: a throw before a write was taken for a write that was left](bugs/actors/public-6-throw-before-a-write.md)
- [recovered-delivery-loses-its-cause: a delivery that was repeated after a recovery had the replay as its only cause](bugs/actors/recovered-delivery-loses-its-cause.md)
- [relay-1: a message that passed `transformMessages` and was unstashed into a router had no receive](bugs/actors/relay-1-stash-behind-an-interceptor.md)
- [relay-2: a router inside `withMdc` received each job itself](bugs/actors/relay-2-router-with-an-mdc.md)
- [relay-4: a buffered command that was no envelope turned reports into suspects](bugs/actors/relay-4-buffered-command.md)
- [relay-5: the application's own task was in doubt if its root package had no actor](bugs/actors/relay-5-task-in-another-package.md)
- [relay-6: a future that a handler makes and completes before `stash` loses its past for other readers](bugs/actors/relay-6-promise-before-a-stash.md)
- [relay-7: a future that a handler makes and completes has an unknown past while that handler runs on](bugs/actors/relay-7-promise-of-a-busy-handler.md)
- [replicated-event-loses-its-past, replicated-event-loses-its-cause: two faults of replicated event sourcing](bugs/actors/replicated-event-loses-its-past.md)
- [restart-backoff: a typed restart forgot the children that it had waited for](bugs/actors/restart-backoff.md)
- [`sends Object` matched an actor's traffic with its journal (rules-12)](bugs/actors/rules-12-framework-traffic.md)
- [Actors got the wrong kind (rules-8, rules-9)](bugs/actors/rules-8-wrong-kinds.md)
- [seen-2: a throw that the actor caught itself was a `fails`](bugs/actors/seen-2-caught-throw.md)
- [sibling-restart-is-not-caused: a failure did not cause the restart of a sibling](bugs/actors/sibling-restart-is-not-caused.md)
- [What an actor did under `TestActorRef.receive` was missed](bugs/actors/test-actor-ref-receive.md)
- [A dead letter of the framework's message did not put its listener after the recipient's end (admitted-17)](bugs/actors/the-frameworks-dead-letters.md)
- [tide-3: a restarted JVM's answer does not follow the ends in its predecessor](bugs/actors/tide-3-gone-after-a-restart.md)
- [turns-2, -3, -5, -6 and -7: what the holds, the namesakes and the pools missed](bugs/actors/turns-2-what-the-holds-missed.md)
- [Two living actors of one entity in one actor system passed for one (judge-1)](bugs/actors/twins-in-one-actor-system.md)
- [Messages that were unstashed into a new router were its actor's steps (the rest of guest-2)](bugs/actors/unstashing-into-a-router.md)
- [A persistent actor started twice](bugs/actors/verdicts-5-second-start.md)
- [wire-4: what `transformMessages`, an interceptor or `pipeToSelf`'s function does around a router in a set-up is not that actor's](bugs/actors/wire-4-code-around-a-router.md)

### Agent

- [A rule with `[]` used up a collection (admitted-2)](bugs/agent/a-collection-used-up.md)
- [One failure under `thenCombine` filled the heap (jvm-1)](bugs/agent/a-failure-under-then-combine.md)
- [A hook counted as placed once one of its methods matched](bugs/agent/a-hook-with-one-of-its-methods.md)
- [All threads shared one lock for an operator's first write (a-lock-for-first-writes)](bugs/agent/a-lock-for-first-writes.md)
- [Draining a pool's queue in batches took thousands of times as long (jvm-12)](bugs/agent/a-queue-copied-at-each-drain.md)
- [A message that was about to be stashed at the exit was reported as handled (admitted-19)](bugs/agent/a-stash-cut-off-by-the-exit.md)
- [On JDK 21, one `submit` to a virtual-thread executor made the node a gap (jvm-7)](bugs/agent/a-virtual-submit-on-jdk-21.md)
- [accent-2: a shutdown hook came after nothing](bugs/agent/accent-2-shutdown-hooks.md)
- [accent-3: a task of the coordinated shutdown did not come after the step that added it](bugs/agent/accent-3-shutdown-tasks.md)
- [`causeline spool` kept a dead node's files from the agents that could ship them](bugs/agent/admin-14-locks-kept-with-no-monitor.md)
- [A successor deleted a killed container's ring to make room that it did not need](bugs/agent/admin-4-room-before-shipping.md)
- [A finder ended a node whose ring it could not see](bugs/agent/admin-9-ended-without-its-ring.md)
- [admitted-23: the chart's patch wiped out the application's options](bugs/agent/admitted-23-patch-wipes-options.md)
- [A scheduled task never ran on a pool with a priority queue (agent-10)](bugs/agent/agent-10-scheduled-task-replaced.md)
- [An application that waits for its children never exits (agent-17)](bugs/agent/agent-17-child-wait.md)
- [agent-17b: the agent's process outlived a `SIGTERM`](bugs/agent/agent-17b-sigterm.md)
- [Complete futures kept their sources (agent-2, agent-9, agent-11a)](bugs/agent/agent-2-futures-keep-their-sources.md)
- [A clean exit left events unrecorded (agent-3, verdicts-3, leads-6)](bugs/agent/agent-3-clean-exit.md)
- [The catalog listed a start for a class that only encloses an actor](bugs/agent/catalog-lists-an-enclosing-class.md)
- [A hole lay between a dead process's node and the next](bugs/agent/chaos-2-hole-between-two-nodes.md)
- [The agent kept every class that it had met (jvm-2)](bugs/agent/classes-never-unloaded.md)
- [A plugin's `tell` threw, where its loader hid the agent (closed-loader-cannot-send)](bugs/agent/closed-loader-cannot-send.md)
- [entity-class-matches-nothing: a rule that names an entity by its class matched nothing, with no gap](bugs/agent/entity-class-matches-nothing.md)
- [The chart's patch could keep a pod that runs as root from starting](bugs/agent/init-container-in-a-root-pod.md)
- [Pekko's builds for Scala 3](bugs/agent/late-2-scala-3.md)
- [Agents offered leftover rings every two seconds, for ever (leftover-rings-offered-for-ever)](bugs/agent/leftover-rings-offered-for-ever.md)
- [A torn spool gave reports about orders that never existed](bugs/agent/libs-10-torn-spool.md)
- [method-reference-gives-the-callers-kind: a set-up that was a method reference gave the kind of the class that named it](bugs/agent/method-reference-gives-the-callers-kind.md)
- [named-reply-has-no-line: a named send had no line if its message's function sent something](bugs/agent/named-reply-has-no-line.md)
- [Past 64 lines, a send had none (no-line-past-64)](bugs/agent/no-line-past-64.md)
- [noted-33: `agent-check` passed a node whose settings it had not read](bugs/agent/noted-33-agent-check-and-settings.md)
- [noted-36: an exit waits for up to 4 s while no monitor answers](bugs/agent/noted-36-the-exit-waits.md)
- [A stack overflow in the middle of a record stops the ring for good (noted-47)](bugs/agent/noted-47-stack-overflow-stops-the-ring.md)
- [Weaving broke old and new releases of Guava (old-guava, guava-sequencer, guava-all)](bugs/agent/old-guava-weaving-breaks-a-library.md)
- [outside-8: an application in a loader that shares only the JDK's packages was a gap](bugs/agent/outside-8-closed-loader.md)
- [public-7: under a security manager, one send made a field unreadable for good](bugs/agent/public-7-security-manager.md)
- [retry-3: each run of a `CountedCompleter` that is reused with `reinitialize` takes longer than the last](bugs/agent/retry-3-reused-completer.md)
- [A hook that was optional missed in silence on Scala 3 (scala-3-queue-loses-its-past)](bugs/agent/scala-3-queue-loses-its-past.md)
- [Without TLS, a crowd of agents locked each other out](bugs/agent/stress-2-agents-lock-each-other-out.md)
- [An application read the agent's manifest for its own (jvm-6)](bugs/agent/the-manifest-was-shadowed.md)
- [A trial missed a receive whose handler hangs](bugs/agent/trial-misses-a-handler-that-hangs.md)
- [A trial missed a hung set-up, and a hung handler whose message has no shown field](bugs/agent/trial-misses-a-hung-handler-with-no-key.md)
- [turns-1: the agent changed a checked exception](bugs/agent/turns-1-checked-exceptions.md)
- [turns-5b: an actor's thread read up to 1,000 class files](bugs/agent/turns-5b-an-actor-read-class-files.md)
- [An agent that stayed connected never heard of new monitors](bugs/agent/upkeep-6-agents-miss-new-members.md)
- [war-namesake: in a WAR, the application's `Done` also matched the framework's](bugs/agent/war-namesake.md)
- [wary-7: a long queue of tasks ran the application out of memory](bugs/agent/wary-7-long-queue.md)
- [`why` named a line of cats-effect's run loop (why-names-the-librarys-line)](bugs/agent/why-names-the-librarys-line.md)
- [In a journal's outage, each actor that stopped cost more than the last (jvm-13)](bugs/agent/writes-left-in-a-journals-outage.md)

### Alerts

- [K9: a webhook gave up items that its receiver would have taken](bugs/alerts/K9-webhook-gives-up.md)
- [admin-8: a rule of 0.5.0 that became a shadow lost its gaps' ends](bugs/alerts/admin-8-old-rule-made-shadow.md)
- [admitted-25 (noted-28): a webhook was told that a resolved bug is back, for reports of another group](bugs/alerts/admitted-25-regressed-too-early.md)
- [admitted-28: a restart erased the count of what a webhook gave up](bugs/alerts/admitted-28-given-up-count-restarts.md)
- [admitted-29: a report that was refused with two statuses in turn stopped its webhook](bugs/alerts/admitted-29-changing-refusals.md)
- [api-1: a mute passed to another clause](bugs/alerts/api-1-mute-passes-to-another-clause.md)
- [api-13: a promoted rule's open gap was not posted](bugs/alerts/api-13-promoted-rules-open-gap.md)
- [api-14: a posted suspect got no end if its report was quiet](bugs/alerts/api-14-posted-suspect-never-ends.md)
- [api-4: a rule that moved to another set lost its waiting alerts](bugs/alerts/api-4-moved-rule-loses-its-alerts.md)
- [api-9, libs-5: one cluster silenced another's alerts](bugs/alerts/api-9-two-clusters-in-one-prometheus.md)
- [The alert on an agent's certificate outlasts its renewal (cellar-3)](bugs/alerts/cellar-3-renewed-agent-still-alerts.md)
- [`groups reopen` leaves a mute that no group shows (chore-5)](bugs/alerts/chore-5-reopen-leaves-a-hidden-mute.md)
- [clients-2 and K3: counts that doubled, or went below zero](bugs/alerts/clients-2-counts-as-totals.md)
- [clients-2 (rest): Prometheus counted a repeated late check twice](bugs/alerts/clients-2-repeated-late-check.md)
- [clients-4: a reported violation never paged](bugs/alerts/clients-4-reports-that-never-paged.md)
- [A webhook's loss went uncounted if the leader changed](bugs/alerts/deleted-while-set-aside.md)
- [A monitor that was out of touch silenced alerts (edge-7)](bugs/alerts/edge-7-alerts-and-a-monitor-out-of-touch.md)
- [edge-7 (rest): a monitor that caught up repeated a page](bugs/alerts/edge-7-catching-up-repeats-a-page.md)
- [`webhook_given_up_total` fell at a restart](bugs/alerts/given-up-total-falls.md)
- [`groups reopen` forgets that another bug was resolved (hush-2)](bugs/alerts/hush-2-reopen-ends-another-groups-mark.md)
- [A group stays `resolved` if the report of its bug's return is deleted at once (hush-4)](bugs/alerts/hush-4-deleted-return.md)
- [Renaming a set ends its mutes (hush-5)](bugs/alerts/hush-5-renamed-set.md)
- [noted-2: a report that a receiver kept refusing was given up](bugs/alerts/noted-2-refused-reports-were-given-up.md)
- [noted-29: gaps and suspects of a shadow rule were posted](bugs/alerts/noted-29-second-time-as-a-shadow.md)
- [old-webhook-keeps-needless-gaps: a webhook of long ago kept needless gaps from being withdrawn](bugs/alerts/old-webhook-keeps-needless-gaps.md)
- [After a restart of all monitors, a webhook got every report again (ops-4)](bugs/alerts/ops-4-webhook-repeats-history.md)
- [post-1: a webhook offered a refused item for ever](bugs/alerts/post-1-webhook-keeps-a-refused-item.md)
- [post-2: two webhooks shared one cursor](bugs/alerts/post-2-two-webhooks-on-one-cursor.md)
- [Races were counted as assuming nothing](bugs/alerts/races-counted-as-assuming-nothing.md)
- [A restore paged for old reports, and could hide a new one](bugs/alerts/restore-pages-for-old-reports.md)
- [store-2: a webhook posted a gap's open version after its closed one](bugs/alerts/store-2-webhook-reopens-a-gap.md)
- [store-4: a webhook counted items that it had delivered as given up](bugs/alerts/store-4-webhook-counts-taken-as-lost.md)
- [A webhook's success counted as a failure, because of its body](bugs/alerts/success-with-an-odd-body.md)
- [A promoted rule alerted for its suspects as a shadow](bugs/alerts/suspects-alert-after-a-promotion.md)
- [tell-1: a webhook lost a gap that was first held back and then set aside](bugs/alerts/tell-1-held-gap-set-aside.md)
- [tell-3 and tell-4: two alerts outlived the edit that mended them](bugs/alerts/tell-3-figures-that-outlive-an-edit.md)
- [tell-3 (rest): renaming a pattern's variables hid its error](bugs/alerts/tell-3-renamed-variables.md)
- [tell-6: a webhook gave up a report at its first 403](bugs/alerts/tell-6-one-refusal-gives-up.md)
- [A webhook's last word of a gap was an older version (tide-5)](bugs/alerts/tide-5-older-version-of-a-gap.md)
- [webhook-drops-a-failed-open-gap: a webhook never got an open gap that it had failed on](bugs/alerts/webhook-drops-a-failed-open-gap.md)
- [A webhook's host with an underscore was refused for a false reason](bugs/alerts/webhook-host-with-an-underscore.md)

### Clients

- [admin-13: `status` said that a waiting cluster had no reports, nodes or rules](bugs/clients/admin-13-status-denies-the-data.md)
- [admin-15: coverage showed an application in the pauses between deleted nodes](bugs/clients/admin-15-forgotten-nodes-fill-coverage.md)
- [admitted-26: a misspelt filter gave every report](bugs/clients/admitted-26-unknown-parameter.md)
- [apps-7: `reports --groups` left out whole bugs](bugs/clients/apps-7-groups-cut-short.md)
- [clients-10 and page-2: a reader kept its place in another cluster's feed](bugs/clients/clients-10-place-in-the-feed.md)
- [clients-11: a filter that could not be decoded was dropped](bugs/clients/clients-11-dropped-filter.md)
- [clients-5 and clients-8: one large gap killed a monitor, or stopped its feed](bugs/clients/clients-5-large-gaps.md)
- [clients-9: with no locale, a search missed and output lost its letters](bugs/clients/clients-9-no-locale.md)
- [Three leads in the clients](bugs/clients/clients-leads.md)
- [connectors-12 and connectors-15: a search missed its value, and `reports` was out of order](bugs/clients/connectors-12-searches.md)
- [connectors-13: a malformed change switched checking off](bugs/clients/connectors-13-coerced-changes.md)
- [Under a retention, the open page missed new reports (edge-5)](bugs/clients/edge-5-page-under-a-retention.md)
- [feed-never-ends-a-withdrawn-gap: a reader of the feed held a withdrawn gap as open for good](bugs/clients/feed-never-ends-a-withdrawn-gap.md)
- [A reader of the feed is sent back to its start (feed-restarts)](bugs/clients/feed-restarts.md)
- [A search for a key's gaps missed other spellings of it](bugs/clients/gaps-by-key-as-typed.md)
- [An empty filter was dropped (late-3)](bugs/clients/late-3-empty-filter.md)
- [link-with-a-token-logs-out: a link with a wrong token locked a browser out of the page](bugs/clients/link-with-a-token-logs-out.md)
- [`reports --follow` printed one key's gap as a gap of the whole rule](bugs/clients/notice-reads-as-a-whole-gap.md)
- [Deleted reports came back](bugs/clients/operator-10-deleted-reports-return.md)
- [page-1 to page-11: what the page got wrong](bugs/clients/page-1-what-the-page-got-wrong.md)
- [page-12 to page-19: green that was not earned, and explanations that misled](bugs/clients/page-12-coverage-and-explanations.md)
- [page-20 and page-41: the page went on showing what was no longer there](bugs/clients/page-20-suspect-that-became-a-report.md)
- [page-21: a busy actor's story changed under its reader](bugs/clients/page-21-story-moves-under-its-reader.md)
- [page-23: a violating effect was said to be no trigger](bugs/clients/page-23-effects-said-to-be-no-trigger.md)
- [page-24: a hidden end cut an event's effects](bugs/clients/page-24-hidden-end-cuts-effects.md)
- [page-25: a story hid that it had older records](bugs/clients/page-25-older-records-unsaid.md)
- [page-26: "All events of" a key with an old report found none](bugs/clients/page-26-all-events-of-an-old-report.md)
- [page-27: the same search again showed the old verdicts](bugs/clients/page-27-same-search-stays-stale.md)
- [page-28: a mute's badge outlasted its end](bugs/clients/page-28-mute-outlasts-its-end.md)
- [page-29: a fault was shown with the times of its widest rule](bugs/clients/page-29-incident-has-others-times.md)
- [page-30: gaps that were checked late looked unchecked](bugs/clients/page-30-checked-late-unmarked.md)
- [page-31: two lists were cut with no note](bugs/clients/page-31-lists-cut-with-no-note.md)
- [page-32: one open incident counted as several open gaps](bugs/clients/page-32-open-gaps-count-parts.md)
- [page-33: a mistaken search for suspects found nothing, with no reason](bugs/clients/page-33-suspects-search.md)
- [page-34: a suspect led to a part of its gap, and not to the loss](bugs/clients/page-34-suspect-leads-to-a-part.md)
- [page-35: quiet reports looked like those that alerted](bugs/clients/page-35-quiet-reports-unmarked.md)
- [page-36: each page of a story gave the first page's end](bugs/clients/page-36-older-page-has-the-first-end.md)
- [page-37: a padded key was not found, and a key could reverse the text](bugs/clients/page-37-odd-keys.md)
- [page-39: Rules did not mark a rule that is off, or explain its count](bugs/clients/page-39-rules-tab.md)
- [page-40: the catalog did not find a pattern as a rule writes it](bugs/clients/page-40-catalog-filter.md)
- [page-42: tabs and last columns ran off the side](bugs/clients/page-42-narrow-screens.md)
- [page-43: a `found-gone` link was an unexplained dotted line](bugs/clients/page-43-found-gone-unlabelled.md)
- [page-44: a busy actor's violations were lost among its verdicts](bugs/clients/page-44-busy-actors-verdicts.md)
- [page-45: a cleared set's history could not be reached](bugs/clients/page-45-cleared-set.md)
- [page-46: screens were blank while they loaded, and a move lost the reader's place](bugs/clients/page-46-blank-screens-and-lost-place.md)
- [page-47: `demo` ignored `TMPDIR`](bugs/clients/page-47-demo-ignores-tmpdir.md)
- [page-51: the page said that a missing message came late](bugs/clients/page-51.md)
- [page-52: a search after Back missed a new report](bugs/clients/page-52.md)
- [page-54: a trial on the page did not name a misspelling](bugs/clients/page-54.md)
- [page-55: Cluster looked healthy when it was not](bugs/clients/page-55.md)
- [page-56: a story in flight never went on](bugs/clients/page-56.md)
- [page-57: a killed node's count came and went](bugs/clients/page-57.md)
- [page-58: figures that were not of what was shown](bugs/clients/page-58.md)
- [page-59: the catalog's rows were no valid patterns](bugs/clients/page-59.md)
- [page-60: the page lost a reader's work](bugs/clients/page-60.md)
- [page-61: the list form of a chain showed no nodes](bugs/clients/page-61.md)
- [page-62: a copied link did not keep what was shown](bugs/clients/page-62.md)
- [page-63: Coverage's order, a revert's entry, and a set with no history](bugs/clients/page-63.md)
- [page-64: dates, long ids and backticks](bugs/clients/page-64.md)
- [page-and-command-name-other-parts: the page and the command gave one incident two ids](bugs/clients/page-and-command-name-other-parts.md)
- [The page contradicted its chains (page-45, -46, -48, -51 to -53, user-7)](bugs/clients/page-contradicts-its-chains.md)
- [A story called both events of a removed rule's race its triggers (removed-race-names-both-events)](bugs/clients/removed-race-names-both-events.md)
- [repeated-add-brings-back-a-webhook: a command's own repeat brought back a removed webhook](bugs/clients/repeated-add-brings-back-a-webhook.md)
- [After a start, every stored gap counted as fresh (restart-makes-old-gaps-fresh)](bugs/clients/restart-makes-old-gaps-fresh.md)
- [retention-undoes-a-later-limit: a slow `retention` put back a limit that deletes reports](bugs/clients/retention-undoes-a-later-limit.md)
- [tell-7b, history-1d and connectors-17b: what three fixes left, and two doubts that were none](bugs/clients/rows-that-stay-open.md)
- [rules-test-skips-capitals: `rules test FOLDER` skipped `b.TESTS` in silence](bugs/clients/rules-test-skips-capitals.md)
- [seed-160400000203: a takeover with no checkpoint counts a moment twice](bugs/clients/seed-160400000203-counted-twice.md)
- [`size` left the reserve out of its total](bugs/clients/size-leaves-out-the-reserve.md)
- [Four faults of `web`, `monitors init` and `size`](bugs/clients/small-faults-of-web-init-and-size.md)
- [tell-2: the page behind `causeline web` stayed with a removed monitor](bugs/clients/tell-2-gateway-stays-with-a-removed-monitor.md)
- [tell-8: followers of a monitor that was given a vote skipped reports](bugs/clients/tell-8-feed-skips-at-a-new-vote.md)
- [web-ignores-the-basis: `web --oidc` dropped its caller's basis](bugs/clients/web-ignores-the-basis.md)
- [web-is-ready-with-no-monitor: `web` answered `HEAD ready` with 200 while every monitor was down](bugs/clients/web-is-ready-with-no-monitor.md)
- [A withdrawal changed what a position of the feed held (withdrawal-rewrites-a-position)](bugs/clients/withdrawal-rewrites-a-position.md)

### Clocks

- [K16: a restart of all five after three wall clocks were stepped (fixed, but for K16d)](bugs/clocks/K16-stepped-clocks.md)
- [admitted-30: what a node recorded after 17 minutes without monitors was thrown away](bugs/clocks/admitted-30-long-outage.md)
- [Cluster time began tens of milliseconds behind the wall clock (oracle-1)](bugs/clocks/cluster-time-starts-behind.md)
- [A frozen machine's stale times decided deadlines](bugs/clocks/core-1-misdated-records.md)
- [An answer that is as slow as a freeze was long hides it (ebb-1)](bugs/clocks/ebb-1-answer-as-slow-as-the-freeze.md)
- [A leader that is frozen briefly sets the cluster's time back (gale-2)](bugs/clocks/gale-2-frozen-leader-sets-time-back.md)
- [neap-3: a story omitted events just after a long freeze](bugs/clocks/neap-3-story-after-a-long-freeze.md)
- [Stamps of a wrong clock made old news of new messages](bugs/clocks/news-from-a-wrong-clock.md)
- [ops-5: `status` advised a restart that no longer reset cluster time](bugs/clocks/ops-5-advice-on-cluster-time.md)
- [A growing clock error made sequence rules pass over events (record-1)](bugs/clocks/record-1-growing-clock-error.md)
- [A fast clock pushed a healthy node's clock ahead (record-3)](bugs/clocks/record-3-pushed-clock.md)
- [One slow node blurred every later history's end](bugs/clocks/record-lead-old-clock-error.md)
- [One monitor's slewed clock moves every deadline (skew-1)](bugs/clocks/skew-1-slewed-leader-moves-deadlines.md)
- [A new leader keeps its doubt of the time for many minutes (skew-2)](bugs/clocks/skew-2-new-leader-keeps-its-doubt.md)
- [An outage has no gap if the wall clocks are behind cluster time (skew-3)](bugs/clocks/skew-3-outage-of-no-length.md)
- [A spool that another agent ships keeps its stale times (skew-4)](bugs/clocks/skew-4-spool-keeps-stale-times.md)
- [A stepped wall clock makes a recent write look old (skew-5)](bugs/clocks/skew-5-stepped-clock-ages-a-write.md)
- [A suspend before joining shortens the gap for the time unheard (skew-6)](bugs/clocks/skew-6-frozen-before-joining.md)
- [A story hides the events of a wrong clock (skew-8)](bugs/clocks/skew-8-story-hides-misdated-events.md)
- [Cluster time stands still while the monitors' machine is suspended (skew-9)](bugs/clocks/skew-9-suspended-monitors.md)
- [Many brief freezes of the leader set the cluster's time back (thaw-2)](bugs/clocks/thaw-2-stuttering-leader.md)
- [A freeze of all monitors stretches the windows that span it (thaw-3)](bugs/clocks/thaw-3-all-monitors-frozen.md)
- [A slow answer vouches for a frozen node's times (tide-1)](bugs/clocks/tide-1-slow-answer-hides-a-freeze.md)
- [One frozen monitor misdates the nodes that it serves (tide-2)](bugs/clocks/tide-2-frozen-monitor-misdates-a-node.md)

### Futures

- [Two consecutive sends were unordered, if the first was in a callback that ran at once (jvm-5)](bugs/futures/a-callback-inside-a-step.md)
- [A callback that was not given a reply added a receive of it, or took one away (admitted-18)](bugs/futures/a-callback-that-is-not-given-the-reply.md)
- [A future whose completion no hook had seen had no past](bugs/futures/a-future-with-no-note.md)
- [An actor that waited for a pool was named as the sender of another's task (jvm-10)](bugs/futures/a-helper-took-the-blame.md)
- [A library's loop in a pool was taken for its giver's task (the rest of admitted-16 and agent-19)](bugs/futures/a-librarys-loop-in-a-pool.md)
- [A library's worker was taken for the actor that first used the library (admitted-16)](bugs/futures/a-librarys-worker.md)
- [A task that is a dynamic proxy became a root (jvm-4)](bugs/futures/a-task-behind-a-proxy.md)
- [`flatMap` onto a shared future linked unrelated requests (agent-1, agent-11b)](bugs/futures/agent-1-shared-future.md)
- [A slow callback's sends stopped matching its actor (agent-13)](bugs/futures/agent-13-slow-callback.md)
- [Order through threads, parallel streams and routers (agent-16, agent-18, agent-19)](bugs/futures/agent-19-threads-and-tasks.md)
- [agent-20: a `SubmissionPublisher` and a wait for a pool's end ordered nothing](bugs/futures/agent-20-unseen-hand-overs.md)
- [An element of `mapAsync` had unknown causes if a later future was complete](bugs/futures/an-overtaken-element.md)
- [A task with an unknown giver counted as surely no actor's (admitted-12)](bugs/futures/an-unseen-giver-was-nobody.md)
- [apps-12, apps-13 and foldAsync: three more ways of futures](bugs/futures/apps-12-futures-of-converters.md)
- [apps-2: on virtual threads, the framework's own tasks counted as the application's](bugs/futures/apps-2-virtual-thread-executor.md)
- [apps-4: a `fallbackTo` that never fell back doubled the reply](bugs/futures/apps-4-fallback-doubles-a-reply.md)
- [Finding a task cancelled ordered nothing (cancelled-task-is-no-wait)](bugs/futures/cancelled-task-is-no-wait.md)
- [close-1: a task that was put in a pool's queue passed for a root](bugs/futures/close-1-a-task-passed-for-a-root.md)
- [close-1b: a task that was taken out of a pool's queue kept its giver](bugs/futures/close-1b-discarded-tasks.md)
- [close-1c: a task with the identity hash of a root's task passed for a root](bugs/futures/close-1c-a-task-with-a-roots-hash.md)
- [What a `CompletionHandler` sent was a root (completion-handler-is-a-root)](bugs/futures/completion-handler-is-a-root.md)
- [With two cores, a task of the default executor was a root](bugs/futures/default-executor-on-two-cores.md)
- [Edges of pools, publishers, timers and task scopes](bugs/futures/edges-of-pools-and-scopes.md)
- [`applyToEither` could follow the future that lost](bugs/futures/either-passed-over.md)
- [A failed try to complete a future ordered nothing (failed-try-is-no-look)](bugs/futures/failed-try-is-no-look.md)
- [More failed tries ordered nothing (failed-try-is-no-wait)](bugs/futures/failed-try-is-no-wait.md)
- [Reading a fork-join task's failure with `getException` was no wait](bugs/futures/get-exception.md)
- [gone-4: another future's result was taken for the piped one](bugs/futures/gone-4-the-wrong-future-was-piped.md)
- [gone-6: two runs of one task swapped their givers](bugs/futures/gone-6-one-task-two-givers.md)
- [idle-dispatcher-forgets-its-order: a dispatcher with one thread forgot its earlier tasks when it was idle](bugs/futures/idle-dispatcher-forgets-its-order.md)
- [`invokeAll` on virtual threads did not come after its tasks (jvm-8)](bugs/futures/invoke-all-on-virtual-threads.md)
- [On JDK 21.0.2, joining a virtual thread ordered nothing (jvm-11)](bugs/futures/joining-a-virtual-thread-on-early-jdk-21.md)
- [loop-completes: what a library's loop handed on was caused by the loop's giver](bugs/futures/loop-completes.md)
- [noted-19: `runAfterEither` could follow the future that lost](bugs/futures/noted-19-a-tie-of-either.md)
- [noted-39: an `allOf` that nobody read kept its asks' replies alive](bugs/futures/noted-39-replies-kept-alive.md)
- [The order among a parallel stream's parts was lost (jvm-3)](bugs/futures/parts-of-a-parallel-stream.md)
- [Under `through`, a periodic run did not follow the run before the last (admitted-9)](bugs/futures/periodic-runs-under-through.md)
- [A future that was polled until it was done ordered nothing (polled-future)](bugs/futures/polled-future.md)
- [public-3: the runs of one periodic task counted as concurrent](bugs/futures/public-3-periodic-runs.md)
- [A quick reply to `context.ask` hid a forgotten wait (quick-reply-hides-a-forgotten-wait)](bugs/futures/quick-reply-hides-a-forgotten-wait.md)
- [A reply that came early did not cause a route's body (quick-reply-is-no-cause-in-a-route)](bugs/futures/quick-reply-is-no-cause-in-a-route.md)
- [retry-2: a message is received twice if its handler misses in a Guava cache and then stashes it](bugs/futures/retry-2-cache-miss-before-a-stash.md)
- [retry-4: the combiner of Guava's `whenAllComplete` does not follow a future that was complete already](bugs/futures/retry-4-when-all-complete.md)
- [retry-5: a callback on Guava's `ListenableFutureTask` follows its set-up or the task, but not both](bugs/futures/retry-5-listenable-future-task.md)
- [retry-6: a callback on Guava's sequential executor loses its past if that executor is busy](bugs/futures/retry-6-sequential-executor.md)
- [seen-1: `through` did not pass a wait for more than 32 tasks](bugs/futures/seen-1-folds-under-through.md)
- [A task that a rejection handler queued was a root](bugs/futures/tasks-that-reach-a-pool-unseen.md)
- [A response that nobody read ordered its caller (unread-response-orders-the-caller)](bugs/futures/unread-response-orders-the-caller.md)
- [A renamed thread kept its name (user-3)](bugs/futures/user-3-renamed-thread.md)

### Gaps

- [Late checking left violations under their gap (K10)](bugs/gaps/K10-late-checking.md)
- [The leader's gap had no room for an election](bugs/gaps/K11-slack-of-the-leaders-gap.md)
- [K13: a gap came late when a skip met a silent node](bugs/gaps/K13-late-gap-after-a-skip.md)
- [A dead node left more unchecked than its check allows (K18)](bugs/gaps/K18-dead-node.md)
- [K18, in part: an old loss left new keys unchecked for as long as its actors lived](bugs/gaps/K18-old-loss-doubts-new-keys.md)
- [K4: gaps came for time that `checkedThrough` had long passed (open, in part)](bugs/gaps/K4-gap-for-the-past.md)
- [Triggers that had read as healthy got a gap later (K4, the rest)](bugs/gaps/K4-rest-healthy-time.md)
- [K7: a gap that stayed unstored could be lost in a takeover (ruled out)](bugs/gaps/K7-unstored-gap.md)
- [A gap whose late checking an upgrade had ended was called checked (admin-11)](bugs/gaps/admin-11-upgrade-ends-a-late-check.md)
- [A silence that outlasted the log was called checked (admin-12)](bugs/gaps/admin-12-silence-longer-than-the-log.md)
- [A story says `held` once its node is deleted (admin-5)](bugs/gaps/admin-5-story-of-a-deleted-node.md)
- [A story shows no loss once its gap is deleted (admin-6)](bugs/gaps/admin-6-story-of-deleted-gaps.md)
- [A member that exited just after it registered left an open gap about a monitored peer (admitted-27)](bugs/gaps/admitted-27-peer-heard-before-registering.md)
- [A JVM that never reached the monitors left no gap](bugs/gaps/admitted-32-run-that-never-joined.md)
- [A story has no loss for time in which a JVM ran unheard (api-6)](bugs/gaps/api-6-story-hides-unheard-time.md)
- [A chain called a Kafka write lost that was 9 ms old (seed-7160200001662)](bugs/gaps/archive-answer-hides-a-recent-write.md)
- [A key's searches took so many rounds that `checkedThrough` stood still](bugs/gaps/archive-rounds.md)
- [Two passes each left a suspect to the other (G3)](bugs/gaps/both-passes-leave-a-suspect-out.md)
- [A wrongly ended member gets a new gap every 2 s (census-5)](bugs/gaps/census-5-ended-member-floods-gaps.md)
- [After a takeover, triggers beside a lost node were called checked (chaos-1)](bugs/gaps/chaos-1-takeover-calls-a-loss-checked.md)
- [A loss that was told late named only today's rules (chaos-4)](bugs/gaps/chaos-4-rules-of-a-past-loss.md)
- [chaos-5: late checking wiped the counts of clauses that had ended](bugs/gaps/chaos-5-late-check-drops-counts.md)
- [A gap said "checked late" before its reports were out (checked-late-early)](bugs/gaps/checked-late-early.md)
- [A monitor's `checkedThrough` went back](bugs/gaps/checked-through-went-back.md)
- [chore-6: the witness's wait ran on through an outage](bugs/gaps/chore-6-witness-waits-through-an-outage.md)
- [One violation had neither a report nor a gap, under three lost machines (open)](bugs/gaps/churn-missed-one.md)
- [Gaps that were too narrow or ended too soon (core-3, core-4, upkeep-8)](bugs/gaps/core-3-late-joins-and-forgotten-peers.md)
- [A peer's gap closed with the last node that knew it (core-4c)](bugs/gaps/core-4c-peer-outlives-its-witness.md)
- [A node's second peer with no agent can run on under no gap (core-4c-second)](bugs/gaps/core-4c-second-peer.md)
- [A peer's gap did not open if its last witness ended in unread time (core-4d)](bugs/gaps/core-4d-peer-left-in-unread-time.md)
- [A peer that was met and left in unread time ran on under no gap (core-4d-unread)](bugs/gaps/core-4d-unread-peer.md)
- [Three things that late checking said wrongly](bugs/gaps/core-5-what-late-checking-says.md)
- [core-6: a suspect that was shown just before a takeover was never cleared](bugs/gaps/core-6-suspect-before-a-takeover.md)
- [Counts were short after an edit, and did not say so](bugs/gaps/counts-short-after-edit-behind.md)
- [Coverage said that no trigger was left after a skip](bugs/gaps/coverage-says-none-left-after-skip.md)
- [After a takeover, a hot key's report gained no later match](bugs/gaps/crowd-at-a-takeover.md)
- [A rule that is edited during a backlog keeps a gap (G6; open)](bugs/gaps/edit-in-a-backlog.md)
- [A peer gets no gap in a silence that outlasts the log (encore-1)](bugs/gaps/encore-1-peer-in-a-long-silence.md)
- [Fibers that run before the actor system give a gap (fibers-before-the-system)](bugs/gaps/fibers-before-the-system.md)
- [fleet-reopened: a match that a late pass had opened could lose its only gap](bugs/gaps/fleet-reopened-match-under-a-checked-gap.md)
- [Two rules that say the same can leave different triggers unchecked (forms-doubt-unequally, open)](bugs/gaps/forms-doubt-unequally.md)
- [A full index dropped a slow partition's time while another kept up](bugs/gaps/full-index-beside-a-quick-partition.md)
- [Correct flows through a JVM that was wrongly declared gone were reported (gale-1)](bugs/gaps/gale-1-ended-node-still-sends.md)
- [A removed member that returns with a loss undoes verdicts (gale-3)](bugs/gaps/gale-3-removed-member-undoes-verdicts.md)
- [A late joiner puts an edited rule's whole past under a gap (gale-4)](bugs/gaps/gale-4-late-joiner-after-a-restart.md)
- [A slice that was given up for a question left a gap with the wrong reason](bugs/gaps/given-up-slice-in-a-search.md)
- [Old records that a late pass could not read put healthy time in doubt](bugs/gaps/gone-and-unread.md)
- [The leader's gap left out rules that had ended](bugs/gaps/history-6-ended-rule.md)
- [A trigger that follows an early read lay outside its history](bugs/gaps/history-begins-after-its-read.md)
- [A node that joined during a backlog kept a gap for good (G6)](bugs/gaps/join-in-a-backlog-keeps-a-gap.md)
- [keep-2: successors that run for under a minute never end a killed node](bugs/gaps/keep-2-short-runs-never-end-a-node.md)
- [keep-4: the node that tells of an unheard run can stay silent for good](bugs/gaps/keep-4-stand-in-stays-silent.md)
- [keep-5: a full disk or a damaged note hides a run that never joined](bugs/gaps/keep-5-lost-note-hides-a-run.md)
- [kept-3: a race with a JVM that ran only in an outage was missed](bugs/gaps/kept-3-race-beside-an-outage.md)
- [kept-4: a JVM that lives and is killed within a short outage left no gap](bugs/gaps/kept-4-killed-within-a-short-outage.md)
- [One stashed command made every later kill hide orders](bugs/gaps/killed-stash.md)
- [A partition stopped for good after late checking (seed-166010001265)](bugs/gaps/late-pass-kept-its-stop.md)
- [left-too-high: an incident's count exceeded the rules' own](bugs/gaps/left-too-high.md)
- [The witness ended a node before its successor could ship the records](bugs/gaps/libs-1-witness-ends-too-early.md)
- [libs-11: a new witness does not know the end of a pod that is deleted](bugs/gaps/libs-11-new-witness-forgets-an-end.md)
- [The witness was blind on a dead connection (libs-9)](bugs/gaps/libs-9-witness-dead-watch.md)
- [A JVM that exited while it was cut off stayed silent](bugs/gaps/load-lead-exit-while-cut-off.md)
- [loft-1: an act from a time when nothing was recorded never aged](bugs/gaps/loft-1-act-while-off-never-ages.md)
- [loft-2: remote miss with a hashed kind](bugs/gaps/loft-2-remote-miss-with-a-hashed-kind.md)
- [loft-3: deferred event is an open write](bugs/gaps/loft-3-deferred-event-is-an-open-write.md)
- [One lost machine became many gaps](bugs/gaps/lost-machine-becomes-many-gaps.md)
- [Violations beside a lost node had a gap and no suspect](bugs/gaps/missing-suspects.md)
- [Time was called checked late though a silent node's triggers in it were not (mix-3)](bugs/gaps/mix-3-skip-hides-a-silence.md)
- [A JVM that was wrongly declared gone, and then died, had no gap (noted-23)](bugs/gaps/noted-23-wrongly-gone.md)
- [One health check made every race under `through` a suspect (jolt-3, old-thread)](bugs/gaps/old-thread-through.md)
- [Gaps that never closed, or gave the wrong reason (operator-11, operator-12, K2)](bugs/gaps/operator-11-gaps-that-never-closed.md)
- [Time of which the ledger knew nothing read as healthy](bugs/gaps/operator-4-unheard-time.md)
- [A peer that only a silent node knew got no gap (ordeal-1, core-4d's rest)](bugs/gaps/ordeal-1-peer-of-a-silent-node.md)
- [An outage's gap leaves out matches that late checking has opened again (ordeal-2)](bugs/gaps/ordeal-2-reopened-match-gets-no-gap.md)
- [A short silence was never checked, since its copy expired with a long one's (ordeal-3)](bugs/gaps/ordeal-3-copy-expires-with-another.md)
- [A short silence expires with a long one, and is never checked late (ordeal-3)](bugs/gaps/ordeal-3-short-silence-expires-with-a-long-one.md)
- [A suspect is cleared while its match is open (ordeal-4)](bugs/gaps/ordeal-4-open-match-is-cleared.md)
- [Another set's edit keeps a silence unchecked](bugs/gaps/other-sets-edit-keeps-time-unchecked.md)
- [The overdue gap took in time that had read as healthy](bugs/gaps/overdue-gap-takes-in-healthy-time.md)
- [page-38: a story from the archive had losses that were none](bugs/gaps/page-38-archived-silence.md)
- [An incident counted the triggers that another had left](bugs/gaps/page-50.md)
- [A suspect was listed twice](bugs/gaps/page-53.md)
- [Triggers stayed unchecked after a paused node had returned](bugs/gaps/paused-node-stays-unchecked.md)
- [A proved violation became a suspect while its chain waited](bugs/gaps/proof-lost-while-a-chain-waits.md)
- [Rare seeds of the property test, by cause](bugs/gaps/rare-seeds.md)
- [For one entry of the ledger, a violation read as checked and held](bugs/gaps/reopened-match-for-one-entry.md)
- [A match that late checking had opened was in no later gap (ordeal-2, second-loss's rest)](bugs/gaps/second-loss-rest.md)
- [A match that was checked late got no gap at the next loss (second-loss)](bugs/gaps/second-loss.md)
- [seed-166010000833: a race's suspect was replaced by one with guessed values](bugs/gaps/seed-166010000833-suspect-replaced.md)
- [Seed 9100177: two failures cost a gap (no longer seen)](bugs/gaps/seed-9100177-two-failures-cost-a-gap.md)
- [Deadlines that pass before a service has ever run have only suspects (open beyond a crossing)](bugs/gaps/services-replay.md)
- [shed-1: suspects on a hot key, for one window after a JVM's start](bugs/gaps/shed-1-hot-key-near-a-start.md)
- [A JVM that exits after a freeze ends too early (skew-7)](bugs/gaps/skew-7-exit-after-a-freeze.md)
- [spill-1: copies for late checking left no room for any late pass](bugs/gaps/spill-1-copies-leave-no-room.md)
- [A container that is killed as it joins gets no gap for its time unheard (storm-1)](bugs/gaps/storm-1-killed-as-it-joins.md)
- [Races with a peer were held once it was gone (strain-3)](bugs/gaps/strain-3-races-after-a-peer.md)
- [A history's end on a JVM that ran only in an outage was missed (strain-4)](bugs/gaps/strain-4-end-within-an-outage.md)
- [A correct flow's suspect stayed, if the late pass was there first](bugs/gaps/suspect-behind-the-late-pass.md)
- [tally-2: a gap stayed open for good for a peer that has the agent](bugs/gaps/tally-2-monitored-peer-left-behind.md)
- [A gap for a class that came late said too soon that nothing was left](bugs/gaps/unknown-class-vouches-too-soon.md)
- [The gap of an unread join named other services' rules](bugs/gaps/unread-join-named-every-rule.md)
- [An unrelated node's death left triggers unchecked beside crossings (unrelated-rare)](bugs/gaps/unrelated-rare.md)
- [The roster was taken for all of history](bugs/gaps/upkeep-2-forgotten-nodes.md)
- [Retention deleted a new gap at once](bugs/gaps/upkeep-4-gap-expires-unseen.md)
- [A JVM that joins as a new node (verdicts-2, verdicts-10)](bugs/gaps/verdicts-2-restarted-agent-process.md)
- [Records that did arrive were never checked (verdicts-8, verdicts-9)](bugs/gaps/verdicts-9-late-checking-with-silent-nodes.md)
- [The waits for a slow handler and for a dead node add up (seed-160178000385, open)](bugs/gaps/waits-add-up.md)
- [One node's taint made the witness end the JVMs of another with the same kernel](bugs/gaps/witness-and-a-shared-kernel.md)
- [The witness missed containers whose agents had not joined](bugs/gaps/witness-misses-unjoined-containers.md)

### Gate

- [admitted-20: `gate` passed a `never` rule whose class had been renamed](bugs/gate/admitted-20-renamed-class.md)
- [`gate` misjudges which JVMs have the agent (census-1, census-1b)](bugs/gate/census-1-gate-reads-the-wrong-options.md)
- [clients-1: `gate` passed a run that broke a rule](bugs/gate/clients-1-gate-passes-a-violation.md)
- [connectors-14: `gate` could not start if `JAVA_TOOL_OPTIONS` chose a collector](bugs/gate/connectors-14-inherited-jvm-options.md)
- [connectors-17: a strict gate passed a misspelt declaration](bugs/gate/connectors-17-misspelt-declaration.md)
- [gate-passes-a-test-that-waited: the gate passed a broken rule whose test had ended another actor system](bugs/gate/gate-passes-a-test-that-waited.md)
- [`gate` passed before a background job had started its actor system (late-1)](bugs/gate/late-1-gate-ends-first.md)
- [The gate missed a job that handed over to its child (seen-6)](bugs/gate/seen-6-gate-misses-a-hand-off.md)
- [tell-5: `gate` took variables out of its command's environment](bugs/gate/tell-5-gate-drops-variables.md)
- [tell-7: `gate` passed though one of its JVMs never reached the monitor](bugs/gate/tell-7-gate-misses-an-unheard-jvm.md)
- [tell-7b: `gate` passed although a JVM with no agent broke a rule](bugs/gate/tell-7b-jvm-with-no-agent.md)

### Ledger

- [With two monitors cut off, the other three were slow to elect](bugs/ledger/K15-slow-elections.md)
- [K17: a hung disk held the other monitors up](bugs/ledger/K17-hung-disk.md)
- [admin-7: one gap that ended in the future stopped the retention of all later gaps](bugs/ledger/admin-7-future-gap-stops-retention.md)
- [audit-3: `checkedThrough` was 10.1 s old with two slow disks](bugs/ledger/audit-3-two-slow-disks.md)
- [A leader with a bad block kept an empty monitor out](bugs/ledger/bad-block-in-a-running-monitor.md)
- [A failed change came back, and undid later ones](bugs/ledger/history-1-late-changes.md)
- [A delayed change with no basis undid a later one (history-1d)](bugs/ledger/history-1d-change-with-no-basis.md)
- [A monitor that had left the ledger kept its agents](bugs/ledger/history-2-old-orders.md)
- [Two monitors gave up their votes behind a one-way cut](bugs/ledger/history-3-votes-given-up.md)
- [A voter that had missed two restarts could not vote](bugs/ledger/history-4-missed-restarts.md)
- [A leader that could not exchange records kept the lead](bugs/ledger/history-5-leader-out-of-touch.md)
- [Damaged logs passed for sound ones](bugs/ledger/history-7-damaged-logs.md)
- [jolt-4: a leader whose disk hung just after a deletion kept the lead](bugs/ledger/jolt-4-hung-leader-keeps-the-lead.md)
- [kept-1: a power loss hid damage to the logs](bugs/ledger/kept-1-power-loss-hides-damage.md)
- [kept-6: a copy that took longer than the log reached never ended](bugs/ledger/kept-6-copy-longer-than-the-log.md)
- [kept-7: every change sent the whole roster to monitors without a vote](bugs/ledger/kept-7-roster-sent-whole.md)
- [libs-6: with no name server, the leader's death stopped the cluster](bugs/ledger/libs-6-no-election-without-a-name-server.md)
- [libs-8: with two monitors down, `helm upgrade` stopped a third](bugs/ledger/libs-8-upgrade-stops-a-third-monitor.md)
- [load-2: while a rule was off, the leader waited for the ledger at every tick](bugs/ledger/load-2-leader-waits-for-a-read.md)
- [load-3: `violated` was below the stored reports](bugs/ledger/load-3-counts-lose-a-report.md)
- [load-4: a monitor that started on a full disk exited](bugs/ledger/load-4-start-on-a-full-disk.md)
- [A monitor could not start on a nearly full disk](bugs/ledger/operator-9-start-on-a-full-disk.md)
- [A leader that could not be called stopped the cluster](bugs/ledger/quorum-3-leader-cannot-be-called.md)
- [quorum-4: a leader that only some followers could call kept the lead](bugs/ledger/quorum-4-one-follower-can-call.md)
- [record-4: an acknowledged report changed though it gained no match](bugs/ledger/record-4-report-changes-with-no-match.md)
- [A monitor that died while it rejoined kept all others out](bugs/ledger/review-1-rejoin-that-never-ends.md)
- [The second of two monitors that died together never rejoined](bugs/ledger/second-of-two-never-rejoins.md)
- [tell-9: two voters that could not write passed for up](bugs/ledger/tell-9-failed-disks-pass-for-up.md)
- [A copy that ended late put the store back](bugs/ledger/upkeep-3-late-copy.md)

### Membership

- [K20, upkeep-11 and upkeep-12: `up` and `down` on a cluster that changes](bugs/membership/K20-up-and-down.md)
- [admin-10: the only copies of old slices left with their monitor](bugs/membership/admin-10-only-copies-leave.md)
- [admin-2: full archives made no missing copies](bugs/membership/admin-2-full-archives-make-no-copies.md)
- [A replaced member that restarts is removed with the only copies (blame-2)](bugs/membership/blame-2-restart-drops-a-leaving-archive.md)
- [`steady` did not wait for the records' copies](bugs/membership/history-9-steady-too-soon.md)
- [kept-10: after `monitors remove`, records kept only two copies](bugs/membership/kept-10-copies-after-a-removal.md)
- [kept-11: `up` shared a folder with the monitors of a renamed cluster](bugs/membership/kept-11-renamed-folder.md)
- [Monitors left for another cluster's leader](bugs/membership/operator-6-address-used-again.md)
- [A removal left no majority](bugs/membership/operator-8-removal-without-a-majority.md)
- [ops-6: replacing several monitors at once lost records](bugs/membership/ops-6-replaced-together.md)
- [ops-6b: removing several monitors at once lost records](bugs/membership/ops-6b-removed-together.md)
- [One short disk stops the replacement of monitors (shelf-1)](bugs/membership/shelf-1-short-disk-is-never-steady.md)
- [A member without a vote is replaced before its archive is copied (shelf-3)](bugs/membership/shelf-3-replaced-member-without-a-vote.md)
- [shift-2, shift-3, shift-4: a monitor was replaced while it had the only copies](bugs/membership/shift-2-leaving-with-the-only-copies.md)
- [shift-7: a partition started empty though its checkpoints were on intact disks](bugs/membership/shift-7-takeover-through-an-outage.md)
- [A short disk dropped a slice's only copy](bugs/membership/short-disk-drops-the-only-copy.md)
- [turn-1: a lone monitor was removed with the only copies](bugs/membership/turn-1-lone-monitor-removed-early.md)
- [A corrected `monitors replace` left the vote with the dead monitor](bugs/membership/upkeep-10-replacing-a-successor.md)

### Order

- [A report left out that it assumed no outside order](bugs/order/K6a-assumption-left-out.md)
- [The assumption of a single incarnation is withdrawn](bugs/order/K6a-single-incarnation.md)
- [K6b: a report that assumes `history` or `no outside order` can be false](bugs/order/K6b-what-a-report-takes-on-trust.md)
- [A report's chain spoiled another rule's walk of causes](bugs/order/a-chain-spoiled-a-walk-of-causes.md)
- [A report names no assumption if unrecorded order enters in mid-flow (admitted-3)](bugs/order/admitted-3-order-in-mid-flow.md)
- [An affinity pool of one thread did not order its tasks (affinity-pool-of-one)](bugs/order/affinity-pool-of-one.md)
- [`blockingSubscribe` forgot what it had waited for (blocking-subscribe-loses-its-wait)](bugs/order/blocking-subscribe-loses-its-wait.md)
- [A cancellation left out a fiber's blocking read (cancel-forgets-a-blocking-read)](bugs/order/cancel-forgets-a-blocking-read.md)
- [cats-effect's `cancel` of an ended fiber ordered whoever asked for it (cancel-ordered-too-early)](bugs/order/cancel-ordered-too-early.md)
- [cats-effect's cancelling ends hid a forgotten join (cancelling-supervisor-joins-the-ended)](bugs/order/cancelling-supervisor-joins-the-ended.md)
- [A task on cats-effect's scheduler was a root (cats-scheduler-is-a-root)](bugs/order/cats-scheduler-is-a-root.md)
- [Tasks on Kotlin's dispatchers followed strangers (coroutine-workers-hide-races)](bugs/order/coroutine-workers-hide-races.md)
- [A delayed task of RxJava did not follow its worker's others (delayed-task-leaves-its-worker)](bugs/order/delayed-task-leaves-its-worker.md)
- [After a handler's wait, a Netty loop's order is unknown (event-loop-forgets-its-own-order)](bugs/order/event-loop-forgets-its-own-order.md)
- [A fiber's failed try to complete a promise ordered nothing (fibers-lost-try-is-no-wait)](bugs/order/fibers-lost-try-is-no-wait.md)
- [An interruption left out a finalizer's parallel part (finalizers-parallel-part-is-left-out)](bugs/order/finalizers-parallel-part-is-left-out.md)
- [The first fiber that yielded caused all later ones (first-fiber-causes-all)](bugs/order/first-fiber-causes-all.md)
- [A fiber that nobody joined hid its race (forgotten-join-is-hidden)](bugs/order/forgotten-join-is-hidden.md)
- [A future's task on a library's lone thread follows nothing (futures-task-on-a-loop-follows-nothing)](bugs/order/futures-task-on-a-loop-follows-nothing.md)
- [A pipeline's gate or cache gave false reports (gate-of-a-pipeline-is-unseen)](bugs/order/gate-of-a-pipeline-is-unseen.md)
- [An entity's hand-off could follow an unrelated entity's stop (hand-off-follows-a-stranger)](bugs/order/hand-off-follows-a-stranger.md)
- [A pool of connections turned true races into suspects (housekeeping-made-suspects)](bugs/order/housekeeping-made-suspects.md)
- [A hop by `Function.identity` did not follow its executor's earlier tasks (identity-hop-skips-its-turn)](bugs/order/identity-hop-skips-its-turn.md)
- [The property test's rarest faults](bugs/order/last-wrong-answers.md)
- [What followed a latch was a race with all but its last release (latch-forgets-early-releases)](bugs/order/latch-forgets-early-releases.md)
- [Removal from a cluster was taken for the end of a JVM (leads-1, leads-4, leads-9)](bugs/order/leads-1-removal-is-no-end.md)
- [A limiter starts a stranger's job from a future's callback (limiter-starts-a-strangers-job)](bugs/order/limiter-starts-a-strangers-job.md)
- [A thread of Netty's made each job the cause of its later ones (loop-orders-its-jobs)](bugs/order/loop-orders-its-jobs.md)
- [The function of `mapConcurrent` was a root (map-concurrent-is-a-root)](bugs/order/map-concurrent-is-a-root.md)
- [An incarnation that was lost whole changes no verdict (noted-21)](bugs/order/noted-21-incarnation-lost-whole.md)
- [A call that OkHttp had queued got another call's past (okhttp-queue)](bugs/order/okhttp-queue.md)
- [On ZIO 2.0, a parent's end hid a forgotten join (old-zio-joins-its-children)](bugs/order/old-zio-joins-its-children.md)
- [Some pools of one thread did not order their tasks (one-thread-pool-with-no-core)](bugs/order/one-thread-pool-with-no-core.md)
- [A plain `Runnable` on the pool of cats-effect or ZIO was a root (plain-task-on-a-fibers-pool)](bugs/order/plain-task-on-a-fibers-pool.md)
- [What a `ProcessLogger` sent was a root (process-logger-is-a-root)](bugs/order/process-logger-is-a-root.md)
- [A scoped fiber that ends before its fork has returned hides its race (quick-child-of-a-scope-is-joined)](bugs/order/quick-child-of-a-scope-is-joined.md)
- [A reply that is back at once hides a ZIO fiber's forgotten join (quick-reply-hides-a-forgotten-join)](bugs/order/quick-reply-hides-a-forgotten-join.md)
- [record-5: an event was reported as concurrent with itself](bugs/order/record-5-own-partner.md)
- [A replayed value did not order the step that subscribed (replayed-value-is-forgotten)](bugs/order/replayed-value-is-forgotten.md)
- [A fiber that was still running hid its forgotten join (running-fiber-hides-a-forgotten-join)](bugs/order/running-fiber-hides-a-forgotten-join.md)
- [Reactor's schedulers of one thread lost their order (scheduler-of-one-thread-loses-its-order)](bugs/order/scheduler-of-one-thread-loses-its-order.md)
- [Futures on a sequential executor did not follow each other (sequential-executor-forgets-futures)](bugs/order/sequential-executor-forgets-futures.md)
- [A thread of Tomcat or Jetty made each request the cause of its later ones (servlet-thread-orders-its-requests)](bugs/order/servlet-thread-orders-its-requests.md)
- [A fiber of cats-effect that went to sleep woke a stranger (sleeper-fires-a-strangers-timer)](bugs/order/sleeper-fires-a-strangers-timer.md)
- [A library's timer ordered flows that shared nothing (sleeping-fibers-hide-races)](bugs/order/sleeping-fibers-hide-races.md)
- [soak-3: a report left out a matching event that came too late (fixed)](bugs/order/soak-3-late-stop-left-out.md)
- [Causes end at a Spring `@Async` method (spring-async)](bugs/order/spring-async.md)
- [A window charged an actor with the steps of an earlier one of its name (judge-2)](bugs/order/steps-of-a-namesake.md)
- [`through` mistook which records are a persistent actor's own (strain-1, strain-1b)](bugs/order/strain-1-own-actors.md)
- [A task that an actor gave to a server's own pool was a root (task-on-a-servers-pool)](bugs/order/task-on-a-servers-pool.md)
- [A task that a thread ran itself took an old giver's past (task-run-by-hand-keeps-an-old-giver)](bugs/order/task-run-by-hand-keeps-an-old-giver.md)
- [untidy-3 and untidy-4: what 90,000 more untidy cases found](bugs/order/untidy-3-twin-under-a-new-hash.md)
- [Untidy lives in the property test, and the two bugs that they showed (untidy-1, untidy-2)](bugs/order/untidy-lives.md)
- [Incarnations are ordered by evidence](bugs/order/verdicts-1-order-needs-evidence.md)
- [The leads about order and incarnations](bugs/order/verdicts-leads.md)
- [A callback on Vert.x's event loop did not follow its result (vertx-callback-loses-its-result)](bugs/order/vertx-callback-loses-its-result.md)
- [A worker of Reactor's on virtual threads lost its order (virtual-elastic-worker-loses-its-order)](bugs/order/virtual-elastic-worker-loses-its-order.md)
- [A wait for many fibers forgot those that had ended (wait-for-children-forgets-the-ended)](bugs/order/wait-for-children-forgets-the-ended.md)
- [A wrapped task was lost to its own future (wrapped-task-is-lost-to-its-future)](bugs/order/wrapped-task-is-lost-to-its-future.md)
- [Wrong answers in the divided engine](bugs/order/wrong-answers-in-the-divided-engine.md)
- [The end of `Flux.zip` did not follow its source's end (zip-forgets-a-sources-end)](bugs/order/zip-forgets-a-sources-end.md)

### Overload

- [K12: a flood of violations put the other rules under gaps](bugs/overload/K12-flood.md)
- [K14-recovered: an overload's gap left empty parts in healthy time](bugs/overload/K14-recovered-empty-gaps.md)
- [K14: new keys stay under gaps after three or more monitors restart (open: capacity)](bugs/overload/K14-restart-under-load.md)
- [K17 and K19: which is a defect, and which is capacity](bugs/overload/K19-defect-or-capacity.md)
- [K19: the slower checking was, the more rarely the open gap narrowed](bugs/overload/K19-open-gap-narrowed-too-rarely.md)
- [K3: counts were off by a few under overload](bugs/overload/K3-counts-under-overload.md)
- [A backlog was taken for a flood](bugs/overload/backlog-taken-for-a-flood.md)
- [blame-1, blame-3: harmless work was given up after two kills](bugs/overload/blame-1-harmless-work-given-up.md)
- [Two kills or pauses give up a harmless slice (blame-1)](bugs/overload/blame-1-two-kills-give-up-a-slice.md)
- [Two restarts have a harmless story refused for an hour (blame-3)](bugs/overload/blame-3-two-restarts-refuse-a-story.md)
- [After a large burst, checking all but stopped (burst-goodput)](bugs/overload/burst-goodput.md)
- [press-2: the chains of three failed batches kept all rules under gaps](bugs/overload/chains-of-a-failed-batch.md)
- [Large partitions with high numbers got no checkpoints](bugs/overload/checkpoints-starved.md)
- [press-1: one batch of collections ran three monitors out of heap](bugs/overload/collections-crowd-a-slice.md)
- [Frames for a slow peer lay outside the heap's pool (C2, frames-outside-the-pool)](bugs/overload/frames-outside-the-pool.md)
- [A monitor without the optimiser ran out of room for code](bugs/overload/full-code-cache-ends-a-monitor.md)
- [A full log dropped confirmed batches with room to spare (L6)](bugs/overload/full-log-drops-with-room-to-spare.md)
- [In a flood, a reader heard of gaps after half a minute (gaps-wait-behind-reports, noted-52)](bugs/overload/gaps-wait-behind-reports.md)
- [After an outage, and on starved monitors, the overdue gap came late or never (A2, A3, noted-49)](bugs/overload/gaps-wait-for-a-replay.md)
- [Hangs, leaks and late answers that were on record](bugs/overload/hangs-and-late-answers.md)
- [In a burst, a hot key's partition is passed around and makes other rules late (narrowed, and open)](bugs/overload/hot-key-is-passed-around.md)
- [`checkedThrough` grows old while no node runs (idle-lag)](bugs/overload/idle-lag.md)
- [A late pass that ran out of room cost the present its matches](bugs/overload/late-pass-out-of-room.md)
- [In a backlog, slices were decoded again for their questions](bugs/overload/linked-too-far-ahead.md)
- [press-3: beside rules with many literals, each edit stopped all checking](bugs/overload/lists-of-literals.md)
- [One actor with a long mailbox made every rule late (long-mailbox-stalls-checking)](bugs/overload/long-mailbox-stalls-checking.md)
- [guest-1: one actor's retry loop ran a monitor out of heap](bugs/overload/loop-on-one-key.md)
- [Under a window of time, each message in a long mailbox cost a vain search (mailbox-with-a-deadline)](bugs/overload/mailbox-with-a-deadline.md)
- [Searches that each fitted the heap did not fit it together](bugs/overload/many-searches-at-once.md)
- [noted-3: a restart in a burst left slices in no archive](bugs/overload/noted-3-burst-never-archived.md)
- [One monitor's short log cost verdicts and chains (one-short-log-costs-verdicts)](bugs/overload/one-short-log-costs-verdicts.md)
- [judge-4: three messages stalled four monitors](bugs/overload/one-trigger-stalls-a-monitor.md)
- [rest-1: a monitor that was slow stayed out for two minutes](bugs/overload/rest-1-slow-monitor-stays-out.md)
- [One restart of an actor with a long mailbox makes each of its triggers search (restart-in-a-long-mailbox)](bugs/overload/restart-in-a-long-mailbox.md)
- [Triggers that a restore had no room for stayed open in the counts](bugs/overload/restore-with-no-room.md)
- [After a restart of all, sound nodes were declared silent while they queued](bugs/overload/returning-nodes-taken-for-silent.md)
- [review-3: remembered events filled the heap](bugs/overload/review-3-state-fills-the-heap.md)
- [Nodes that died long ago overloaded an idle monitor (review-4)](bugs/overload/review-4-many-silent-nodes.md)
- [runaway: an input that stopped its monitor was handed to the next](bugs/overload/runaway-one-input-stops-three.md)
- [press-4: one search past a wildcard stalled one monitor after another](bugs/overload/search-past-a-wildcard.md)
- [Late checking after a burst took minutes for one slice, and stopped the present (feared-fall)](bugs/overload/searches-for-a-feared-fall.md)
- [Searches for correct flows kept a flood going for ever](bugs/overload/searches-prolong-a-flood.md)
- [After a takeover, a search waited for the whole backlog](bugs/overload/searches-starved-by-a-backlog.md)
- [Why overload killed monitors with small heaps](bugs/overload/small-heaps.md)
- [soak-2: a replay waited for each slice that it had dropped](bugs/overload/soak-2-replay-waits-for-a-dropped-slice.md)
- [Starved monitors dropped a live one, and moved partitions for a minute](bugs/overload/starved-monitors-move-partitions.md)
- [api-5: one small story ran three monitors out of heap](bugs/overload/story-holds-every-gap.md)
- [api-12 and press-5: the story of an actor with large messages ran three monitors out of heap](bugs/overload/story-of-large-events.md)
- [stress-1: after an overload, monitors ran out of heap, and state found no room](bugs/overload/stress-1-room-never-came-back.md)
- [stress-3, rules-7: one costly rule put the others under gaps](bugs/overload/stress-3-costly-rule.md)
- [stress-4: a full log dropped batches that were confirmed and not yet checked](bugs/overload/stress-4-newest-batches-dropped.md)
- [The leads of the examination of overload](bugs/overload/stress-leads.md)
- [turn-2: a monitor that restarts while starved stays at "catching up"](bugs/overload/turn-2-starved-restart.md)
- [press-7: when two monitors died in a burst, the others ran out of heap](bugs/overload/two-deaths-in-a-burst.md)
- [An unrelated JVM's death delayed every rule by 8 s (A8; partly open)](bugs/overload/unrelated-death-delays-all.md)
- [A webhook's gaps waited behind its reports](bugs/overload/webhook-gaps-wait-behind-reports.md)
- [The witness kept whole pods](bugs/overload/witness-keeps-whole-pods.md)

### Recovery

- [admin-1: an archive that was refilled dropped its newest slices first](bugs/recovery/admin-1-refilled-archive-drops-newest.md)
- [admitted-1: after a rollback, an agent kept rules that no longer existed](bugs/recovery/admitted-1-rolled-back-plan.md)
- [admitted-21: after a restore, correct flows from a newer service were reported](bugs/recovery/admitted-21-restored-list-of-nodes.md)
- [admitted-22: after a rollback, a reader of the feed skipped new reports](bugs/recovery/admitted-22-rolled-back-feed.md)
- [admitted-33: an outage that was longer than the log was not checked at all](bugs/recovery/admitted-33-outage-over-the-log.md)
- [`status` advised recovering without the one monitor that had the data](bugs/recovery/advice-to-recover-without-a-running-monitor.md)
- [all-empty: monitors took a volume that was not mounted for an empty disk](bugs/recovery/all-empty-volume-not-mounted.md)
- [A spool folder that takes no file hid a whole run (attic-1)](bugs/recovery/attic-1-no-inode-hides-a-run.md)
- [A cluster whose archives stored nothing was steady (attic-6)](bugs/recovery/attic-6-steady-with-no-archive.md)
- [A backup that is unpacked over a ledger leaves a hole in it (cellar-5)](bugs/recovery/cellar-5-backup-unpacked-over-a-ledger.md)
- [After a power loss, records count as lost that the spools still hold](bugs/recovery/chaos-3-spools-not-asked.md)
- [The chart could found an empty cluster again](bugs/recovery/chart-founds-an-empty-cluster.md)
- [chore-1, chore-3: two more runs past a lost history left no gap](bugs/recovery/chore-1-run-past-a-rollback-is-missed.md)
- [chore-2: `causeline spool` removed a run past a restore, and told nobody](bugs/recovery/chore-2-spool-removes-a-run-past-a-restore.md)
- [An agent that learns of a restore at its exit leaves no gap (chore-3)](bugs/recovery/chore-3-exit-removes-a-run-past-a-restore.md)
- [Two closed archives dropped both copies of a slice](bugs/recovery/closed-archives-drop-both-copies.md)
- [disk-1: copies that an archive gave up for room are never made again](bugs/recovery/disk-1-dropped-copies-never-return.md)
- [disk-3: an archive's damaged copies still count as copies](bugs/recovery/disk-3-damaged-copies-count.md)
- [A neighbour's agent removes the spool of a run past a restore (encore-2)](bugs/recovery/encore-2-neighbour-removes-a-run-past-a-restore.md)
- [An edit that was never committed undid an acknowledged one](bugs/recovery/failed-edit-returns-after-a-recovery.md)
- [A reader with no lineage skips a new cluster's reports (feed-behind)](bugs/recovery/feed-behind.md)
- [Given-up settings vanished, and so did reports on a full disk](bugs/recovery/given-up-settings-vanish.md)
- [keep-1: a JVM that runs past a restore, and never joins again, leaves no gap](bugs/recovery/keep-1-run-past-a-restore-is-missed.md)
- [kept-2: a backup on three or more disks passed for a restart](bugs/recovery/kept-2-backup-on-many-disks.md)
- [kept-9: a monitor that had just started advised `monitors recover`](bugs/recovery/kept-9-advice-at-a-start.md)
- [A merge settled given-up changes that only looked as if they were in force](bugs/recovery/merge-drops-settings-that-look-alike.md)
- [A returning monitor ran out of memory at each start (merge-fills-the-heap)](bugs/recovery/merge-fills-the-heap.md)
- [A merge installed the edit of a revoked certificate](bugs/recovery/merge-installs-a-revoked-edit.md)
- [A member that gained a vote never merged](bugs/recovery/monitor-that-gains-a-vote-never-merges.md)
- [noted-1: a restore threw away what the agents had spooled](bugs/recovery/noted-1-spools-after-a-restore.md)
- [Seven stated losses, shown on real processes](bugs/recovery/noted-1-stated-losses.md)
- [noted-4: earlier events lost with two bad disks, not seen again](bugs/recovery/noted-4-two-bad-disks.md)
- [A JVM with no spool folder that never reaches a monitor is missed (noted-6)](bugs/recovery/noted-6-no-trace.md)
- [What was made under a lost history outlived it](bugs/recovery/operator-1-restore.md)
- [An old `monitors recover` forced a later recovery](bugs/recovery/operator-3-old-consent.md)
- [A backup at a new address was passed over](bugs/recovery/operator-5-backup-at-a-new-address.md)
- [ops-3: a backup that was put back a second time passed for a restart](bugs/recovery/ops-3-backup-put-back-twice.md)
- [Quiet reports paged when a lost monitor handed them back (quiet-reports-page-on-return)](bugs/recovery/quiet-reports-page-on-return.md)
- [A revocation did not come back with its monitors](bugs/recovery/recovery-undoes-a-revocation.md)
- [A restore deleted reports by a limit that had been lifted](bugs/recovery/restore-deletes-by-a-lifted-limit.md)
- [A restore put gaps over time that the backup had as checked (restore-doubts-checked-time)](bugs/recovery/restore-doubts-checked-time.md)
- [A replaced monitor kept acknowledged reports to itself](bugs/recovery/returning-monitor-keeps-its-reports.md)
- [A merge left a moved rule in no set](bugs/recovery/returning-monitor-removes-a-moved-rule.md)
- [A returning report lost its chain to a poorer one (returning-report-loses-its-chain)](bugs/recovery/returning-report-loses-its-chain.md)
- [After a rollback, a node with a dead one's id could not use the spool folder](bugs/recovery/reused-id-has-no-spool.md)
- [A second restore of one backup gave out the same ids (second-restore-reuses-ids)](bugs/recovery/second-restore-reuses-ids.md)
- [After 17 outages, the list of gaps never ends (thaw-1)](bugs/recovery/thaw-1-feed-never-ends.md)
- [tools-1: a backup beside two older survivors gave false reports](bugs/recovery/tools-1-backup-beside-survivors.md)
- [A recovery dismissed lost voters that it did not need to (tools-3)](bugs/recovery/tools-3-lost-voters-dismissed.md)
- [`up` gave up after 3 minutes, however large the ledger](bugs/recovery/up-gives-up-on-a-large-ledger.md)
- [A majority that was given up went on as a second cluster](bugs/recovery/upkeep-1-second-cluster.md)
- [vault-1: the spool command passed over a note](bugs/recovery/vault-1-spool-command-passes-over-a-note.md)

### Rules

- [api-2: a set that was accepted, and that no monitor could compile](bugs/rules/accepted-set-did-not-compile.md)
- [admitted-13: another set's rule changed what a name meant](bugs/rules/admitted-13-another-sets-field.md)
- [admitted-14: in a Spring Boot jar, the application's `Done` also matched Pekko's](bugs/rules/admitted-14-jars-inside-a-jar.md)
- [admitted-15: a lambda beside a `pipeTo` hid Pekko's `Done`](bugs/rules/admitted-15-latest-lambda.md)
- [The story of a paid item says `violated` (admitted-24)](bugs/rules/admitted-24-story-of-another-element.md)
- [Another rule's field took away the gap for an event that is never recorded (the rest of admitted-13)](bugs/rules/anothers-field-hid-an-unrecorded-event.md)
- [api-10: one set's rule put another's under a gap, by using up a message's 64 KB](bugs/rules/api-10-paths-share-their-room.md)
- [Two commands deny a stored report (api-11)](bugs/rules/api-11-answers-that-deny-a-report.md)
- [A story says `held` of a violation after an edit of layout (api-3)](bugs/rules/api-3-story-after-a-layout-edit.md)
- [Only one key of a race finds its report (api-7)](bugs/rules/api-7-race-for-several-elements.md)
- [A story lacks its hashed events, with no word (api-8)](bugs/rules/api-8-story-lacks-the-hashed-half.md)
- [apps-3: the `name` of a Scala `Enumeration` value was null](bugs/rules/apps-3-enumeration-name.md)
- [A namesake with a long mailbox hid or held a violation of steps (busy-namesake-hides-a-violation, busy-namesake-holds-a-report)](bugs/rules/busy-namesake-hides-a-violation.md)
- [connectors-10: an unset `optional` protobuf field was read as "" or 0](bugs/rules/connectors-10-unset-protobuf-fields.md)
- [A count of steps that waited lost those steps, if its trigger had other values (seed-7180100001391)](bugs/rules/count-that-waits-beside-another.md)
- [dialect-2: on Scala 3, an actor inside a trait or class has that one's kind](bugs/rules/dialect-2-nested-kind.md)
- [dialect-2b: an object inside a method gives its actor the outer class's kind](bugs/rules/dialect-2b-local-object.md)
- [dialect-5: a case of a local Scala 3 enum never matches](bugs/rules/dialect-5-local-enum.md)
- [What else a query's early read breaks (early-read-loss, early-read-wait)](bugs/rules/early-read-the-whole-kind.md)
- [After an edit of spacing, a pattern had "never matched" (edge-6)](bugs/rules/edge-6-layout-and-never-matched.md)
- [A late confirmation put an early read outside its window](bugs/rules/late-confirmation-leaves-the-window.md)
- [A live trial missed a sender that came during it](bugs/rules/live-trial-misses-a-new-sender.md)
- [load-1: a late pass put an edited rule's held triggers under a gap](bugs/rules/load-1-edit-flags-the-past.md)
- [`map --from` stopped at joins](bugs/rules/map-from-stops-at-joins.md)
- [The map named a wrong sender](bugs/rules/map-names-a-wrong-sender.md)
- [The manual said that the map leaves out an ask's reply](bugs/rules/map-shows-what-the-manual-leaves-out.md)
- [A step window that stayed open after an early read](bugs/rules/miss-after-early-read.md)
- [A misspelt class held for ever, or reported correct flows (misspelt-class, connectors-17b)](bugs/rules/misspelt-class.md)
- [No rule can name a Scala 3 enum's case with no parameters (outside-4)](bugs/rules/outside-4-enum-case.md)
- [public-5: different texts were equal if they had unpaired surrogates](bugs/rules/public-5-broken-text.md)
- [public-5b, public-5c: texts that were made to share a hash were equal](bugs/rules/public-5b-texts-with-one-hash.md)
- [public-5d: two entities whose ids were made to share a hash were one](bugs/rules/public-5d-entities-with-one-hash.md)
- [Steps under an older plan counted as none (record-2)](bugs/rules/record-2-steps-under-an-old-plan.md)
- [Every edit of the rules added to every checkpoint (record-6, record-6b)](bugs/rules/record-6-edits-pile-up.md)
- [A rule could change the application (rule-changes-the-application)](bugs/rules/rule-changes-the-application.md)
- [rules-1: a message class named `Product` matched every case class](bugs/rules/rules-1-simple-names.md)
- [What comes after a history's end](bugs/rules/rules-10-after-the-end.md)
- [A folder that was too large to list was taken to have no namesake (the rest of rules-1b)](bugs/rules/rules-1b-a-folder-too-large.md)
- [rules-2: `Object` matched no message in `rules test`](bugs/rules/rules-2-object-in-tests.md)
- [rules-3: a field named `value` inside an `Option` was read as something else](bugs/rules/rules-3-value-in-an-option.md)
- [rules-5: an entity had one path in `rules test` and another on a live cluster](bugs/rules/rules-5-entity-path.md)
- [rules-6: a text literal was changed](bugs/rules/rules-6-composed-literals.md)
- [`applies to` counted another service's steps](bugs/rules/scope-counts-other-services-steps.md)
- [A story shows one of an event's several races (shelf-2)](bugs/rules/shelf-2-story-shows-one-race-of-several.md)
- [Steps after an early read](bugs/rules/steps-after-an-early-read.md)
- [A story lacked the report of a rule that had ended](bugs/rules/story-lacks-an-ended-rules-report.md)
- [`--strict` accepted a file that requires another service's event](bugs/rules/strict-other-service.md)
- [`suggest` dropped a race in silence](bugs/rules/suggest-drops-a-race-unsaid.md)
- [`suggest` hid a key that could not be read](bugs/rules/suggest-hides-a-refused-method.md)
- [`suggest` said ALWAYS of a broken rule](bugs/rules/suggest-says-always-of-a-broken-rule.md)
- [`suggest` understated the longest time](bugs/rules/suggest-understates-the-longest-time.md)
- [A suggested rule still reported the mended flow (fixed)](bugs/rules/suggested-rule-reported-the-mend.md)
- [A summary denied an event that its chain had](bugs/rules/summary-denies-an-earlier-event.md)
- [A switch of any rule hid the past from trials](bugs/rules/switch-hides-the-past-from-trials.md)
- [tell-11: `expect ... with (o: null)` failed though the report was there](bugs/rules/tell-11-null-in-a-rule-test.md)
- [Many switches stopped all checking, with no gap (tools-2)](bugs/rules/tools-2-many-switches.md)
- [A trial forgot a deleted node's loss](bugs/rules/trial-forgets-a-deleted-nodes-loss.md)
- [A trial forgot a peer with no agent](bugs/rules/trial-forgets-a-peer-with-no-agent.md)
- [A trial forgot all but four outages](bugs/rules/trial-forgets-the-fifth-outage.md)
- [A trial trusted a declared class that no JVM has](bugs/rules/trial-trusts-a-class-that-no-jvm-has.md)
- [Two different sends were called a retry](bugs/rules/two-sends-called-a-retry.md)
- [A misspelt kind in a window of steps was silent for good](bugs/rules/unknown-kind-in-steps-is-silent.md)
- [`caused by` took an unreadable element for a non-match (judge-3)](bugs/rules/unreadable-element-of-a-cause.md)
- [wire-6: if your `Done` is a case of a Scala 3 enum, a rule's `Done` also matches the framework's](bugs/rules/wire-6-enum-namesake.md)

### Security

- [Another user could take a dead monitor's port and be sent entries](bugs/security/K21-port-taken-at-once.md)
- [`credentials` brought an old hash key back without a word (admitted-31)](bugs/security/admitted-31-old-hash-key.md)
- [bearer-token-without-expiry: a token with `exp: null`, or just expired, was accepted](bugs/security/bearer-token-without-expiry.md)
- [A renewal that cannot work stops the cluster at its next election (cellar-1)](bugs/security/cellar-1-renewal-that-cannot-work.md)
- [A renewal that is unreadable at first is never read again (cellar-2)](bugs/security/cellar-2-renewal-read-once.md)
- [A key with text before it is refused (cellar-4)](bugs/security/cellar-4-key-with-a-preamble.md)
- [A refused renewal keeps a removed authority trusted (census-2)](bugs/security/census-2-refused-renewal-keeps-an-authority.md)
- [Good keys of administrators and agents are refused (census-3, census-3b)](bugs/security/census-3-good-key-is-refused.md)
- [crash-loses-who-recovered: a crash could lose the record of `monitors init` or `recover`](bugs/security/crash-loses-who-recovered.md)
- [hashed-id-blinds-other-ids: a hashed path made other fields of its last name unreadable](bugs/security/hashed-id-blinds-other-ids.md)
- [A hashed value stayed in the clear in the ring's file (hashed-value-stays-in-the-ring)](bugs/security/hashed-value-stays-in-the-ring.md)
- [kept-8: open connections outlived their authority](bugs/security/kept-8-open-connections.md)
- [The witness kept the credentials of its start (libs-7)](bugs/security/libs-7-witness-old-credentials.md)
- [The witness was an admin (noted-42)](bugs/security/noted-42-witness-was-an-admin.md)
- [oneof-shows-a-hashed-member: the name of a `oneof` showed its hashed member](bugs/security/oneof-shows-a-hashed-member.md)
- [ops-2: a new authority locked every agent out](bugs/security/ops-2-new-authority-locks-agents-out.md)
- [readers-see-the-secret: readers could see the secret that guards keys and ids](bugs/security/readers-see-the-secret.md)
- [record-omits-a-field-read-anew: the record omitted a field that agents began to read](bugs/security/record-omits-a-field-read-anew.md)
- [record-omits-values-of-a-webhook: the record did not say that a webhook gets values](bugs/security/record-omits-values-of-a-webhook.md)
- [reference-shows-a-hashed-id: a rule could read a hashed actor's id through a reference](bugs/security/reference-shows-a-hashed-id.md)
- [restore-undoes-a-revocation: a revoked certificate worked again after a restore](bugs/security/restore-undoes-a-revocation.md)
- [A tool's or an agent's revoked certificate worked again after a restore](bugs/security/restore-undoes-a-tools-revocation.md)
- [The cluster took a replaced hash key again, and never took a new one rule by rule](bugs/security/retired-hash-key-returns.md)
- [revoked-agent-still-sends: an agent's certificate could not be revoked](bugs/security/revoked-agent-still-sends.md)
- [revoked-reader-gets-later-report: a revoked reader got a report that was made after the revocation](bugs/security/revoked-reader-gets-later-report.md)
- [set-admin-names-any-author: a set's admin could name anybody as a change's author](bugs/security/set-admin-names-any-author.md)
- [set-admin-reads-a-hashed-field: a hashed field left in the clear by another of its names](bugs/security/set-admin-reads-a-hashed-field.md)
- [set-admin-unhashes-another-sets-show: a set's admin took the hash from a field that another set shows](bugs/security/set-admin-unhashes-another-sets-show.md)
- [A replaced authority's admin still got in](bugs/security/upkeep-5-resumed-sessions.md)
- [upkeep-7: renewing the agents' certificate brought back the old hash key](bugs/security/upkeep-7-renewal-and-the-hash-key.md)
- [vault-3: probe locks a good agent out](bugs/security/vault-3-probe-locks-a-good-agent-out.md)

### Services

- [accent-1: what is sent for a malformed Kafka record does not follow its write](bugs/services/accent-1-record-that-cannot-be-deserialized.md)
- [accent-7: a body that is read byte by byte has no entrance before its end](bugs/services/accent-7-body-read-byte-by-byte.md)
- [What a stream sent while it started was reported (agent-4)](bugs/services/agent-4-stream-start.md)
- [A request with a late body came after earlier requests (agent-6)](bugs/services/agent-6-http-body.md)
- [apps-8: requests to a handler of one connection were put in order](bugs/services/apps-8-http-connection-handlers.md)
- [atomic-write-is-read-in-parts: a read of one event did not follow the others of its transaction](bugs/services/atomic-write-is-read-in-parts.md)
- [A consumer's interceptor made the thread read its whole batch (bridge-10)](bugs/services/bridge-10-interceptor-read-the-batch.md)
- [A record that came by the application's queue was not read (bridge-14, admitted-10)](bugs/services/bridge-14-records-by-a-queue.md)
- [With `link-hosts`, a response lost its caller as a cause (bridge-15)](bugs/services/bridge-15-linked-response.md)
- [A gRPC request did not follow its credentials (bridge-17)](bugs/services/bridge-17-call-credentials.md)
- [bridge-18: the records of a retried Kafka batch were not linked](bugs/services/bridge-18-repeated-batch.md)
- [A poll within a poll left the outer records unread (bridge-2)](bugs/services/bridge-2-poll-within-poll.md)
- [A request that Play's client sent again had no past (bridge-3)](bugs/services/bridge-3-request-sent-again.md)
- [What a blocking gRPC stub returned did not follow the response (bridge-4)](bugs/services/bridge-4-blocking-iterator.md)
- [`Source.future` lost its cause if the future was complete (bridge-6)](bugs/services/bridge-6-complete-future.md)
- [A record whose topic an interceptor changed was cut from its write (bridge-7, outside-9)](bugs/services/bridge-7-rerouted-topic.md)
- [The chunks that Play's client streamed were no entrances (bridge-9)](bugs/services/bridge-9-streamed-response.md)
- [bytes-in-a-queue-have-no-cause: an array from a queue had an unknown past, and known causes](bugs/services/bytes-in-a-queue-have-no-cause.md)
- [commit-overtakes-callbacks: a reader of committed records did not follow the sends' callbacks](bugs/services/commit-overtakes-callbacks.md)
- [`concat` lost a reply that was back already (concat-forgets-a-done-future)](bugs/services/concat-forgets-a-done-future.md)
- [Confluent's builds of Kafka's client counted as unknown (confluent-client)](bugs/services/confluent-client-counted-as-unknown.md)
- [Crossings under other programs](bugs/services/crossings-other-programs.md)
- [dialect-3: an offer that replaces a waiting one takes its causes](bugs/services/dialect-3-replaced-offer.md)
- [dialect-4: a wait in the function of `batch` is no cause of the batch](bugs/services/dialect-4-wait-in-a-batch.md)
- [dialect-6: the stream of a response does not come after its route](bugs/services/dialect-6-streamed-answer.md)
- [dialect-6b: a server's graceful end does not come after its routes](bugs/services/dialect-6b-drained-server.md)
- [dialect-7: a Pekko HTTP server has no entrance for a cancelled response](bugs/services/dialect-7-cancelled-feed.md)
- [dialect-8: `through` does not pass a route's own callbacks](bugs/services/dialect-8-mapped-ask.md)
- [dialect-9, dialect-10, a resolved pool and an appended element](bugs/services/dialect-9-state-with-no-message.md)
- [idiom-1: a streamed response comes after other requests' routes](bugs/services/idiom-1-stream-after-a-stranger.md)
- [idiom-1b: a streamed response comes after the routes of other streamed responses](bugs/services/idiom-1b-two-streamed-responses.md)
- [idiom-3: `through` does not pass from a route to its streamed response](bugs/services/idiom-3-streamed-after-an-ask.md)
- [idiom-4: the last element of `groupedWithin` loses its causes](bugs/services/idiom-4-last-of-a-group.md)
- [A Java connection's handler comes after its earlier requests](bugs/services/java-connection-handlers.md)
- [Learning late of a stream's end had no order](bugs/services/learning-of-a-streams-end.md)
- [noted-22: a Kafka read is linked to another record with its offset, timestamp and sizes](bugs/services/noted-22-record-with-the-same-proof.md)
- [noted-7: a JVM with no agent gets no gap if only Kafka or calls reach it](bugs/services/noted-7-writer-with-no-agent.md)
- [noted-8: correct flows are reported if their order passes by a transport that is not recorded](bugs/services/noted-8-unseen-transports.md)
- [noted-9: correct flows are reported if only a Kafka record's value passes through the application's own queue](bugs/services/noted-9-value-in-own-queue.md)
- [A wait for a Kafka send did not follow its callback (outside-1)](bugs/services/outside-1-waits-for-a-send.md)
- [A time-out's response was no exit (outside-2)](bugs/services/outside-2-time-out-response.md)
- [A listener on Guava's future belonged to no actor (outside-3)](bugs/services/outside-3-guava-futures.md)
- [The later parts of a split batch lost their commit (outside-5)](bugs/services/outside-5-split-batch.md)
- [outside-6: what came out of a `flatMapConcat` with a parallelism lost its causes](bugs/services/outside-6-wide-concat.md)
- [outside-7: the first record of a transactional stream lost its causes](bugs/services/outside-7-first-transaction.md)
- [The answer to a malformed request was no exit (parsing-error)](bugs/services/parsing-error-answer-was-no-exit.md)
- [queued-value-is-not-read: some ways through a blocking queue were no read](bugs/services/queued-value-is-not-read.md)
- [record-from-a-queue-is-no-cause: a record from the application's queue was known not to be a cause](bugs/services/record-from-a-queue-is-no-cause.md)
- [recovered-event-was-never-persisted: a write that timed out and was then recovered counted as not written](bugs/services/recovered-event-was-never-persisted.md)
- [recovery-does-not-follow-persists: what another actor recovered did not follow its `persists`](bugs/services/recovery-does-not-follow-persists.md)
- [A recovery that came before its writer's confirmation did not follow that `persists` (recovery-overtakes-its-confirmation)](bugs/services/recovery-overtakes-its-confirmation.md)
- [relay-3: a node with no gRPC is a gap once it listens to a `Context` of grpc-context 1.27](bugs/services/relay-3-old-grpc-context.md)
- [retry-1: a message is received twice if its handler looks into a Kafka record and then stashes it](bugs/services/retry-1-stashed-kafka-record.md)
- [Calls as exits and entrances (services-1)](bugs/services/services-1-calls.md)
- [A report behind a stream named no assumption (services-2)](bugs/services/services-2-stream-sources.md)
- [A source of a complete future ordered the step that built it (source-of-a-done-future-hides-a-race)](bugs/services/source-of-a-done-future-hides-a-race.md)
- [Three chains in 40,000 cases with spoilt crossings](bugs/services/spoilt-crossings-campaign.md)
- [stamp-in-grpc-trailers: the application saw the stamp in a failure of gRPC](bugs/services/stamp-in-grpc-trailers.md)
- [A crossing whose partner was not known passed for a root](bugs/services/unknown-partner-passed-for-a-root.md)
- [`unmonitored calls` doubted calls that are direct](bugs/services/unmonitored-doubts-linked-responses.md)
- [A gateway that passed a stamp on defeated `unmonitored calls`](bugs/services/unmonitored-gateway-gives-false-reports.md)
- [upload: causes end at `fileUpload` and `storeUploadedFile`](bugs/services/upload.md)
- [wire-1: the error that a gRPC caller gets does not follow the handler that threw it](bugs/services/wire-1-grpc-handler-throws.md)
- [wire-2: a gRPC call that the channel retries does not follow its first attempt](bugs/services/wire-2-grpc-retry.md)
- [wire-3: a listener on a gRPC server's `Context` does not follow the caller's cancellation](bugs/services/wire-3-grpc-context-cancelled.md)
- [wire-5: a later chunk of an upload by the JDK's `BodyPublishers.ofInputStream` does not follow the read that gave it](bugs/services/wire-5-upload-read-ahead.md)
- [wire-7: the failure of a streamed response is no entrance in the JDK's clients, or for Play's `get`](bugs/services/wire-7-body-that-fails.md)

### Stores

- [A journal's writer had no agent](bugs/stores/K5-writer-with-no-agent.md)
- [A `PersistentFSM`'s `andThen` was not caused by its events (and-then-skips-its-events)](bugs/stores/and-then-skips-its-events.md)
- [Edits of the rules made a monitor forget the journals' writes (anew-1)](bugs/stores/anew-1-edits-forget-writes.md)
- [A journal plugin's thread ordered all persistent actors (journals-thread-orders-all-recoveries)](bugs/stores/journals-thread-orders-all-recoveries.md)
- [A loss reached the `persists` of the next 30 s](bugs/stores/loss-reaches-later-persists.md)
- [Two stores were taken for one (order-1)](bugs/stores/order-1-two-stores.md)
- [A snapshot was not ordered after its save, and two stores of one sort were taken for one (order-2)](bugs/stores/order-2-snapshots-and-stores.md)
- [What a store's plugin told the application did not follow the writer (plugin-loses-the-writer)](bugs/stores/plugin-loses-the-writer.md)
- [A plugin's task left the order of the application's executor (plugins-tasks-leave-the-applications-executor)](bugs/stores/plugins-tasks-leave-the-applications-executor.md)
- [The events before a `then` ignored a writer with no agent](bugs/stores/sequence-ignores-a-writer-with-no-agent.md)
- [A monitor that had been away missed a writer with no agent (shift-1)](bugs/stores/shift-1-absence-forgets-writes.md)
- [After time was put aside, gaps blamed a JVM that did not exist (shift-5)](bugs/stores/shift-5-skip-blames-another-jvm.md)
- [One old recovery left a concurrency rule unchecked for good (strain-5)](bugs/stores/strain-5-old-journal-doubts-races.md)
- [A monitor that was away blamed a JVM that did not exist (tally-1)](bugs/stores/tally-1-late-writes-missed.md)
- [tide-4: an exit passed for clean while a stored write had no answer](bugs/stores/tide-4-write-at-an-exit.md)
- [A timer that is set after a write lost its cause (timer-after-a-persist-loses-its-cause)](bugs/stores/timer-after-a-persist-loses-its-cause.md)
- [A writer with no agent was missed where the archives did not answer](bugs/stores/unanswered-question-hides-a-writer.md)
- [`unless` ignored a writer with no agent](bugs/stores/unless-ignores-a-writer-with-no-agent.md)

### Tests

- [The simulation timed a backlog's drain before the backlog had come (K19-600630)](bugs/tests/K19-600630-drain-before-the-backlog.md)
- [K20: `RollingIT` waited for ever](bugs/tests/K20-stall-in-a-test.md)
- [K23: tests were left out of CI](bugs/tests/K23-tests-left-out.md)
- [The audit took gaps under the overdue gap for late ones (fixed)](bugs/tests/audit-and-gaps-under-the-overdue-gap.md)
- [The audit's `flood` could give no verdict](bugs/tests/audit-flood-never-ended.md)
- [Checks that agreed with a wrong engine](bugs/tests/checks-that-agreed.md)
- [Checks of 0.8.0 that allow more than their reason needs (fixed)](bugs/tests/checks-that-allow-more-than-their-reason.md)
- [Four checks that only the matrix runs had gone stale](bugs/tests/checks-that-only-the-matrix-runs.md)
- [Four checks of real runs passed on too little](bugs/tests/checks-that-passed-on-too-little.md)
- [CI did not run Error Prone on most modules](bugs/tests/ci-skipped-error-prone.md)
- ["Each rule has a report" also read the periods](bugs/tests/each-rule-reported-read-the-periods.md)
- [With early reads, the property test blurred every event's time](bugs/tests/early-reads-blurred-all-times.md)
- [The lab did not log what a hand-over does](bugs/tests/lab-did-not-log-a-hand-over.md)
- [The lab logged no dead letter once its actor system had stopped](bugs/tests/lab-lost-its-listener.md)
- [machine-holds-up-the-start: one sick machine kept a thousand waiting](bugs/tests/machine-holds-up-the-start.md)
- [`verify` let one early gap excuse every later delay](bugs/tests/open-gap-excuses-all-delays.md)
- [The matrix fails on Pekko 2](bugs/tests/pekko-2-cell.md)
- [A renewal's test resumed TLS sessions](bugs/tests/renewal-resumed-a-session.md)
- [Four scripts lost their two hours](bugs/tests/review-5-scripts-lost-their-two-hours.md)
- [services-1d failed once beside a busy disk](bugs/tests/services-1d-beside-a-busy-disk.md)
- [The simulator's stamps gave false reports (fixed)](bugs/tests/simulator-passed-undated-stamps.md)
- [The verifier called a true link false (soak-1)](bugs/tests/soak-1-verifier-skips-a-twin.md)
- [Every tape began with five seconds of gaps](bugs/tests/tapes-began-with-unknown-classes.md)
- [The checks of an upgrade from 0.7.0](bugs/tests/upgrade-checks-from-0.7.0.md)
- [The verifier was widened twice with no test of its own](bugs/tests/verifier-widened-with-no-test.md)

### Upgrades

- [An upgrade never ends on disks that the archives have filled (cellar-6)](bugs/upgrades/cellar-6-archive-blocks-an-upgrade.md)
- [An upgrade forgets a peer with no agent (census-4)](bugs/upgrades/census-4-upgrade-forgets-a-peer.md)
- [A mute on reports of 0.6.0 outlasts a change of the rule's trigger (chore-4)](bugs/upgrades/chore-4-old-mute-outlasts-its-clause.md)
- [A mute of 0.6.0 outlasts a changed declaration (hush-1-declaration)](bugs/upgrades/hush-1-declaration.md)
- [A mute on reports of 0.6.0 is accepted and mutes nothing (hush-1)](bugs/upgrades/hush-1-new-mute-mutes-nothing.md)
- [`rules apply` hands a mute of 0.6.0 to a newer clause (hush-3)](bugs/upgrades/hush-3-apply-hands-a-mute-to-a-new-clause.md)
- [keep-3: the mute of a group from 0.6.0 silences another clause](bugs/upgrades/keep-3-old-mute-silences-another-clause.md)
- [An upgrade on full disks never served if the ledger was slow to read](bugs/upgrades/large-ledger-never-gets-room.md)
- [An old agent passes for complete (noted-20)](bugs/upgrades/noted-20-old-agents-pass-for-complete.md)
- [Beside an agent of 0.5.0, an alternative over a collection was passed over (admin-3)](bugs/upgrades/old-agents-collections-passed-over.md)
- [ops-1: two releases did different things for one entry of the ledger](bugs/upgrades/ops-1-one-format-two-meanings.md)
- [A refused agent hid a race](bugs/upgrades/refused-agent-hides-a-race.md)
- [store-3: an upgrade from 0.2.0 blinds the clauses that look far back](bugs/upgrades/store-3-upgrade-drops-state.md)
- [Switching on a rule that 0.1.0 stored put its whole past under a gap (tools-4)](bugs/upgrades/tools-4-old-rule-switched-on.md)
- [A trial on an archive of 0.7.0 overlooked a declared loss](bugs/upgrades/trial-on-an-old-archive.md)
- [An upgrade on full disks dropped every copy of some slices](bugs/upgrades/upgrade-drops-every-copy.md)
- [An upgrade ended the mutes of bugs that pass a future](bugs/upgrades/upgrade-ends-mutes.md)
- [The checks of an upgrade had come to ask for almost nothing](bugs/upgrades/upgrade-keeps-everything.md)
- [vault-2: unused declaration ends a mute](bugs/upgrades/vault-2-unused-declaration-ends-a-mute.md)

## Ids

| Id | Entries |
|---|---|
| `accent-1` | [accent-1-record-that-cannot-be-deserialized](bugs/services/accent-1-record-that-cannot-be-deserialized.md) |
| `accent-2` | [accent-2-shutdown-hooks](bugs/agent/accent-2-shutdown-hooks.md) |
| `accent-3` | [accent-3-shutdown-tasks](bugs/agent/accent-3-shutdown-tasks.md) |
| `accent-4` | [accent-4-a-singleton-started-from-nothing](bugs/actors/accent-4-a-singleton-started-from-nothing.md) |
| `accent-5` | [accent-5-an-entity-started-from-nothing](bugs/actors/accent-5-an-entity-started-from-nothing.md) |
| `accent-6` | [accent-6-a-routee-started-from-nothing](bugs/actors/accent-6-a-routee-started-from-nothing.md) |
| `accent-7` | [accent-7-body-read-byte-by-byte](bugs/services/accent-7-body-read-byte-by-byte.md) |
| `ack-sink` | [ack-sink](bugs/actors/ack-sink.md) |
| `adapter-of-a-done-future-loses-it` | [unread-response-orders-the-caller](bugs/futures/unread-response-orders-the-caller.md) |
| `admin-1` | [admin-1-refilled-archive-drops-newest](bugs/recovery/admin-1-refilled-archive-drops-newest.md) |
| `admin-2` | [admin-2-full-archives-make-no-copies](bugs/membership/admin-2-full-archives-make-no-copies.md) |
| `admin-3` | [old-agents-collections-passed-over](bugs/upgrades/old-agents-collections-passed-over.md) |
| `admin-4` | [admin-4-room-before-shipping](bugs/agent/admin-4-room-before-shipping.md) |
| `admin-5` | [admin-5-story-of-a-deleted-node](bugs/gaps/admin-5-story-of-a-deleted-node.md) |
| `admin-6` | [admin-6-story-of-deleted-gaps](bugs/gaps/admin-6-story-of-deleted-gaps.md) |
| `admin-7` | [admin-7-future-gap-stops-retention](bugs/ledger/admin-7-future-gap-stops-retention.md) |
| `admin-8` | [admin-8-old-rule-made-shadow](bugs/alerts/admin-8-old-rule-made-shadow.md) |
| `admin-9` | [admin-9-ended-without-its-ring](bugs/agent/admin-9-ended-without-its-ring.md) |
| `admin-10` | [admin-10-only-copies-leave](bugs/membership/admin-10-only-copies-leave.md) |
| `admin-11` | [admin-11-upgrade-ends-a-late-check](bugs/gaps/admin-11-upgrade-ends-a-late-check.md) |
| `admin-12` | [admin-12-silence-longer-than-the-log](bugs/gaps/admin-12-silence-longer-than-the-log.md) |
| `admin-13` | [admin-13-status-denies-the-data](bugs/clients/admin-13-status-denies-the-data.md) |
| `admin-14` | [admin-14-locks-kept-with-no-monitor](bugs/agent/admin-14-locks-kept-with-no-monitor.md) |
| `admin-15` | [admin-15-forgotten-nodes-fill-coverage](bugs/clients/admin-15-forgotten-nodes-fill-coverage.md) |
| `admitted-1` | [admitted-1-rolled-back-plan](bugs/recovery/admitted-1-rolled-back-plan.md) |
| `admitted-2` | [a-collection-used-up](bugs/agent/a-collection-used-up.md) |
| `admitted-3` | [admitted-3-order-in-mid-flow](bugs/order/admitted-3-order-in-mid-flow.md) |
| `admitted-4` | [admitted-4-own-envelope](bugs/actors/admitted-4-own-envelope.md), [an-envelope-that-sharding-holds-back](bugs/actors/an-envelope-that-sharding-holds-back.md) |
| `admitted-5` | [admitted-5-dropped](bugs/actors/admitted-5-dropped.md) |
| `admitted-6` | [admitted-6-unhandled](bugs/actors/admitted-6-unhandled.md) |
| `admitted-7` | [admitted-7-made-by-the-receiver](bugs/actors/admitted-7-made-by-the-receiver.md) |
| `admitted-8` | [admitted-8-replicated](bugs/actors/admitted-8-replicated.md) |
| `admitted-9` | [periodic-runs-under-through](bugs/futures/periodic-runs-under-through.md) |
| `admitted-10` | [bridge-14-records-by-a-queue](bugs/services/bridge-14-records-by-a-queue.md) |
| `admitted-11` | [before-the-persistence-id](bugs/actors/before-the-persistence-id.md) |
| `admitted-12` | [an-unseen-giver-was-nobody](bugs/futures/an-unseen-giver-was-nobody.md) |
| `admitted-13` | [admitted-13-another-sets-field](bugs/rules/admitted-13-another-sets-field.md), [anothers-field-hid-an-unrecorded-event](bugs/rules/anothers-field-hid-an-unrecorded-event.md) |
| `admitted-14` | [admitted-14-jars-inside-a-jar](bugs/rules/admitted-14-jars-inside-a-jar.md) |
| `admitted-15` | [admitted-15-latest-lambda](bugs/rules/admitted-15-latest-lambda.md) |
| `admitted-16` | [a-librarys-loop-in-a-pool](bugs/futures/a-librarys-loop-in-a-pool.md), [a-librarys-worker](bugs/futures/a-librarys-worker.md) |
| `admitted-17` | [the-frameworks-dead-letters](bugs/actors/the-frameworks-dead-letters.md) |
| `admitted-18` | [a-callback-that-is-not-given-the-reply](bugs/futures/a-callback-that-is-not-given-the-reply.md) |
| `admitted-19` | [a-stash-cut-off-by-the-exit](bugs/agent/a-stash-cut-off-by-the-exit.md) |
| `admitted-20` | [admitted-20-renamed-class](bugs/gate/admitted-20-renamed-class.md) |
| `admitted-21` | [admitted-21-restored-list-of-nodes](bugs/recovery/admitted-21-restored-list-of-nodes.md) |
| `admitted-22` | [admitted-22-rolled-back-feed](bugs/recovery/admitted-22-rolled-back-feed.md) |
| `admitted-23` | [admitted-23-patch-wipes-options](bugs/agent/admitted-23-patch-wipes-options.md) |
| `admitted-24` | [admitted-24-story-of-another-element](bugs/rules/admitted-24-story-of-another-element.md) |
| `admitted-25` | [admitted-25-regressed-too-early](bugs/alerts/admitted-25-regressed-too-early.md) |
| `admitted-26` | [admitted-26-unknown-parameter](bugs/clients/admitted-26-unknown-parameter.md) |
| `admitted-27` | [admitted-27-peer-heard-before-registering](bugs/gaps/admitted-27-peer-heard-before-registering.md) |
| `admitted-28` | [admitted-28-given-up-count-restarts](bugs/alerts/admitted-28-given-up-count-restarts.md) |
| `admitted-29` | [admitted-29-changing-refusals](bugs/alerts/admitted-29-changing-refusals.md) |
| `admitted-30` | [admitted-30-long-outage](bugs/clocks/admitted-30-long-outage.md) |
| `admitted-31` | [admitted-31-old-hash-key](bugs/security/admitted-31-old-hash-key.md) |
| `admitted-32` | [admitted-32-run-that-never-joined](bugs/gaps/admitted-32-run-that-never-joined.md) |
| `admitted-33` | [admitted-33-outage-over-the-log](bugs/recovery/admitted-33-outage-over-the-log.md) |
| `affinity-pool-of-one` | [affinity-pool-of-one](bugs/order/affinity-pool-of-one.md) |
| `again-1` | [K18-old-loss-doubts-new-keys](bugs/gaps/K18-old-loss-doubts-new-keys.md) |
| `agent-1` | [agent-1-shared-future](bugs/futures/agent-1-shared-future.md) |
| `agent-2` | [agent-2-futures-keep-their-sources](bugs/agent/agent-2-futures-keep-their-sources.md) |
| `agent-3` | [agent-3-clean-exit](bugs/agent/agent-3-clean-exit.md) |
| `agent-4` | [agent-4-stream-start](bugs/services/agent-4-stream-start.md) |
| `agent-5` | [agent-5-replies-passed-on](bugs/actors/agent-5-replies-passed-on.md) |
| `agent-6` | [agent-6-http-body](bugs/services/agent-6-http-body.md) |
| `agent-7` | [connectors-3-kinds-and-ids](bugs/actors/connectors-3-kinds-and-ids.md), [agent-19-threads-and-tasks](bugs/futures/agent-19-threads-and-tasks.md) |
| `agent-8` | [agent-5-replies-passed-on](bugs/actors/agent-5-replies-passed-on.md) |
| `agent-9` | [agent-2-futures-keep-their-sources](bugs/agent/agent-2-futures-keep-their-sources.md) |
| `agent-10` | [agent-10-scheduled-task-replaced](bugs/agent/agent-10-scheduled-task-replaced.md) |
| `agent-11` | [agent-2-futures-keep-their-sources](bugs/agent/agent-2-futures-keep-their-sources.md), [agent-1-shared-future](bugs/futures/agent-1-shared-future.md) |
| `agent-12` | [agent-5-replies-passed-on](bugs/actors/agent-5-replies-passed-on.md) |
| `agent-13` | [agent-13-slow-callback](bugs/futures/agent-13-slow-callback.md) |
| `agent-14` | [agent-14-stashes](bugs/actors/agent-14-stashes.md) |
| `agent-15` | [agent-14-stashes](bugs/actors/agent-14-stashes.md), [connectors-6-records-that-were-owed](bugs/actors/connectors-6-records-that-were-owed.md) |
| `agent-16` | [agent-19-threads-and-tasks](bugs/futures/agent-19-threads-and-tasks.md) |
| `agent-17` | [agent-17-child-wait](bugs/agent/agent-17-child-wait.md), [agent-17b-sigterm](bugs/agent/agent-17b-sigterm.md) |
| `agent-18` | [agent-19-threads-and-tasks](bugs/futures/agent-19-threads-and-tasks.md) |
| `agent-19` | [a-librarys-loop-in-a-pool](bugs/futures/a-librarys-loop-in-a-pool.md), [agent-19-threads-and-tasks](bugs/futures/agent-19-threads-and-tasks.md) |
| `agent-20` | [agent-20-unseen-hand-overs](bugs/futures/agent-20-unseen-hand-overs.md) |
| `all-empty` | [all-empty-volume-not-mounted](bugs/recovery/all-empty-volume-not-mounted.md) |
| `all-rolled-back` | [noted-1-stated-losses](bugs/recovery/noted-1-stated-losses.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md), [losses-with-no-fix](decisions/losses-with-no-fix.md), [what-cannot-be-known](decisions/what-cannot-be-known.md) |
| `anew-1` | [anew-1-edits-forget-writes](bugs/stores/anew-1-edits-forget-writes.md) |
| `anew-2` | [ops-6-replaced-together](bugs/membership/ops-6-replaced-together.md), [shift-2-leaving-with-the-only-copies](bugs/membership/shift-2-leaving-with-the-only-copies.md) |
| `anew-3` | [ops-6-replaced-together](bugs/membership/ops-6-replaced-together.md), [audit-of-0.6.0](decisions/audit-of-0.6.0.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `api-1` | [api-1-mute-passes-to-another-clause](bugs/alerts/api-1-mute-passes-to-another-clause.md) |
| `api-2` | [accepted-set-did-not-compile](bugs/rules/accepted-set-did-not-compile.md) |
| `api-3` | [api-3-story-after-a-layout-edit](bugs/rules/api-3-story-after-a-layout-edit.md) |
| `api-4` | [api-4-moved-rule-loses-its-alerts](bugs/alerts/api-4-moved-rule-loses-its-alerts.md) |
| `api-5` | [story-holds-every-gap](bugs/overload/story-holds-every-gap.md) |
| `api-6` | [api-6-story-hides-unheard-time](bugs/gaps/api-6-story-hides-unheard-time.md) |
| `api-7` | [api-7-race-for-several-elements](bugs/rules/api-7-race-for-several-elements.md) |
| `api-8` | [api-8-story-lacks-the-hashed-half](bugs/rules/api-8-story-lacks-the-hashed-half.md) |
| `api-9` | [api-9-two-clusters-in-one-prometheus](bugs/alerts/api-9-two-clusters-in-one-prometheus.md) |
| `api-10` | [api-10-paths-share-their-room](bugs/rules/api-10-paths-share-their-room.md) |
| `api-11` | [api-11-answers-that-deny-a-report](bugs/rules/api-11-answers-that-deny-a-report.md) |
| `api-12` | [story-of-large-events](bugs/overload/story-of-large-events.md) |
| `api-13` | [api-13-promoted-rules-open-gap](bugs/alerts/api-13-promoted-rules-open-gap.md) |
| `api-14` | [api-14-posted-suspect-never-ends](bugs/alerts/api-14-posted-suspect-never-ends.md) |
| `apps-1` | [apps-1-fsm-stash-and-state-timeout](bugs/actors/apps-1-fsm-stash-and-state-timeout.md) |
| `apps-2` | [apps-2-virtual-thread-executor](bugs/futures/apps-2-virtual-thread-executor.md) |
| `apps-3` | [apps-3-enumeration-name](bugs/rules/apps-3-enumeration-name.md) |
| `apps-4` | [apps-4-fallback-doubles-a-reply](bugs/futures/apps-4-fallback-doubles-a-reply.md) |
| `apps-5` | [apps-5-interceptor-around-a-stash](bugs/actors/apps-5-interceptor-around-a-stash.md) |
| `apps-6` | [apps-6-routees-of-an-entity](bugs/actors/apps-6-routees-of-an-entity.md) |
| `apps-7` | [apps-7-groups-cut-short](bugs/clients/apps-7-groups-cut-short.md) |
| `apps-8` | [apps-8-http-connection-handlers](bugs/services/apps-8-http-connection-handlers.md) |
| `apps-9` | [apps-9-failures-in-one-step](bugs/actors/apps-9-failures-in-one-step.md) |
| `apps-10` | [apps-9-failures-in-one-step](bugs/actors/apps-9-failures-in-one-step.md) |
| `apps-11` | [apps-11-restart-during-a-write](bugs/actors/apps-11-restart-during-a-write.md) |
| `apps-12` | [apps-12-futures-of-converters](bugs/futures/apps-12-futures-of-converters.md) |
| `apps-13` | [apps-12-futures-of-converters](bugs/futures/apps-12-futures-of-converters.md) |
| `archive-rounds` | [archive-rounds](bugs/gaps/archive-rounds.md) |
| `atomic-write-is-read-in-parts` | [atomic-write-is-read-in-parts](bugs/services/atomic-write-is-read-in-parts.md) |
| `atomic-write-is-stored-in-parts` | [atomic-write-is-stored-in-parts](bugs/actors/atomic-write-is-stored-in-parts.md) |
| `attic-1` | [attic-1-no-inode-hides-a-run](bugs/recovery/attic-1-no-inode-hides-a-run.md) |
| `attic-2` | [attic-2-end-while-switched-off](bugs/actors/attic-2-end-while-switched-off.md) |
| `attic-3` | [attic-3-added-routee-found-gone](bugs/actors/attic-3-added-routee-found-gone.md) |
| `attic-4` | [attic-4-wildcard-and-gone-parent](bugs/actors/attic-4-wildcard-and-gone-parent.md) |
| `attic-5` | [attic-5-hooks-on-inlined-methods](bugs/actors/attic-5-hooks-on-inlined-methods.md) |
| `attic-6` | [attic-6-steady-with-no-archive](bugs/recovery/attic-6-steady-with-no-archive.md) |
| `audit-1` | [K18-dead-node](bugs/gaps/K18-dead-node.md), [audit-of-0.5.0](decisions/audit-of-0.5.0.md) |
| `audit-2` | [mix-1-actor-found-gone](bugs/actors/mix-1-actor-found-gone.md) |
| `audit-3` | [audit-3-two-slow-disks](bugs/ledger/audit-3-two-slow-disks.md) |
| `author-edges` | [every-find-application](decisions/every-find-application.md) |
| `behavior-with-no-handler` | [behavior-with-no-handler](bugs/actors/behavior-with-no-handler.md) |
| `blame-1` | [blame-1-harmless-work-given-up](bugs/overload/blame-1-harmless-work-given-up.md), [blame-1-two-kills-give-up-a-slice](bugs/overload/blame-1-two-kills-give-up-a-slice.md) |
| `blame-2` | [blame-2-restart-drops-a-leaving-archive](bugs/membership/blame-2-restart-drops-a-leaving-archive.md) |
| `blame-3` | [blame-1-harmless-work-given-up](bugs/overload/blame-1-harmless-work-given-up.md), [blame-3-two-restarts-refuse-a-story](bugs/overload/blame-3-two-restarts-refuse-a-story.md) |
| `blame-heavy` | [blame-1-harmless-work-given-up](bugs/overload/blame-1-harmless-work-given-up.md), [blame-1-two-kills-give-up-a-slice](bugs/overload/blame-1-two-kills-give-up-a-slice.md), [blame-3-two-restarts-refuse-a-story](bugs/overload/blame-3-two-restarts-refuse-a-story.md), [one-heap-pool](decisions/one-heap-pool.md) |
| `blocking-subscribe-loses-its-wait` | [blocking-subscribe-loses-its-wait](bugs/order/blocking-subscribe-loses-its-wait.md) |
| `bridge-1` | [unknown-partner-passed-for-a-root](bugs/services/unknown-partner-passed-for-a-root.md) |
| `bridge-2` | [bridge-2-poll-within-poll](bugs/services/bridge-2-poll-within-poll.md) |
| `bridge-3` | [bridge-3-request-sent-again](bugs/services/bridge-3-request-sent-again.md) |
| `bridge-4` | [bridge-4-blocking-iterator](bugs/services/bridge-4-blocking-iterator.md) |
| `bridge-5` | [unknown-partner-passed-for-a-root](bugs/services/unknown-partner-passed-for-a-root.md) |
| `bridge-6` | [bridge-6-complete-future](bugs/services/bridge-6-complete-future.md) |
| `bridge-7` | [bridge-7-rerouted-topic](bugs/services/bridge-7-rerouted-topic.md) |
| `bridge-8` | [unknown-partner-passed-for-a-root](bugs/services/unknown-partner-passed-for-a-root.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `bridge-9` | [bridge-9-streamed-response](bugs/services/bridge-9-streamed-response.md) |
| `bridge-10` | [bridge-10-interceptor-read-the-batch](bugs/services/bridge-10-interceptor-read-the-batch.md) |
| `bridge-11` | [unknown-partner-passed-for-a-root](bugs/services/unknown-partner-passed-for-a-root.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `bridge-12` | [unknown-partner-passed-for-a-root](bugs/services/unknown-partner-passed-for-a-root.md) |
| `bridge-13` | [unknown-partner-passed-for-a-root](bugs/services/unknown-partner-passed-for-a-root.md), [every-find-application](decisions/every-find-application.md) |
| `bridge-14` | [bridge-14-records-by-a-queue](bugs/services/bridge-14-records-by-a-queue.md) |
| `bridge-15` | [bridge-15-linked-response](bugs/services/bridge-15-linked-response.md) |
| `bridge-16` | [unknown-partner-passed-for-a-root](bugs/services/unknown-partner-passed-for-a-root.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `bridge-17` | [bridge-17-call-credentials](bugs/services/bridge-17-call-credentials.md) |
| `bridge-18` | [bridge-18-repeated-batch](bugs/services/bridge-18-repeated-batch.md) |
| `brief-freeze` | [restoring-the-tests](decisions/restoring-the-tests.md) |
| `brogue-1` | [brogue-1-entity-factory-is-a-root](bugs/actors/brogue-1-entity-factory-is-a-root.md) |
| `brogue-2` | [brogue-2-grown-routee-under-through](bugs/actors/brogue-2-grown-routee-under-through.md) |
| `builder-actor-misnamed` | [builder-actor-misnamed](bugs/actors/builder-actor-misnamed.md) |
| `builder-entity-unrecorded` | [builder-actor-misnamed](bugs/actors/builder-actor-misnamed.md) |
| `burst-goodput` | [burst-goodput](bugs/overload/burst-goodput.md) |
| `burst-pace` | [burst-goodput](bugs/overload/burst-goodput.md) |
| `busy-namesake-hides-a-violation` | [busy-namesake-hides-a-violation](bugs/rules/busy-namesake-hides-a-violation.md) |
| `busy-namesake-holds-a-report` | [busy-namesake-hides-a-violation](bugs/rules/busy-namesake-hides-a-violation.md) |
| `busy-sends-have-no-line` | [every-find-monitors](decisions/every-find-monitors.md) |
| `bytes-in-a-queue-have-no-cause` | [bytes-in-a-queue-have-no-cause](bugs/services/bytes-in-a-queue-have-no-cause.md) |
| `calls-by-name-are-doubted` | [unmonitored-doubts-linked-responses](bugs/services/unmonitored-doubts-linked-responses.md) |
| `cancel-forgets-a-blocking-read` | [cancel-forgets-a-blocking-read](bugs/order/cancel-forgets-a-blocking-read.md) |
| `cancelled-task-is-no-wait` | [cancelled-task-is-no-wait](bugs/futures/cancelled-task-is-no-wait.md) |
| `cancelling-supervisor-joins-the-ended` | [cancelling-supervisor-joins-the-ended](bugs/order/cancelling-supervisor-joins-the-ended.md) |
| `cellar-1` | [cellar-1-renewal-that-cannot-work](bugs/security/cellar-1-renewal-that-cannot-work.md) |
| `cellar-2` | [cellar-2-renewal-read-once](bugs/security/cellar-2-renewal-read-once.md) |
| `cellar-3` | [cellar-3-renewed-agent-still-alerts](bugs/alerts/cellar-3-renewed-agent-still-alerts.md) |
| `cellar-4` | [cellar-4-key-with-a-preamble](bugs/security/cellar-4-key-with-a-preamble.md) |
| `cellar-5` | [cellar-5-backup-unpacked-over-a-ledger](bugs/recovery/cellar-5-backup-unpacked-over-a-ledger.md) |
| `cellar-6` | [cellar-6-archive-blocks-an-upgrade](bugs/upgrades/cellar-6-archive-blocks-an-upgrade.md) |
| `census-1` | [census-1-gate-reads-the-wrong-options](bugs/gate/census-1-gate-reads-the-wrong-options.md) |
| `census-2` | [census-2-refused-renewal-keeps-an-authority](bugs/security/census-2-refused-renewal-keeps-an-authority.md) |
| `census-3` | [census-3-good-key-is-refused](bugs/security/census-3-good-key-is-refused.md) |
| `census-4` | [census-4-upgrade-forgets-a-peer](bugs/upgrades/census-4-upgrade-forgets-a-peer.md) |
| `census-5` | [census-5-ended-member-floods-gaps](bugs/gaps/census-5-ended-member-floods-gaps.md) |
| `chaos-1` | [chaos-1-takeover-calls-a-loss-checked](bugs/gaps/chaos-1-takeover-calls-a-loss-checked.md) |
| `chaos-2` | [chaos-2-hole-between-two-nodes](bugs/agent/chaos-2-hole-between-two-nodes.md) |
| `chaos-3` | [chaos-3-spools-not-asked](bugs/recovery/chaos-3-spools-not-asked.md) |
| `chaos-4` | [chaos-4-rules-of-a-past-loss](bugs/gaps/chaos-4-rules-of-a-past-loss.md) |
| `chaos-5` | [chaos-5-late-check-drops-counts](bugs/gaps/chaos-5-late-check-drops-counts.md) |
| `chart-changes-a-version` | [chart-founds-an-empty-cluster](bugs/recovery/chart-founds-an-empty-cluster.md) |
| `checked-late-early` | [checked-late-early](bugs/gaps/checked-late-early.md) |
| `chore-1` | [chore-1-run-past-a-rollback-is-missed](bugs/recovery/chore-1-run-past-a-rollback-is-missed.md) |
| `chore-2` | [chore-2-spool-removes-a-run-past-a-restore](bugs/recovery/chore-2-spool-removes-a-run-past-a-restore.md) |
| `chore-3` | [chore-1-run-past-a-rollback-is-missed](bugs/recovery/chore-1-run-past-a-rollback-is-missed.md), [chore-3-exit-removes-a-run-past-a-restore](bugs/recovery/chore-3-exit-removes-a-run-past-a-restore.md) |
| `chore-4` | [chore-4-old-mute-outlasts-its-clause](bugs/upgrades/chore-4-old-mute-outlasts-its-clause.md) |
| `chore-5` | [chore-5-reopen-leaves-a-hidden-mute](bugs/alerts/chore-5-reopen-leaves-a-hidden-mute.md) |
| `chore-6` | [chore-6-witness-waits-through-an-outage](bugs/gaps/chore-6-witness-waits-through-an-outage.md) |
| `clients-1` | [clients-1-gate-passes-a-violation](bugs/gate/clients-1-gate-passes-a-violation.md) |
| `clients-2` | [clients-2-counts-as-totals](bugs/alerts/clients-2-counts-as-totals.md), [clients-2-repeated-late-check](bugs/alerts/clients-2-repeated-late-check.md) |
| `clients-3` | [history-1-late-changes](bugs/ledger/history-1-late-changes.md), [history-1d-change-with-no-basis](bugs/ledger/history-1d-change-with-no-basis.md), [checks-that-allow-more-than-their-reason](bugs/tests/checks-that-allow-more-than-their-reason.md), [every-find-monitors](decisions/every-find-monitors.md), [restoring-the-tests](decisions/restoring-the-tests.md) |
| `clients-4` | [clients-4-reports-that-never-paged](bugs/alerts/clients-4-reports-that-never-paged.md) |
| `clients-5` | [clients-5-large-gaps](bugs/clients/clients-5-large-gaps.md) |
| `clients-6` | [operator-10-deleted-reports-return](bugs/clients/operator-10-deleted-reports-return.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md), [one-harness-for-the-finds](decisions/one-harness-for-the-finds.md) |
| `clients-7` | [history-1-late-changes](bugs/ledger/history-1-late-changes.md) |
| `clients-8` | [clients-5-large-gaps](bugs/clients/clients-5-large-gaps.md) |
| `clients-9` | [clients-9-no-locale](bugs/clients/clients-9-no-locale.md) |
| `clients-10` | [clients-10-place-in-the-feed](bugs/clients/clients-10-place-in-the-feed.md) |
| `clients-11` | [clients-11-dropped-filter](bugs/clients/clients-11-dropped-filter.md) |
| `close-1` | [close-1-a-task-passed-for-a-root](bugs/futures/close-1-a-task-passed-for-a-root.md), [close-1b-discarded-tasks](bugs/futures/close-1b-discarded-tasks.md), [close-1c-a-task-with-a-roots-hash](bugs/futures/close-1c-a-task-with-a-roots-hash.md) |
| `close-2` | [wary-7-long-queue](bugs/agent/wary-7-long-queue.md), [a-line-for-queued-tasks](decisions/a-line-for-queued-tasks.md) |
| `closed-archives-drop-both-copies` | [closed-archives-drop-both-copies](bugs/recovery/closed-archives-drop-both-copies.md) |
| `closed-loader-cannot-send` | [closed-loader-cannot-send](bugs/agent/closed-loader-cannot-send.md) |
| `collected-reply` | [noted-39-replies-kept-alive](bugs/futures/noted-39-replies-kept-alive.md) |
| `commit-overtakes-callbacks` | [commit-overtakes-callbacks](bugs/services/commit-overtakes-callbacks.md) |
| `completion-handler-is-a-root` | [completion-handler-is-a-root](bugs/futures/completion-handler-is-a-root.md) |
| `concat-forgets-a-done-future` | [concat-forgets-a-done-future](bugs/services/concat-forgets-a-done-future.md) |
| `confluent-client` | [confluent-client-counted-as-unknown](bugs/services/confluent-client-counted-as-unknown.md) |
| `connectors-1` | [connectors-1-unrecorded-hand-overs](bugs/actors/connectors-1-unrecorded-hand-overs.md) |
| `connectors-2` | [connectors-2-late-writes](bugs/actors/connectors-2-late-writes.md) |
| `connectors-3` | [connectors-3-kinds-and-ids](bugs/actors/connectors-3-kinds-and-ids.md), [last-1-forecast-kinds](bugs/actors/last-1-forecast-kinds.md) |
| `connectors-4` | [connectors-3-kinds-and-ids](bugs/actors/connectors-3-kinds-and-ids.md) |
| `connectors-5` | [connectors-3-kinds-and-ids](bugs/actors/connectors-3-kinds-and-ids.md) |
| `connectors-6` | [connectors-6-records-that-were-owed](bugs/actors/connectors-6-records-that-were-owed.md) |
| `connectors-7` | [connectors-3-kinds-and-ids](bugs/actors/connectors-3-kinds-and-ids.md) |
| `connectors-8` | [connectors-3-kinds-and-ids](bugs/actors/connectors-3-kinds-and-ids.md) |
| `connectors-9` | [connectors-1-unrecorded-hand-overs](bugs/actors/connectors-1-unrecorded-hand-overs.md) |
| `connectors-10` | [connectors-10-unset-protobuf-fields](bugs/rules/connectors-10-unset-protobuf-fields.md) |
| `connectors-11` | [connectors-1-unrecorded-hand-overs](bugs/actors/connectors-1-unrecorded-hand-overs.md) |
| `connectors-12` | [connectors-12-searches](bugs/clients/connectors-12-searches.md) |
| `connectors-13` | [connectors-13-coerced-changes](bugs/clients/connectors-13-coerced-changes.md) |
| `connectors-14` | [connectors-14-inherited-jvm-options](bugs/gate/connectors-14-inherited-jvm-options.md) |
| `connectors-15` | [connectors-12-searches](bugs/clients/connectors-12-searches.md) |
| `connectors-16` | [connectors-1-unrecorded-hand-overs](bugs/actors/connectors-1-unrecorded-hand-overs.md) |
| `connectors-17` | [rows-that-stay-open](bugs/clients/rows-that-stay-open.md), [connectors-17-misspelt-declaration](bugs/gate/connectors-17-misspelt-declaration.md), [misspelt-class](bugs/rules/misspelt-class.md) |
| `container-1` | [outage-gaps](decisions/outage-gaps.md) |
| `container-2` | [containers-and-old-jdks](decisions/containers-and-old-jdks.md), [every-find-monitors](decisions/every-find-monitors.md) |
| `container-3` | [containers-and-old-jdks](decisions/containers-and-old-jdks.md), [one-harness-for-the-finds](decisions/one-harness-for-the-finds.md) |
| `container-4` | [outage-gaps](decisions/outage-gaps.md) |
| `container-never-joins` | [noted-6-no-trace](bugs/recovery/noted-6-no-trace.md), [every-find-monitors](decisions/every-find-monitors.md) |
| `controller-in-a-set-up` | [controller-in-a-set-up](bugs/actors/controller-in-a-set-up.md) |
| `core-1` | [core-1-misdated-records](bugs/clocks/core-1-misdated-records.md) |
| `core-2` | [connectors-6-records-that-were-owed](bugs/actors/connectors-6-records-that-were-owed.md) |
| `core-3` | [core-3-late-joins-and-forgotten-peers](bugs/gaps/core-3-late-joins-and-forgotten-peers.md) |
| `core-4` | [core-3-late-joins-and-forgotten-peers](bugs/gaps/core-3-late-joins-and-forgotten-peers.md), [core-4c-peer-outlives-its-witness](bugs/gaps/core-4c-peer-outlives-its-witness.md), [core-4c-second-peer](bugs/gaps/core-4c-second-peer.md), [core-4d-peer-left-in-unread-time](bugs/gaps/core-4d-peer-left-in-unread-time.md), [core-4d-unread-peer](bugs/gaps/core-4d-unread-peer.md), [ordeal-1-peer-of-a-silent-node](bugs/gaps/ordeal-1-peer-of-a-silent-node.md) |
| `core-5` | [core-5-what-late-checking-says](bugs/gaps/core-5-what-late-checking-says.md) |
| `core-6` | [core-6-suspect-before-a-takeover](bugs/gaps/core-6-suspect-before-a-takeover.md) |
| `core-7` | [core-5-what-late-checking-says](bugs/gaps/core-5-what-late-checking-says.md) |
| `coroutine-workers-hide-races` | [coroutine-workers-hide-races](bugs/order/coroutine-workers-hide-races.md) |
| `counts-short-after-edit-behind` | [counts-short-after-edit-behind](bugs/gaps/counts-short-after-edit-behind.md) |
| `coverage-says-none-left-after-skip` | [coverage-says-none-left-after-skip](bugs/gaps/coverage-says-none-left-after-skip.md) |
| `crossing-false` | [crossings-in-the-engine](decisions/crossings-in-the-engine.md) |
| `crossing-old-order` | [crossings-in-the-engine](decisions/crossings-in-the-engine.md) |
| `dead-letter-names-nobody` | [saying-why](decisions/saying-why.md) |
| `delayed-task-leaves-its-worker` | [delayed-task-leaves-its-worker](bugs/order/delayed-task-leaves-its-worker.md) |
| `deleted-namespace-blinds-the-witness` | [witness-misses-unjoined-containers](bugs/gaps/witness-misses-unjoined-containers.md) |
| `dialect-1` | [dialect-1-restart-with-children](bugs/actors/dialect-1-restart-with-children.md) |
| `dialect-2` | [dialect-2c-specialized-kind](bugs/actors/dialect-2c-specialized-kind.md), [dialect-2-nested-kind](bugs/rules/dialect-2-nested-kind.md), [dialect-2b-local-object](bugs/rules/dialect-2b-local-object.md) |
| `dialect-3` | [dialect-3-replaced-offer](bugs/services/dialect-3-replaced-offer.md) |
| `dialect-4` | [dialect-4-wait-in-a-batch](bugs/services/dialect-4-wait-in-a-batch.md) |
| `dialect-5` | [dialect-5-local-enum](bugs/rules/dialect-5-local-enum.md) |
| `dialect-6` | [dialect-6-streamed-answer](bugs/services/dialect-6-streamed-answer.md), [dialect-6b-drained-server](bugs/services/dialect-6b-drained-server.md) |
| `dialect-7` | [dialect-7-cancelled-feed](bugs/services/dialect-7-cancelled-feed.md) |
| `dialect-8` | [dialect-8-mapped-ask](bugs/services/dialect-8-mapped-ask.md) |
| `dialect-9` | [dialect-9-state-with-no-message](bugs/services/dialect-9-state-with-no-message.md) |
| `dialect-10` | [dialect-9-state-with-no-message](bugs/services/dialect-9-state-with-no-message.md) |
| `direct-replication-counts-steps` | [direct-replication-counts-steps](bugs/actors/direct-replication-counts-steps.md) |
| `disk-1` | [disk-1-dropped-copies-never-return](bugs/recovery/disk-1-dropped-copies-never-return.md) |
| `disk-3` | [disk-3-damaged-copies-count](bugs/recovery/disk-3-damaged-copies-count.md) |
| `dispatcher-hides-a-forgotten-join` | [running-fiber-hides-a-forgotten-join](bugs/order/running-fiber-hides-a-forgotten-join.md) |
| `early-read-loss` | [early-read-the-whole-kind](bugs/rules/early-read-the-whole-kind.md) |
| `early-read-wait` | [early-read-the-whole-kind](bugs/rules/early-read-the-whole-kind.md) |
| `ebb-1` | [ebb-1-answer-as-slow-as-the-freeze](bugs/clocks/ebb-1-answer-as-slow-as-the-freeze.md) |
| `edge-1` | [edge-1-supervisors-decision](bugs/actors/edge-1-supervisors-decision.md) |
| `edge-2` | [test-actor-ref-receive](bugs/actors/test-actor-ref-receive.md) |
| `edge-3` | [learning-of-a-streams-end](bugs/services/learning-of-a-streams-end.md) |
| `edge-4` | [edge-4-ends-of-relays](bugs/actors/edge-4-ends-of-relays.md) |
| `edge-5` | [edge-5-page-under-a-retention](bugs/clients/edge-5-page-under-a-retention.md) |
| `edge-6` | [edge-6-layout-and-never-matched](bugs/rules/edge-6-layout-and-never-matched.md) |
| `edge-7` | [edge-7-alerts-and-a-monitor-out-of-touch](bugs/alerts/edge-7-alerts-and-a-monitor-out-of-touch.md), [edge-7-catching-up-repeats-a-page](bugs/alerts/edge-7-catching-up-repeats-a-page.md) |
| `edge-8` | [wary-7-long-queue](bugs/agent/wary-7-long-queue.md), [tasks-that-reach-a-pool-unseen](bugs/futures/tasks-that-reach-a-pool-unseen.md), [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `edge-9` | [default-executor-on-two-cores](bugs/futures/default-executor-on-two-cores.md) |
| `edit-in-a-backlog` | [edit-in-a-backlog](bugs/gaps/edit-in-a-backlog.md) |
| `edits` | [record-6-edits-pile-up](bugs/rules/record-6-edits-pile-up.md), [anew-1-edits-forget-writes](bugs/stores/anew-1-edits-forget-writes.md), [test-of-harmless-edits](decisions/test-of-harmless-edits.md) |
| `effects` | [page-23-effects-said-to-be-no-trigger](bugs/clients/page-23-effects-said-to-be-no-trigger.md), [page-24-hidden-end-cuts-effects](bugs/clients/page-24-hidden-end-cuts-effects.md), [fibers-are-chains-of-callbacks](decisions/fibers-are-chains-of-callbacks.md) |
| `effects-waiter-comes-late` | [fibers-are-chains-of-callbacks](decisions/fibers-are-chains-of-callbacks.md) |
| `encore-1` | [encore-1-peer-in-a-long-silence](bugs/gaps/encore-1-peer-in-a-long-silence.md) |
| `encore-2` | [encore-2-neighbour-removes-a-run-past-a-restore](bugs/recovery/encore-2-neighbour-removes-a-run-past-a-restore.md) |
| `end-before-the-rule` | [rules-10-after-the-end](bugs/rules/rules-10-after-the-end.md) |
| `end-of-a-done-future-has-no-past` | [concat-forgets-a-done-future](bugs/services/concat-forgets-a-done-future.md) |
| `entity-class-matches-nothing` | [entity-class-matches-nothing](bugs/agent/entity-class-matches-nothing.md) |
| `envelope-made` | [envelope-made](bugs/actors/envelope-made.md) |
| `envelope-opaque` | [envelope-opaque](bugs/actors/envelope-opaque.md) |
| `envelope-proxy` | [envelope-opaque](bugs/actors/envelope-opaque.md) |
| `event-loop-forgets-its-own-order` | [event-loop-forgets-its-own-order](bugs/order/event-loop-forgets-its-own-order.md) |
| `failed-edit-returns-after-a-recovery` | [failed-edit-returns-after-a-recovery](bugs/recovery/failed-edit-returns-after-a-recovery.md) |
| `failed-try-is-no-wait` | [failed-try-is-no-wait](bugs/futures/failed-try-is-no-wait.md) |
| `feared-fall` | [searches-for-a-feared-fall](bugs/overload/searches-for-a-feared-fall.md) |
| `feed-behind` | [feed-behind](bugs/recovery/feed-behind.md) |
| `feed-never-ends-a-withdrawn-gap` | [feed-never-ends-a-withdrawn-gap](bugs/clients/feed-never-ends-a-withdrawn-gap.md) |
| `feed-restarts` | [feed-restarts](bugs/clients/feed-restarts.md) |
| `fibers-before-the-system` | [fibers-before-the-system](bugs/gaps/fibers-before-the-system.md) |
| `fibers-lost-try-is-no-wait` | [fibers-lost-try-is-no-wait](bugs/order/fibers-lost-try-is-no-wait.md) |
| `finalizers-parallel-part-is-left-out` | [finalizers-parallel-part-is-left-out](bugs/order/finalizers-parallel-part-is-left-out.md) |
| `first-fiber-causes-all` | [first-fiber-causes-all](bugs/order/first-fiber-causes-all.md) |
| `first-match-forgets-the-dropped` | [first-match-forgets-the-dropped](bugs/actors/first-match-forgets-the-dropped.md) |
| `fleet-churn` | [churn-missed-one](bugs/gaps/churn-missed-one.md), [fleet-reopened-match-under-a-checked-gap](bugs/gaps/fleet-reopened-match-under-a-checked-gap.md), [killed-containers](decisions/killed-containers.md) |
| `fleet-dead-node` | [churn-missed-one](bugs/gaps/churn-missed-one.md), [killed-containers](decisions/killed-containers.md) |
| `fleet-growth` | [hangs-and-late-answers](bugs/overload/hangs-and-late-answers.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `fleet-host` | [killed-containers](decisions/killed-containers.md) |
| `fleet-long-window` | [churn-missed-one](bugs/gaps/churn-missed-one.md), [every-find-monitors](decisions/every-find-monitors.md), [fleet-day](decisions/fleet-day.md), [killed-containers](decisions/killed-containers.md) |
| `fleet-paused` | [second-loss](bugs/gaps/second-loss.md), [audit-of-0.6.0](decisions/audit-of-0.6.0.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md), [limits-with-no-test](decisions/limits-with-no-test.md), [restored-tests-checked](decisions/restored-tests-checked.md), [the-audit-on-its-own-cores](decisions/the-audit-on-its-own-cores.md) |
| `fleet-slow-link` | [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `fleet-successor` | [every-find-monitors](decisions/every-find-monitors.md), [killed-containers](decisions/killed-containers.md) |
| `fleet-witness` | [witness-keeps-whole-pods](bugs/overload/witness-keeps-whole-pods.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md), [kubernetes-witness](decisions/kubernetes-witness.md) |
| `forgotten-join-is-hidden` | [forgotten-join-is-hidden](bugs/order/forgotten-join-is-hidden.md) |
| `forgotten-join-with-a-send-is-hidden` | [forgotten-join-is-hidden](bugs/order/forgotten-join-is-hidden.md) |
| `forms-doubt-unequally` | [forms-doubt-unequally](bugs/gaps/forms-doubt-unequally.md) |
| `freeze-behind-a-slow-link` | [restoring-the-tests](decisions/restoring-the-tests.md) |
| `full-log` | [full-log-drops-with-room-to-spare](bugs/overload/full-log-drops-with-room-to-spare.md), [a-full-log-drops](decisions/a-full-log-drops.md) |
| `full-log-has-room` | [full-log-drops-with-room-to-spare](bugs/overload/full-log-drops-with-room-to-spare.md) |
| `futures-task-on-a-loop-follows-nothing` | [futures-task-on-a-loop-follows-nothing](bugs/order/futures-task-on-a-loop-follows-nothing.md) |
| `gale-1` | [gale-1-ended-node-still-sends](bugs/gaps/gale-1-ended-node-still-sends.md) |
| `gale-2` | [gale-2-frozen-leader-sets-time-back](bugs/clocks/gale-2-frozen-leader-sets-time-back.md) |
| `gale-3` | [gale-3-removed-member-undoes-verdicts](bugs/gaps/gale-3-removed-member-undoes-verdicts.md) |
| `gale-4` | [gale-4-late-joiner-after-a-restart](bugs/gaps/gale-4-late-joiner-after-a-restart.md) |
| `gaps-wait-behind-reports` | [gaps-wait-behind-reports](bugs/overload/gaps-wait-behind-reports.md), [webhook-gaps-wait-behind-reports](bugs/overload/webhook-gaps-wait-behind-reports.md) |
| `gate-names-no-test` | [gate-passes-a-test-that-waited](bugs/gate/gate-passes-a-test-that-waited.md), [changed-tests-after-0.8.0](decisions/changed-tests-after-0.8.0.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `gate-of-a-pipeline-is-unseen` | [gate-of-a-pipeline-is-unseen](bugs/order/gate-of-a-pipeline-is-unseen.md) |
| `gate-passes-a-test-that-waited` | [gate-passes-a-test-that-waited](bugs/gate/gate-passes-a-test-that-waited.md) |
| `gone-1` | [mix-1-actor-found-gone](bugs/actors/mix-1-actor-found-gone.md) |
| `gone-2` | [mix-1-actor-found-gone](bugs/actors/mix-1-actor-found-gone.md) |
| `gone-3` | [mix-1-actor-found-gone](bugs/actors/mix-1-actor-found-gone.md), [finding-an-actor-gone](decisions/finding-an-actor-gone.md), [free-names](decisions/free-names.md) |
| `gone-4` | [gone-4-the-wrong-future-was-piped](bugs/futures/gone-4-the-wrong-future-was-piped.md) |
| `gone-5` | [mix-1-actor-found-gone](bugs/actors/mix-1-actor-found-gone.md) |
| `gone-6` | [gone-6-one-task-two-givers](bugs/futures/gone-6-one-task-two-givers.md) |
| `gone-7` | [tell-5-gate-drops-variables](bugs/gate/tell-5-gate-drops-variables.md), [finding-an-actor-gone](decisions/finding-an-actor-gone.md) |
| `gone-8` | [finding-an-actor-gone](decisions/finding-an-actor-gone.md) |
| `gone-9` | [finding-an-actor-gone](decisions/finding-an-actor-gone.md) |
| `gone-10` | [finding-an-actor-gone](decisions/finding-an-actor-gone.md) |
| `gone-and-unread` | [gone-and-unread](bugs/gaps/gone-and-unread.md) |
| `guava-all` | [old-guava-weaving-breaks-a-library](bugs/agent/old-guava-weaving-breaks-a-library.md) |
| `guava-sequencer` | [old-guava-weaving-breaks-a-library](bugs/agent/old-guava-weaving-breaks-a-library.md) |
| `guest-1` | [loop-on-one-key](bugs/overload/loop-on-one-key.md) |
| `guest-2` | [guest-2-router-in-a-set-up](bugs/actors/guest-2-router-in-a-set-up.md), [unstashing-into-a-router](bugs/actors/unstashing-into-a-router.md) |
| `guest-3` | [guest-3-stop-for-a-stashed-message](bugs/actors/guest-3-stop-for-a-stashed-message.md) |
| `guest-4` | [an-ignored-stop-message](bugs/actors/an-ignored-stop-message.md), [guest-4-entities-of-a-region-that-shuts-down](bugs/actors/guest-4-entities-of-a-region-that-shuts-down.md) |
| `guest-5` | [guest-5-remote-child-found-gone](bugs/actors/guest-5-remote-child-found-gone.md) |
| `guest-6` | [guest-6-stash-then-unstash](bugs/actors/guest-6-stash-then-unstash.md) |
| `guest-7` | [guest-7-answer-of-a-snapshot-store](bugs/actors/guest-7-answer-of-a-snapshot-store.md) |
| `guest-8` | [guest-8-found-gone-and-stashed](bugs/actors/guest-8-found-gone-and-stashed.md) |
| `guest-9` | [a-count-that-gossip-lowers](bugs/actors/a-count-that-gossip-lowers.md), [guest-9-mediators-last-recipient-gone](bugs/actors/guest-9-mediators-last-recipient-gone.md) |
| `guest-10` | [guest-10-entries-that-never-existed](bugs/actors/guest-10-entries-that-never-existed.md) |
| `hashed-id-blinds-other-ids` | [hashed-id-blinds-other-ids](bugs/security/hashed-id-blinds-other-ids.md) |
| `hashed-value-outlives-a-kill` | [hashed-value-stays-in-the-ring](bugs/security/hashed-value-stays-in-the-ring.md) |
| `hashed-value-stays-in-the-ring` | [hashed-value-stays-in-the-ring](bugs/security/hashed-value-stays-in-the-ring.md) |
| `heap-sum` | [many-searches-at-once](bugs/overload/many-searches-at-once.md), [one-heap-pool](decisions/one-heap-pool.md), [restoring-the-tests](decisions/restoring-the-tests.md) |
| `history-1` | [rows-that-stay-open](bugs/clients/rows-that-stay-open.md), [history-1-late-changes](bugs/ledger/history-1-late-changes.md), [history-1d-change-with-no-basis](bugs/ledger/history-1d-change-with-no-basis.md) |
| `history-2` | [history-2-old-orders](bugs/ledger/history-2-old-orders.md) |
| `history-3` | [history-3-votes-given-up](bugs/ledger/history-3-votes-given-up.md) |
| `history-4` | [history-4-missed-restarts](bugs/ledger/history-4-missed-restarts.md) |
| `history-5` | [history-5-leader-out-of-touch](bugs/ledger/history-5-leader-out-of-touch.md) |
| `history-6` | [history-6-ended-rule](bugs/gaps/history-6-ended-rule.md) |
| `history-7` | [history-7-damaged-logs](bugs/ledger/history-7-damaged-logs.md) |
| `history-8` | [operator-10-deleted-reports-return](bugs/clients/operator-10-deleted-reports-return.md), [every-find-monitors](decisions/every-find-monitors.md) |
| `history-9` | [history-9-steady-too-soon](bugs/membership/history-9-steady-too-soon.md) |
| `hooks-1` | [agent-10-scheduled-task-replaced](bugs/agent/agent-10-scheduled-task-replaced.md) |
| `hooks-2` | [agent-10-scheduled-task-replaced](bugs/agent/agent-10-scheduled-task-replaced.md) |
| `hooks-3` | [agent-2-futures-keep-their-sources](bugs/agent/agent-2-futures-keep-their-sources.md) |
| `hooks-4` | [agent-2-futures-keep-their-sources](bugs/agent/agent-2-futures-keep-their-sources.md), [every-find-application](decisions/every-find-application.md) |
| `hooks-5` | [agent-2-futures-keep-their-sources](bugs/agent/agent-2-futures-keep-their-sources.md) |
| `hooks-6` | [connectors-6-records-that-were-owed](bugs/actors/connectors-6-records-that-were-owed.md), [hooks-6b-late-stashes](bugs/actors/hooks-6b-late-stashes.md), [hooks-6f-a-library-stashes](bugs/actors/hooks-6f-a-library-stashes.md), [hooks-6l-a-continuations-step](bugs/actors/hooks-6l-a-continuations-step.md), [tentative-steps](decisions/tentative-steps.md) |
| `hot-key-is-passed-around` | [hot-key-is-passed-around](bugs/overload/hot-key-is-passed-around.md) |
| `hush-1` | [hush-1-declaration](bugs/upgrades/hush-1-declaration.md), [hush-1-new-mute-mutes-nothing](bugs/upgrades/hush-1-new-mute-mutes-nothing.md) |
| `hush-2` | [hush-2-reopen-ends-another-groups-mark](bugs/alerts/hush-2-reopen-ends-another-groups-mark.md) |
| `hush-3` | [hush-3-apply-hands-a-mute-to-a-new-clause](bugs/upgrades/hush-3-apply-hands-a-mute-to-a-new-clause.md) |
| `hush-4` | [hush-4-deleted-return](bugs/alerts/hush-4-deleted-return.md) |
| `hush-5` | [hush-5-renamed-set](bugs/alerts/hush-5-renamed-set.md) |
| `identity-hop-skips-its-turn` | [identity-hop-skips-its-turn](bugs/order/identity-hop-skips-its-turn.md) |
| `idiom-1` | [idiom-1-stream-after-a-stranger](bugs/services/idiom-1-stream-after-a-stranger.md), [idiom-1b-two-streamed-responses](bugs/services/idiom-1b-two-streamed-responses.md) |
| `idiom-2` | [idiom-2-ordinary-extractors](bugs/actors/idiom-2-ordinary-extractors.md) |
| `idiom-3` | [idiom-3-streamed-after-an-ask](bugs/services/idiom-3-streamed-after-an-ask.md) |
| `idiom-4` | [idiom-4-last-of-a-group](bugs/services/idiom-4-last-of-a-group.md) |
| `idle-dispatcher-forgets-its-order` | [idle-dispatcher-forgets-its-order](bugs/futures/idle-dispatcher-forgets-its-order.md) |
| `join-loses-its-first-source` | [checks-that-allow-more-than-their-reason](bugs/tests/checks-that-allow-more-than-their-reason.md), [every-find-application](decisions/every-find-application.md), [joins-through-shared-state](decisions/joins-through-shared-state.md), [short-path-for-pipelines](decisions/short-path-for-pipelines.md) |
| `jolt-1` | [dated-pasts](decisions/dated-pasts.md) |
| `jolt-2` | [dated-pasts](decisions/dated-pasts.md) |
| `jolt-3` | [old-thread-through](bugs/gaps/old-thread-through.md) |
| `jolt-4` | [jolt-4-hung-leader-keeps-the-lead](bugs/ledger/jolt-4-hung-leader-keeps-the-lead.md) |
| `jolt-5` | [dated-pasts](decisions/dated-pasts.md) |
| `journals-thread-orders-all-recoveries` | [journals-thread-orders-all-recoveries](bugs/stores/journals-thread-orders-all-recoveries.md) |
| `judge-1` | [twins-in-one-actor-system](bugs/actors/twins-in-one-actor-system.md) |
| `judge-2` | [steps-of-a-namesake](bugs/order/steps-of-a-namesake.md) |
| `judge-3` | [unreadable-element-of-a-cause](bugs/rules/unreadable-element-of-a-cause.md) |
| `judge-4` | [one-trigger-stalls-a-monitor](bugs/overload/one-trigger-stalls-a-monitor.md) |
| `jvm-1` | [a-failure-under-then-combine](bugs/agent/a-failure-under-then-combine.md) |
| `jvm-2` | [classes-never-unloaded](bugs/agent/classes-never-unloaded.md) |
| `jvm-3` | [parts-of-a-parallel-stream](bugs/futures/parts-of-a-parallel-stream.md) |
| `jvm-4` | [a-task-behind-a-proxy](bugs/futures/a-task-behind-a-proxy.md) |
| `jvm-5` | [a-callback-inside-a-step](bugs/futures/a-callback-inside-a-step.md) |
| `jvm-6` | [the-manifest-was-shadowed](bugs/agent/the-manifest-was-shadowed.md) |
| `jvm-7` | [a-virtual-submit-on-jdk-21](bugs/agent/a-virtual-submit-on-jdk-21.md) |
| `jvm-8` | [invoke-all-on-virtual-threads](bugs/futures/invoke-all-on-virtual-threads.md) |
| `jvm-9` | [a-log-line-was-a-root](bugs/actors/a-log-line-was-a-root.md) |
| `jvm-10` | [a-helper-took-the-blame](bugs/futures/a-helper-took-the-blame.md) |
| `jvm-11` | [joining-a-virtual-thread-on-early-jdk-21](bugs/futures/joining-a-virtual-thread-on-early-jdk-21.md) |
| `jvm-12` | [a-queue-copied-at-each-drain](bugs/agent/a-queue-copied-at-each-drain.md) |
| `jvm-13` | [writes-left-in-a-journals-outage](bugs/agent/writes-left-in-a-journals-outage.md) |
| `K1` | [verdicts-1-order-needs-evidence](bugs/order/verdicts-1-order-needs-evidence.md), [every-find-application](decisions/every-find-application.md) |
| `K2` | [operator-11-gaps-that-never-closed](bugs/gaps/operator-11-gaps-that-never-closed.md) |
| `K3` | [clients-2-counts-as-totals](bugs/alerts/clients-2-counts-as-totals.md), [K3-counts-under-overload](bugs/overload/K3-counts-under-overload.md) |
| `K4` | [K4-gap-for-the-past](bugs/gaps/K4-gap-for-the-past.md), [K4-rest-healthy-time](bugs/gaps/K4-rest-healthy-time.md) |
| `K5` | [K5-writer-with-no-agent](bugs/stores/K5-writer-with-no-agent.md) |
| `K6` | [K6a-assumption-left-out](bugs/order/K6a-assumption-left-out.md), [K6a-single-incarnation](bugs/order/K6a-single-incarnation.md), [K6b-what-a-report-takes-on-trust](bugs/order/K6b-what-a-report-takes-on-trust.md) |
| `K7` | [K7-unstored-gap](bugs/gaps/K7-unstored-gap.md) |
| `K8` | [history-9-steady-too-soon](bugs/membership/history-9-steady-too-soon.md) |
| `K9` | [K9-webhook-gives-up](bugs/alerts/K9-webhook-gives-up.md) |
| `K10` | [K10-late-checking](bugs/gaps/K10-late-checking.md) |
| `K11` | [K11-slack-of-the-leaders-gap](bugs/gaps/K11-slack-of-the-leaders-gap.md) |
| `K12` | [K12-flood](bugs/overload/K12-flood.md) |
| `K13` | [K13-late-gap-after-a-skip](bugs/gaps/K13-late-gap-after-a-skip.md) |
| `K14` | [K14-recovered-empty-gaps](bugs/overload/K14-recovered-empty-gaps.md), [K14-restart-under-load](bugs/overload/K14-restart-under-load.md) |
| `K15` | [K15-slow-elections](bugs/ledger/K15-slow-elections.md) |
| `K16` | [K16-stepped-clocks](bugs/clocks/K16-stepped-clocks.md) |
| `K17` | [K17-hung-disk](bugs/ledger/K17-hung-disk.md), [K19-defect-or-capacity](bugs/overload/K19-defect-or-capacity.md) |
| `K18` | [K18-dead-node](bugs/gaps/K18-dead-node.md), [K18-old-loss-doubts-new-keys](bugs/gaps/K18-old-loss-doubts-new-keys.md) |
| `K19` | [K19-defect-or-capacity](bugs/overload/K19-defect-or-capacity.md), [K19-open-gap-narrowed-too-rarely](bugs/overload/K19-open-gap-narrowed-too-rarely.md), [K19-600630-drain-before-the-backlog](bugs/tests/K19-600630-drain-before-the-backlog.md) |
| `K20` | [K20-up-and-down](bugs/membership/K20-up-and-down.md), [K20-stall-in-a-test](bugs/tests/K20-stall-in-a-test.md) |
| `K21` | [K21-port-taken-at-once](bugs/security/K21-port-taken-at-once.md) |
| `K23` | [K23-tests-left-out](bugs/tests/K23-tests-left-out.md) |
| `K24` | [waits-in-chains](decisions/waits-in-chains.md) |
| `keep-1` | [keep-1-run-past-a-restore-is-missed](bugs/recovery/keep-1-run-past-a-restore-is-missed.md) |
| `keep-2` | [keep-2-short-runs-never-end-a-node](bugs/gaps/keep-2-short-runs-never-end-a-node.md) |
| `keep-3` | [keep-3-old-mute-silences-another-clause](bugs/upgrades/keep-3-old-mute-silences-another-clause.md) |
| `keep-4` | [keep-4-stand-in-stays-silent](bugs/gaps/keep-4-stand-in-stays-silent.md) |
| `keep-5` | [keep-5-lost-note-hides-a-run](bugs/gaps/keep-5-lost-note-hides-a-run.md) |
| `kept-1` | [kept-1-power-loss-hides-damage](bugs/ledger/kept-1-power-loss-hides-damage.md) |
| `kept-2` | [kept-2-backup-on-many-disks](bugs/recovery/kept-2-backup-on-many-disks.md) |
| `kept-3` | [kept-3-race-beside-an-outage](bugs/gaps/kept-3-race-beside-an-outage.md) |
| `kept-4` | [kept-4-killed-within-a-short-outage](bugs/gaps/kept-4-killed-within-a-short-outage.md) |
| `kept-5` | [operator-1-restore](bugs/recovery/operator-1-restore.md) |
| `kept-6` | [kept-6-copy-longer-than-the-log](bugs/ledger/kept-6-copy-longer-than-the-log.md) |
| `kept-7` | [kept-7-roster-sent-whole](bugs/ledger/kept-7-roster-sent-whole.md) |
| `kept-8` | [kept-8-open-connections](bugs/security/kept-8-open-connections.md) |
| `kept-9` | [kept-9-advice-at-a-start](bugs/recovery/kept-9-advice-at-a-start.md) |
| `kept-10` | [kept-10-copies-after-a-removal](bugs/membership/kept-10-copies-after-a-removal.md) |
| `kept-11` | [kept-11-renamed-folder](bugs/membership/kept-11-renamed-folder.md) |
| `killed-number` | [killed-containers](decisions/killed-containers.md) |
| `killed-reply` | [killed-containers](decisions/killed-containers.md) |
| `killed-send` | [checks-that-allow-more-than-their-reason](bugs/tests/checks-that-allow-more-than-their-reason.md), [killed-containers](decisions/killed-containers.md) |
| `killed-stash` | [killed-stash](bugs/gaps/killed-stash.md) |
| `kin-1` | [kin-1-last-routee-gone](bugs/actors/kin-1-last-routee-gone.md) |
| `large-ledger-never-gets-room` | [large-ledger-never-gets-room](bugs/upgrades/large-ledger-never-gets-room.md) |
| `last-1` | [last-1-another-objects-factory](bugs/actors/last-1-another-objects-factory.md), [last-1-forecast-kinds](bugs/actors/last-1-forecast-kinds.md) |
| `last-2` | [last-1-forecast-kinds](bugs/actors/last-1-forecast-kinds.md) |
| `latch-forgets-early-releases` | [latch-forgets-early-releases](bugs/order/latch-forgets-early-releases.md) |
| `late-1` | [late-1-gate-ends-first](bugs/gate/late-1-gate-ends-first.md) |
| `late-2` | [late-2-scala-3](bugs/agent/late-2-scala-3.md) |
| `late-3` | [late-3-empty-filter](bugs/clients/late-3-empty-filter.md) |
| `late-confirmation-leaves-the-window` | [late-confirmation-leaves-the-window](bugs/rules/late-confirmation-leaves-the-window.md) |
| `late-name-makes-false-reports` | [services-replay](bugs/gaps/services-replay.md) |
| `late-receipt-loses-its-confirmation` | [late-receipt-loses-its-confirmation](bugs/actors/late-receipt-loses-its-confirmation.md) |
| `leads-1` | [leads-1-removal-is-no-end](bugs/order/leads-1-removal-is-no-end.md) |
| `leads-2` | [verdicts-1-order-needs-evidence](bugs/order/verdicts-1-order-needs-evidence.md), [verdicts-leads](bugs/order/verdicts-leads.md) |
| `leads-3` | [verdicts-1-order-needs-evidence](bugs/order/verdicts-1-order-needs-evidence.md) |
| `leads-4` | [leads-1-removal-is-no-end](bugs/order/leads-1-removal-is-no-end.md) |
| `leads-5` | [verdicts-1-order-needs-evidence](bugs/order/verdicts-1-order-needs-evidence.md) |
| `leads-6` | [agent-3-clean-exit](bugs/agent/agent-3-clean-exit.md) |
| `leads-7` | [verdicts-1-order-needs-evidence](bugs/order/verdicts-1-order-needs-evidence.md), [verdicts-leads](bugs/order/verdicts-leads.md), [order-2-snapshots-and-stores](bugs/stores/order-2-snapshots-and-stores.md) |
| `leads-8` | [verdicts-1-order-needs-evidence](bugs/order/verdicts-1-order-needs-evidence.md), [verdicts-leads](bugs/order/verdicts-leads.md) |
| `leads-9` | [leads-1-removal-is-no-end](bugs/order/leads-1-removal-is-no-end.md) |
| `left-out-callback-changes-a-verdict` | [records-only-where-order-branches](decisions/records-only-where-order-branches.md) |
| `left-too-high` | [left-too-high](bugs/gaps/left-too-high.md) |
| `libs-1` | [libs-1-witness-ends-too-early](bugs/gaps/libs-1-witness-ends-too-early.md) |
| `libs-2` | [libs-1-witness-ends-too-early](bugs/gaps/libs-1-witness-ends-too-early.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `libs-3` | [admin-4-room-before-shipping](bugs/agent/admin-4-room-before-shipping.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `libs-4` | [admin-9-ended-without-its-ring](bugs/agent/admin-9-ended-without-its-ring.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `libs-5` | [api-9-two-clusters-in-one-prometheus](bugs/alerts/api-9-two-clusters-in-one-prometheus.md) |
| `libs-6` | [libs-6-no-election-without-a-name-server](bugs/ledger/libs-6-no-election-without-a-name-server.md) |
| `libs-7` | [libs-7-witness-old-credentials](bugs/security/libs-7-witness-old-credentials.md) |
| `libs-8` | [libs-8-upgrade-stops-a-third-monitor](bugs/ledger/libs-8-upgrade-stops-a-third-monitor.md) |
| `libs-9` | [libs-9-witness-dead-watch](bugs/gaps/libs-9-witness-dead-watch.md) |
| `libs-10` | [libs-10-torn-spool](bugs/agent/libs-10-torn-spool.md) |
| `libs-11` | [libs-11-new-witness-forgets-an-end](bugs/gaps/libs-11-new-witness-forgets-an-end.md) |
| `libs-12` | [libs-11-new-witness-forgets-an-end](bugs/gaps/libs-11-new-witness-forgets-an-end.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `limiter-starts-a-strangers-job` | [limiter-starts-a-strangers-job](bugs/order/limiter-starts-a-strangers-job.md) |
| `live-trial-misses-a-new-sender` | [live-trial-misses-a-new-sender](bugs/rules/live-trial-misses-a-new-sender.md) |
| `load-1` | [load-1-edit-flags-the-past](bugs/rules/load-1-edit-flags-the-past.md) |
| `load-2` | [load-2-leader-waits-for-a-read](bugs/ledger/load-2-leader-waits-for-a-read.md) |
| `load-3` | [load-3-counts-lose-a-report](bugs/ledger/load-3-counts-lose-a-report.md) |
| `load-4` | [load-4-start-on-a-full-disk](bugs/ledger/load-4-start-on-a-full-disk.md) |
| `loft-1` | [loft-1-act-while-off-never-ages](bugs/gaps/loft-1-act-while-off-never-ages.md) |
| `loft-2` | [loft-2-remote-miss-with-a-hashed-kind](bugs/gaps/loft-2-remote-miss-with-a-hashed-kind.md) |
| `loft-3` | [loft-3-deferred-event-is-an-open-write](bugs/gaps/loft-3-deferred-event-is-an-open-write.md) |
| `lone-loop-doubts-two-givers` | [task-on-a-servers-pool](bugs/order/task-on-a-servers-pool.md), [restored-tests-checked](decisions/restored-tests-checked.md) |
| `long-mailbox-stalls-checking` | [long-mailbox-stalls-checking](bugs/overload/long-mailbox-stalls-checking.md) |
| `loop-completes` | [loop-completes](bugs/futures/loop-completes.md) |
| `loop-orders-its-jobs` | [loop-orders-its-jobs](bugs/order/loop-orders-its-jobs.md) |
| `loss-reaches-later-persists` | [loss-reaches-later-persists](bugs/stores/loss-reaches-later-persists.md) |
| `lost-machine-becomes-many-gaps` | [lost-machine-becomes-many-gaps](bugs/gaps/lost-machine-becomes-many-gaps.md) |
| `lost-machine-leaves-a-quarter` | [the-audit-on-its-own-cores](decisions/the-audit-on-its-own-cores.md) |
| `machine-holds-up-the-start` | [machine-holds-up-the-start](bugs/tests/machine-holds-up-the-start.md) |
| `mailbox-with-a-deadline` | [mailbox-with-a-deadline](bugs/overload/mailbox-with-a-deadline.md) |
| `map-concurrent-is-a-root` | [map-concurrent-is-a-root](bugs/order/map-concurrent-is-a-root.md) |
| `map-from-stops-at-joins` | [map-from-stops-at-joins](bugs/rules/map-from-stops-at-joins.md) |
| `map-names-a-wrong-sender` | [map-names-a-wrong-sender](bugs/rules/map-names-a-wrong-sender.md) |
| `map-shows-what-the-manual-leaves-out` | [map-shows-what-the-manual-leaves-out](bugs/rules/map-shows-what-the-manual-leaves-out.md) |
| `merge-drops-settings-that-look-alike` | [merge-drops-settings-that-look-alike](bugs/recovery/merge-drops-settings-that-look-alike.md) |
| `merge-fills-the-heap` | [merge-fills-the-heap](bugs/recovery/merge-fills-the-heap.md) |
| `merge-installs-a-revoked-edit` | [merge-installs-a-revoked-edit](bugs/recovery/merge-installs-a-revoked-edit.md) |
| `method-needs-a-permission` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `method-reference-gives-the-callers-kind` | [method-reference-gives-the-callers-kind](bugs/agent/method-reference-gives-the-callers-kind.md) |
| `misspelt-as-another-class` | [restored-tests-checked](decisions/restored-tests-checked.md), [restoring-the-tests](decisions/restoring-the-tests.md) |
| `misspelt-class` | [misspelt-class](bugs/rules/misspelt-class.md) |
| `mix-1` | [mix-1-actor-found-gone](bugs/actors/mix-1-actor-found-gone.md) |
| `mix-2` | [mix-1-actor-found-gone](bugs/actors/mix-1-actor-found-gone.md) |
| `mix-3` | [mix-3-skip-hides-a-silence](bugs/gaps/mix-3-skip-hides-a-silence.md) |
| `monitor-that-gains-a-vote-never-merges` | [monitor-that-gains-a-vote-never-merges](bugs/recovery/monitor-that-gains-a-vote-never-merges.md) |
| `named-reply-has-no-line` | [named-reply-has-no-line](bugs/agent/named-reply-has-no-line.md) |
| `neap-2` | [jolt-4-hung-leader-keeps-the-lead](bugs/ledger/jolt-4-hung-leader-keeps-the-lead.md) |
| `neap-3` | [neap-3-story-after-a-long-freeze](bugs/clocks/neap-3-story-after-a-long-freeze.md) |
| `noted-1` | [noted-1-spools-after-a-restore](bugs/recovery/noted-1-spools-after-a-restore.md), [noted-1-stated-losses](bugs/recovery/noted-1-stated-losses.md) |
| `noted-2` | [noted-2-refused-reports-were-given-up](bugs/alerts/noted-2-refused-reports-were-given-up.md) |
| `noted-3` | [noted-3-burst-never-archived](bugs/overload/noted-3-burst-never-archived.md) |
| `noted-4` | [noted-4-two-bad-disks](bugs/recovery/noted-4-two-bad-disks.md) |
| `noted-5` | [noted-1-stated-losses](bugs/recovery/noted-1-stated-losses.md), [noted-6-no-trace](bugs/recovery/noted-6-no-trace.md), [every-find-monitors](decisions/every-find-monitors.md), [losses-with-no-fix](decisions/losses-with-no-fix.md), [restored-tests-checked](decisions/restored-tests-checked.md), [restoring-the-tests](decisions/restoring-the-tests.md) |
| `noted-6` | [noted-6-no-trace](bugs/recovery/noted-6-no-trace.md) |
| `noted-7` | [noted-7-writer-with-no-agent](bugs/services/noted-7-writer-with-no-agent.md) |
| `noted-8` | [noted-8-unseen-transports](bugs/services/noted-8-unseen-transports.md) |
| `noted-9` | [noted-9-value-in-own-queue](bugs/services/noted-9-value-in-own-queue.md) |
| `noted-10` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-11` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-12` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-13` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-14` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-15` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-16` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-17` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-18` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-19` | [noted-19-a-tie-of-either](bugs/futures/noted-19-a-tie-of-either.md) |
| `noted-20` | [noted-20-old-agents-pass-for-complete](bugs/upgrades/noted-20-old-agents-pass-for-complete.md) |
| `noted-21` | [noted-21-incarnation-lost-whole](bugs/order/noted-21-incarnation-lost-whole.md) |
| `noted-22` | [noted-22-record-with-the-same-proof](bugs/services/noted-22-record-with-the-same-proof.md) |
| `noted-23` | [noted-23-wrongly-gone](bugs/gaps/noted-23-wrongly-gone.md) |
| `noted-24` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-25` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-26` | [rows-that-stay-open](bugs/clients/rows-that-stay-open.md) |
| `noted-27` | [statements-that-stand](decisions/statements-that-stand.md) |
| `noted-28` | [admitted-25-regressed-too-early](bugs/alerts/admitted-25-regressed-too-early.md) |
| `noted-29` | [noted-29-second-time-as-a-shadow](bugs/alerts/noted-29-second-time-as-a-shadow.md) |
| `noted-30` | [statements-that-stand](decisions/statements-that-stand.md) |
| `noted-31` | [debts-in-the-checkpoint](decisions/debts-in-the-checkpoint.md), [statements-that-stand](decisions/statements-that-stand.md) |
| `noted-32` | [statements-that-stand](decisions/statements-that-stand.md) |
| `noted-33` | [noted-33-agent-check-and-settings](bugs/agent/noted-33-agent-check-and-settings.md) |
| `noted-34` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-35` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-36` | [noted-36-the-exit-waits](bugs/agent/noted-36-the-exit-waits.md) |
| `noted-37` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-38` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-39` | [noted-39-replies-kept-alive](bugs/futures/noted-39-replies-kept-alive.md) |
| `noted-40` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-41` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-42` | [noted-42-witness-was-an-admin](bugs/security/noted-42-witness-was-an-admin.md) |
| `noted-43` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-44` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-45` | [the-agents-recorded-limits](decisions/the-agents-recorded-limits.md) |
| `noted-46` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-47` | [noted-47-stack-overflow-stops-the-ring](bugs/agent/noted-47-stack-overflow-stops-the-ring.md) |
| `noted-48` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-49` | [gaps-wait-for-a-replay](bugs/overload/gaps-wait-for-a-replay.md) |
| `noted-50` | [hangs-and-late-answers](bugs/overload/hangs-and-late-answers.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md), [gaps-after-an-outage](decisions/gaps-after-an-outage.md) |
| `noted-51` | [hangs-and-late-answers](bugs/overload/hangs-and-late-answers.md) |
| `noted-52` | [gaps-wait-behind-reports](bugs/overload/gaps-wait-behind-reports.md) |
| `noted-53` | [hangs-and-late-answers](bugs/overload/hangs-and-late-answers.md) |
| `noted-54` | [hangs-and-late-answers](bugs/overload/hangs-and-late-answers.md) |
| `noted-55` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-56` | [hangs-and-late-answers](bugs/overload/hangs-and-late-answers.md), [a-queue-in-place-of-skips](decisions/a-queue-in-place-of-skips.md), [restoring-the-tests](decisions/restoring-the-tests.md) |
| `noted-57` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-58` | [hangs-and-late-answers](bugs/overload/hangs-and-late-answers.md) |
| `noted-59` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-60` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-61` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-62` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-63` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-66` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-67` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-68` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-69` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-70` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-71` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-72` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-73` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-74` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `noted-75` | [limits-with-no-test](decisions/limits-with-no-test.md) |
| `okhttp-queue` | [okhttp-queue](bugs/order/okhttp-queue.md) |
| `old-agents` | [noted-20-old-agents-pass-for-complete](bugs/upgrades/noted-20-old-agents-pass-for-complete.md), [old-agents-collections-passed-over](bugs/upgrades/old-agents-collections-passed-over.md) |
| `old-clusters` | [audit-of-0.6.0](decisions/audit-of-0.6.0.md), [every-find-monitors](decisions/every-find-monitors.md) |
| `old-guava` | [old-guava-weaving-breaks-a-library](bugs/agent/old-guava-weaving-breaks-a-library.md) |
| `old-jdk` | [containers-and-old-jdks](decisions/containers-and-old-jdks.md) |
| `old-node-through-upgrade` | [noted-20-old-agents-pass-for-complete](bugs/upgrades/noted-20-old-agents-pass-for-complete.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `old-thread` | [old-thread-through](bugs/gaps/old-thread-through.md) |
| `old-wait-busy` | [waits-in-chains](decisions/waits-in-chains.md) |
| `old-webhook-keeps-needless-gaps` | [old-webhook-keeps-needless-gaps](bugs/alerts/old-webhook-keeps-needless-gaps.md) |
| `old-zio-joins-its-children` | [old-zio-joins-its-children](bugs/order/old-zio-joins-its-children.md) |
| `one-short-log-costs-verdicts` | [one-short-log-costs-verdicts](bugs/overload/one-short-log-costs-verdicts.md) |
| `one-thread` | [one-thread-pool-with-no-core](bugs/order/one-thread-pool-with-no-core.md), [scheduler-of-one-thread-loses-its-order](bugs/order/scheduler-of-one-thread-loses-its-order.md), [one-thread-orders-its-tasks](decisions/one-thread-orders-its-tasks.md) |
| `one-thread-more` | [every-find-application](decisions/every-find-application.md), [finds-that-never-ran](decisions/finds-that-never-ran.md), [one-thread-orders-its-tasks](decisions/one-thread-orders-its-tasks.md) |
| `one-thread-pool-with-no-core` | [one-thread-pool-with-no-core](bugs/order/one-thread-pool-with-no-core.md) |
| `one-thread-through` | [user-3-renamed-thread](bugs/futures/user-3-renamed-thread.md), [one-thread-orders-its-tasks](decisions/one-thread-orders-its-tasks.md) |
| `oneof-shows-a-hashed-member` | [oneof-shows-a-hashed-member](bugs/security/oneof-shows-a-hashed-member.md) |
| `operator-1` | [operator-1-restore](bugs/recovery/operator-1-restore.md) |
| `operator-2` | [operator-1-restore](bugs/recovery/operator-1-restore.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `operator-3` | [operator-3-old-consent](bugs/recovery/operator-3-old-consent.md) |
| `operator-4` | [operator-4-unheard-time](bugs/gaps/operator-4-unheard-time.md) |
| `operator-5` | [operator-5-backup-at-a-new-address](bugs/recovery/operator-5-backup-at-a-new-address.md) |
| `operator-6` | [operator-6-address-used-again](bugs/membership/operator-6-address-used-again.md) |
| `operator-7` | [kept-3-race-beside-an-outage](bugs/gaps/kept-3-race-beside-an-outage.md), [kept-4-killed-within-a-short-outage](bugs/gaps/kept-4-killed-within-a-short-outage.md), [operator-4-unheard-time](bugs/gaps/operator-4-unheard-time.md) |
| `operator-8` | [operator-8-removal-without-a-majority](bugs/membership/operator-8-removal-without-a-majority.md) |
| `operator-9` | [operator-9-start-on-a-full-disk](bugs/ledger/operator-9-start-on-a-full-disk.md) |
| `operator-10` | [operator-10-deleted-reports-return](bugs/clients/operator-10-deleted-reports-return.md) |
| `operator-11` | [operator-11-gaps-that-never-closed](bugs/gaps/operator-11-gaps-that-never-closed.md) |
| `operator-12` | [operator-11-gaps-that-never-closed](bugs/gaps/operator-11-gaps-that-never-closed.md) |
| `operator-13` | [operator-1-restore](bugs/recovery/operator-1-restore.md), [every-find-monitors](decisions/every-find-monitors.md) |
| `ops-1` | [ops-1-one-format-two-meanings](bugs/upgrades/ops-1-one-format-two-meanings.md) |
| `ops-2` | [ops-2-new-authority-locks-agents-out](bugs/security/ops-2-new-authority-locks-agents-out.md) |
| `ops-3` | [ops-3-backup-put-back-twice](bugs/recovery/ops-3-backup-put-back-twice.md) |
| `ops-4` | [ops-4-webhook-repeats-history](bugs/alerts/ops-4-webhook-repeats-history.md) |
| `ops-5` | [ops-5-advice-on-cluster-time](bugs/clocks/ops-5-advice-on-cluster-time.md) |
| `ops-6` | [ops-6-replaced-together](bugs/membership/ops-6-replaced-together.md), [ops-6b-removed-together](bugs/membership/ops-6b-removed-together.md) |
| `oracle-1` | [cluster-time-starts-behind](bugs/clocks/cluster-time-starts-behind.md) |
| `ordeal-1` | [ordeal-1-peer-of-a-silent-node](bugs/gaps/ordeal-1-peer-of-a-silent-node.md) |
| `ordeal-2` | [ordeal-2-reopened-match-gets-no-gap](bugs/gaps/ordeal-2-reopened-match-gets-no-gap.md), [second-loss-rest](bugs/gaps/second-loss-rest.md) |
| `ordeal-3` | [ordeal-3-copy-expires-with-another](bugs/gaps/ordeal-3-copy-expires-with-another.md), [ordeal-3-short-silence-expires-with-a-long-one](bugs/gaps/ordeal-3-short-silence-expires-with-a-long-one.md) |
| `ordeal-4` | [ordeal-4-open-match-is-cleared](bugs/gaps/ordeal-4-open-match-is-cleared.md) |
| `order-1` | [order-1-two-stores](bugs/stores/order-1-two-stores.md) |
| `order-2` | [order-2-snapshots-and-stores](bugs/stores/order-2-snapshots-and-stores.md) |
| `order-3` | [leads-1-removal-is-no-end](bugs/order/leads-1-removal-is-no-end.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `order-4` | [rules-10-after-the-end](bugs/rules/rules-10-after-the-end.md), [every-find-application](decisions/every-find-application.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `order-42` | [witnesses-on-demand](decisions/witnesses-on-demand.md) |
| `other-sets-edit-keeps-time-unchecked` | [other-sets-edit-keeps-time-unchecked](bugs/gaps/other-sets-edit-keeps-time-unchecked.md) |
| `outage-flagged-restart` | [gaps-after-an-outage](decisions/gaps-after-an-outage.md) |
| `outage-flagged-restore` | [gaps-after-an-outage](decisions/gaps-after-an-outage.md) |
| `outside-1` | [outside-1-waits-for-a-send](bugs/services/outside-1-waits-for-a-send.md) |
| `outside-2` | [outside-2-time-out-response](bugs/services/outside-2-time-out-response.md) |
| `outside-3` | [outside-3-guava-futures](bugs/services/outside-3-guava-futures.md) |
| `outside-4` | [outside-4-enum-case](bugs/rules/outside-4-enum-case.md) |
| `outside-5` | [outside-5-split-batch](bugs/services/outside-5-split-batch.md) |
| `outside-6` | [outside-6-wide-concat](bugs/services/outside-6-wide-concat.md) |
| `outside-7` | [outside-7-first-transaction](bugs/services/outside-7-first-transaction.md) |
| `outside-8` | [outside-8-closed-loader](bugs/agent/outside-8-closed-loader.md) |
| `outside-9` | [bridge-7-rerouted-topic](bugs/services/bridge-7-rerouted-topic.md) |
| `overdue-gap-waits-for-the-ledger` | [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `overflow-is-no-cause-of-the-end` | [overflow-is-no-cause-of-the-end](bugs/actors/overflow-is-no-cause-of-the-end.md) |
| `own-thread-factory-hides-the-giver` | [task-run-by-hand-keeps-an-old-giver](bugs/order/task-run-by-hand-keeps-an-old-giver.md) |
| `page-1` | [page-1-what-the-page-got-wrong](bugs/clients/page-1-what-the-page-got-wrong.md) |
| `page-2` | [clients-10-place-in-the-feed](bugs/clients/clients-10-place-in-the-feed.md) |
| `page-3` | [page-1-what-the-page-got-wrong](bugs/clients/page-1-what-the-page-got-wrong.md) |
| `page-4` | [page-1-what-the-page-got-wrong](bugs/clients/page-1-what-the-page-got-wrong.md), [page-12-coverage-and-explanations](bugs/clients/page-12-coverage-and-explanations.md) |
| `page-5` | [page-1-what-the-page-got-wrong](bugs/clients/page-1-what-the-page-got-wrong.md) |
| `page-6` | [page-1-what-the-page-got-wrong](bugs/clients/page-1-what-the-page-got-wrong.md) |
| `page-7` | [page-1-what-the-page-got-wrong](bugs/clients/page-1-what-the-page-got-wrong.md) |
| `page-8` | [page-1-what-the-page-got-wrong](bugs/clients/page-1-what-the-page-got-wrong.md) |
| `page-9` | [page-1-what-the-page-got-wrong](bugs/clients/page-1-what-the-page-got-wrong.md) |
| `page-10` | [page-1-what-the-page-got-wrong](bugs/clients/page-1-what-the-page-got-wrong.md) |
| `page-11` | [page-1-what-the-page-got-wrong](bugs/clients/page-1-what-the-page-got-wrong.md) |
| `page-12` | [page-12-coverage-and-explanations](bugs/clients/page-12-coverage-and-explanations.md) |
| `page-13` | [page-12-coverage-and-explanations](bugs/clients/page-12-coverage-and-explanations.md) |
| `page-14` | [page-12-coverage-and-explanations](bugs/clients/page-12-coverage-and-explanations.md) |
| `page-17` | [page-12-coverage-and-explanations](bugs/clients/page-12-coverage-and-explanations.md) |
| `page-18` | [page-12-coverage-and-explanations](bugs/clients/page-12-coverage-and-explanations.md) |
| `page-19` | [page-12-coverage-and-explanations](bugs/clients/page-12-coverage-and-explanations.md) |
| `page-20` | [page-20-suspect-that-became-a-report](bugs/clients/page-20-suspect-that-became-a-report.md) |
| `page-21` | [page-21-story-moves-under-its-reader](bugs/clients/page-21-story-moves-under-its-reader.md) |
| `page-22` | [page-39-rules-tab](bugs/clients/page-39-rules-tab.md) |
| `page-23` | [page-23-effects-said-to-be-no-trigger](bugs/clients/page-23-effects-said-to-be-no-trigger.md) |
| `page-24` | [page-24-hidden-end-cuts-effects](bugs/clients/page-24-hidden-end-cuts-effects.md) |
| `page-25` | [page-25-older-records-unsaid](bugs/clients/page-25-older-records-unsaid.md) |
| `page-26` | [page-26-all-events-of-an-old-report](bugs/clients/page-26-all-events-of-an-old-report.md) |
| `page-27` | [page-27-same-search-stays-stale](bugs/clients/page-27-same-search-stays-stale.md) |
| `page-28` | [page-28-mute-outlasts-its-end](bugs/clients/page-28-mute-outlasts-its-end.md) |
| `page-29` | [page-29-incident-has-others-times](bugs/clients/page-29-incident-has-others-times.md) |
| `page-30` | [page-30-checked-late-unmarked](bugs/clients/page-30-checked-late-unmarked.md) |
| `page-31` | [page-31-lists-cut-with-no-note](bugs/clients/page-31-lists-cut-with-no-note.md) |
| `page-32` | [page-32-open-gaps-count-parts](bugs/clients/page-32-open-gaps-count-parts.md) |
| `page-33` | [page-33-suspects-search](bugs/clients/page-33-suspects-search.md) |
| `page-34` | [page-34-suspect-leads-to-a-part](bugs/clients/page-34-suspect-leads-to-a-part.md) |
| `page-35` | [page-35-quiet-reports-unmarked](bugs/clients/page-35-quiet-reports-unmarked.md) |
| `page-36` | [page-36-older-page-has-the-first-end](bugs/clients/page-36-older-page-has-the-first-end.md) |
| `page-37` | [page-37-odd-keys](bugs/clients/page-37-odd-keys.md) |
| `page-38` | [page-38-archived-silence](bugs/gaps/page-38-archived-silence.md) |
| `page-39` | [page-39-rules-tab](bugs/clients/page-39-rules-tab.md) |
| `page-40` | [page-40-catalog-filter](bugs/clients/page-40-catalog-filter.md) |
| `page-41` | [page-20-suspect-that-became-a-report](bugs/clients/page-20-suspect-that-became-a-report.md) |
| `page-42` | [page-42-narrow-screens](bugs/clients/page-42-narrow-screens.md) |
| `page-43` | [page-43-found-gone-unlabelled](bugs/clients/page-43-found-gone-unlabelled.md) |
| `page-44` | [page-44-busy-actors-verdicts](bugs/clients/page-44-busy-actors-verdicts.md) |
| `page-45` | [page-45-cleared-set](bugs/clients/page-45-cleared-set.md), [page-contradicts-its-chains](bugs/clients/page-contradicts-its-chains.md) |
| `page-46` | [page-46-blank-screens-and-lost-place](bugs/clients/page-46-blank-screens-and-lost-place.md) |
| `page-47` | [page-47-demo-ignores-tmpdir](bugs/clients/page-47-demo-ignores-tmpdir.md) |
| `page-48` | [page-contradicts-its-chains](bugs/clients/page-contradicts-its-chains.md) |
| `page-49` | [a-chain-as-a-list](decisions/a-chain-as-a-list.md) |
| `page-50` | [page-50](bugs/gaps/page-50.md), [which-deploy-brought-it](decisions/which-deploy-brought-it.md) |
| `page-51` | [page-51](bugs/clients/page-51.md) |
| `page-52` | [page-52](bugs/clients/page-52.md) |
| `page-53` | [page-53](bugs/gaps/page-53.md) |
| `page-54` | [page-54](bugs/clients/page-54.md) |
| `page-55` | [page-55](bugs/clients/page-55.md) |
| `page-56` | [page-56](bugs/clients/page-56.md) |
| `page-57` | [page-57](bugs/clients/page-57.md) |
| `page-58` | [page-58](bugs/clients/page-58.md) |
| `page-59` | [page-59](bugs/clients/page-59.md) |
| `page-60` | [page-60](bugs/clients/page-60.md) |
| `page-61` | [page-61](bugs/clients/page-61.md) |
| `page-62` | [page-62](bugs/clients/page-62.md) |
| `page-63` | [page-63](bugs/clients/page-63.md) |
| `page-64` | [page-64](bugs/clients/page-64.md) |
| `page-leads-to-no-deploy` | [links-from-the-pager](decisions/links-from-the-pager.md), [which-deploy-brought-it](decisions/which-deploy-brought-it.md) |
| `parsing-error` | [parsing-error-answer-was-no-exit](bugs/services/parsing-error-answer-was-no-exit.md) |
| `passivation-receives-a-stashed-command` | [passivation-receives-a-stashed-command](bugs/actors/passivation-receives-a-stashed-command.md) |
| `pause-is-one-row` | [left-too-high](bugs/gaps/left-too-high.md), [checks-that-allow-more-than-their-reason](bugs/tests/checks-that-allow-more-than-their-reason.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `pekko-2` | [pekko-2-cell](bugs/tests/pekko-2-cell.md), [pekko-2](decisions/pekko-2.md) |
| `persists-causes-no-compensation` | [persists-is-a-cause](decisions/persists-is-a-cause.md) |
| `persists-causes-no-publication` | [persists-is-a-cause](decisions/persists-is-a-cause.md) |
| `persists-causes-no-reply` | [persists-is-a-cause](decisions/persists-is-a-cause.md) |
| `pipeline-with-no-join-is-unchecked` | [every-find-application](decisions/every-find-application.md), [finds-that-never-ran](decisions/finds-that-never-ran.md), [joins-through-shared-state](decisions/joins-through-shared-state.md), [short-path-for-pipelines](decisions/short-path-for-pipelines.md) |
| `plugin-loses-the-writer` | [plugin-loses-the-writer](bugs/stores/plugin-loses-the-writer.md) |
| `plugins-tasks-leave-the-applications-executor` | [plugins-tasks-leave-the-applications-executor](bugs/stores/plugins-tasks-leave-the-applications-executor.md) |
| `polled-future` | [polled-future](bugs/futures/polled-future.md) |
| `post-1` | [post-1-webhook-keeps-a-refused-item](bugs/alerts/post-1-webhook-keeps-a-refused-item.md) |
| `post-2` | [post-2-two-webhooks-on-one-cursor](bugs/alerts/post-2-two-webhooks-on-one-cursor.md) |
| `press-1` | [collections-crowd-a-slice](bugs/overload/collections-crowd-a-slice.md) |
| `press-2` | [chains-of-a-failed-batch](bugs/overload/chains-of-a-failed-batch.md) |
| `press-3` | [lists-of-literals](bugs/overload/lists-of-literals.md) |
| `press-4` | [search-past-a-wildcard](bugs/overload/search-past-a-wildcard.md) |
| `press-5` | [story-of-large-events](bugs/overload/story-of-large-events.md) |
| `press-7` | [two-deaths-in-a-burst](bugs/overload/two-deaths-in-a-burst.md) |
| `process-logger-is-a-root` | [process-logger-is-a-root](bugs/order/process-logger-is-a-root.md) |
| `public-1` | [public-1-fatal-errors](bugs/actors/public-1-fatal-errors.md) |
| `public-2` | [public-2-unrecorded-events](bugs/actors/public-2-unrecorded-events.md) |
| `public-3` | [public-3-periodic-runs](bugs/futures/public-3-periodic-runs.md) |
| `public-4` | [tentative-steps](decisions/tentative-steps.md) |
| `public-5` | [public-5-broken-text](bugs/rules/public-5-broken-text.md), [public-5b-texts-with-one-hash](bugs/rules/public-5b-texts-with-one-hash.md), [public-5d-entities-with-one-hash](bugs/rules/public-5d-entities-with-one-hash.md) |
| `public-6` | [public-6-throw-before-a-write](bugs/actors/public-6-throw-before-a-write.md) |
| `public-7` | [public-7-security-manager](bugs/agent/public-7-security-manager.md) |
| `public-8` | [collections-in-rules](decisions/collections-in-rules.md) |
| `public-9` | [audit-of-0.6.0](decisions/audit-of-0.6.0.md), [every-find-application](decisions/every-find-application.md), [one-controller](decisions/one-controller.md) |
| `queued-value-is-not-read` | [queued-value-is-not-read](bugs/services/queued-value-is-not-read.md) |
| `quick-child-of-a-scope-is-joined` | [quick-child-of-a-scope-is-joined](bugs/order/quick-child-of-a-scope-is-joined.md) |
| `quick-reply-hides-a-forgotten-join` | [quick-reply-hides-a-forgotten-join](bugs/order/quick-reply-hides-a-forgotten-join.md) |
| `quick-reply-hides-a-forgotten-wait` | [quick-reply-hides-a-forgotten-wait](bugs/futures/quick-reply-hides-a-forgotten-wait.md) |
| `quick-reply-is-no-cause-in-a-route` | [quick-reply-is-no-cause-in-a-route](bugs/futures/quick-reply-is-no-cause-in-a-route.md) |
| `quiet-reports-page-on-return` | [quiet-reports-page-on-return](bugs/recovery/quiet-reports-page-on-return.md) |
| `quorum-1` | [history-5-leader-out-of-touch](bugs/ledger/history-5-leader-out-of-touch.md), [audit-of-0.6.0](decisions/audit-of-0.6.0.md), [every-find-monitors](decisions/every-find-monitors.md) |
| `quorum-3` | [quorum-3-leader-cannot-be-called](bugs/ledger/quorum-3-leader-cannot-be-called.md) |
| `quorum-4` | [quorum-4-one-follower-can-call](bugs/ledger/quorum-4-one-follower-can-call.md) |
| `record-1` | [record-1-growing-clock-error](bugs/clocks/record-1-growing-clock-error.md) |
| `record-2` | [record-2-steps-under-an-old-plan](bugs/rules/record-2-steps-under-an-old-plan.md) |
| `record-3` | [record-3-pushed-clock](bugs/clocks/record-3-pushed-clock.md) |
| `record-4` | [record-4-report-changes-with-no-match](bugs/ledger/record-4-report-changes-with-no-match.md) |
| `record-5` | [record-5-own-partner](bugs/order/record-5-own-partner.md) |
| `record-6` | [record-6-edits-pile-up](bugs/rules/record-6-edits-pile-up.md) |
| `record-7` | [K6b-what-a-report-takes-on-trust](bugs/order/K6b-what-a-report-takes-on-trust.md) |
| `record-from-a-queue-is-no-cause` | [record-from-a-queue-is-no-cause](bugs/services/record-from-a-queue-is-no-cause.md) |
| `record-omits-a-field-read-anew` | [record-omits-a-field-read-anew](bugs/security/record-omits-a-field-read-anew.md) |
| `recovered-delivery-loses-its-cause` | [recovered-delivery-loses-its-cause](bugs/actors/recovered-delivery-loses-its-cause.md) |
| `recovered-event-was-never-persisted` | [recovered-event-was-never-persisted](bugs/services/recovered-event-was-never-persisted.md) |
| `recovery-overtakes-its-confirmation` | [recovery-overtakes-its-confirmation](bugs/services/recovery-overtakes-its-confirmation.md) |
| `recovery-undoes-a-revocation` | [recovery-undoes-a-revocation](bugs/recovery/recovery-undoes-a-revocation.md) |
| `refused-agent-hides-a-race` | [refused-agent-hides-a-race](bugs/upgrades/refused-agent-hides-a-race.md) |
| `relay-1` | [relay-1-stash-behind-an-interceptor](bugs/actors/relay-1-stash-behind-an-interceptor.md) |
| `relay-2` | [relay-2-router-with-an-mdc](bugs/actors/relay-2-router-with-an-mdc.md) |
| `relay-3` | [relay-3-old-grpc-context](bugs/services/relay-3-old-grpc-context.md) |
| `relay-4` | [relay-4-buffered-command](bugs/actors/relay-4-buffered-command.md) |
| `relay-5` | [relay-5-task-in-another-package](bugs/actors/relay-5-task-in-another-package.md) |
| `relay-6` | [relay-6-promise-before-a-stash](bugs/actors/relay-6-promise-before-a-stash.md) |
| `relay-7` | [relay-7-promise-of-a-busy-handler](bugs/actors/relay-7-promise-of-a-busy-handler.md) |
| `reliable-delivery-hides-causes` | [reliable-delivery](decisions/reliable-delivery.md) |
| `removed-race-names-both-events` | [removed-race-names-both-events](bugs/clients/removed-race-names-both-events.md) |
| `repeated-add-brings-back-a-webhook` | [repeated-add-brings-back-a-webhook](bugs/clients/repeated-add-brings-back-a-webhook.md) |
| `replayed-value-is-forgotten` | [replayed-value-is-forgotten](bugs/order/replayed-value-is-forgotten.md) |
| `replicated-event-loses-its-cause` | [replicated-event-loses-its-past](bugs/actors/replicated-event-loses-its-past.md) |
| `replicated-event-loses-its-past` | [replicated-event-loses-its-past](bugs/actors/replicated-event-loses-its-past.md) |
| `rest-1` | [rest-1-slow-monitor-stays-out](bugs/overload/rest-1-slow-monitor-stays-out.md) |
| `restart-backoff` | [restart-backoff](bugs/actors/restart-backoff.md) |
| `restart-in-a-long-mailbox` | [restart-in-a-long-mailbox](bugs/overload/restart-in-a-long-mailbox.md) |
| `restart-makes-old-gaps-fresh` | [restart-makes-old-gaps-fresh](bugs/clients/restart-makes-old-gaps-fresh.md) |
| `restore-doubts-checked-time` | [restore-doubts-checked-time](bugs/recovery/restore-doubts-checked-time.md) |
| `restore-forgets-an-unjoined-container` | [witness-misses-unjoined-containers](bugs/gaps/witness-misses-unjoined-containers.md) |
| `restore-undoes-a-revocation` | [restore-undoes-a-revocation](bugs/security/restore-undoes-a-revocation.md) |
| `restore-undoes-a-tools-revocation` | [restore-undoes-a-tools-revocation](bugs/security/restore-undoes-a-tools-revocation.md) |
| `restore-undoes-anothers-revocation` | [restore-undoes-a-tools-revocation](bugs/security/restore-undoes-a-tools-revocation.md) |
| `retention-hides-an-unjoined-container` | [witness-misses-unjoined-containers](bugs/gaps/witness-misses-unjoined-containers.md) |
| `retention-undoes-a-later-limit` | [retention-undoes-a-later-limit](bugs/clients/retention-undoes-a-later-limit.md) |
| `retry-1` | [retry-1-stashed-kafka-record](bugs/services/retry-1-stashed-kafka-record.md) |
| `retry-2` | [retry-2-cache-miss-before-a-stash](bugs/futures/retry-2-cache-miss-before-a-stash.md) |
| `retry-3` | [retry-3-reused-completer](bugs/agent/retry-3-reused-completer.md) |
| `retry-4` | [retry-4-when-all-complete](bugs/futures/retry-4-when-all-complete.md) |
| `retry-5` | [retry-5-listenable-future-task](bugs/futures/retry-5-listenable-future-task.md) |
| `retry-6` | [retry-6-sequential-executor](bugs/futures/retry-6-sequential-executor.md) |
| `returned-regression-stays-resolved` | [quiet-reports-page-on-return](bugs/recovery/quiet-reports-page-on-return.md) |
| `returning-monitor-doubts-checked-time` | [restore-doubts-checked-time](bugs/recovery/restore-doubts-checked-time.md) |
| `returning-monitor-keeps-its-reports` | [returning-monitor-keeps-its-reports](bugs/recovery/returning-monitor-keeps-its-reports.md) |
| `returning-monitor-removes-a-moved-rule` | [returning-monitor-removes-a-moved-rule](bugs/recovery/returning-monitor-removes-a-moved-rule.md) |
| `returning-report-loses-its-chain` | [returning-report-loses-its-chain](bugs/recovery/returning-report-loses-its-chain.md) |
| `review-1` | [review-1-rejoin-that-never-ends](bugs/ledger/review-1-rejoin-that-never-ends.md) |
| `review-2` | [operator-3-old-consent](bugs/recovery/operator-3-old-consent.md) |
| `review-3` | [review-3-state-fills-the-heap](bugs/overload/review-3-state-fills-the-heap.md) |
| `review-4` | [review-4-many-silent-nodes](bugs/overload/review-4-many-silent-nodes.md) |
| `review-5` | [review-5-scripts-lost-their-two-hours](bugs/tests/review-5-scripts-lost-their-two-hours.md) |
| `revoked-agent-still-sends` | [revoked-agent-still-sends](bugs/security/revoked-agent-still-sends.md) |
| `revoked-reader-gets-later-report` | [revoked-reader-gets-later-report](bugs/security/revoked-reader-gets-later-report.md) |
| `rule-changes-the-application` | [rule-changes-the-application](bugs/rules/rule-changes-the-application.md) |
| `rules-1` | [rules-1-simple-names](bugs/rules/rules-1-simple-names.md), [rules-1b-a-folder-too-large](bugs/rules/rules-1b-a-folder-too-large.md) |
| `rules-2` | [rules-2-object-in-tests](bugs/rules/rules-2-object-in-tests.md) |
| `rules-3` | [rules-3-value-in-an-option](bugs/rules/rules-3-value-in-an-option.md) |
| `rules-4` | [connectors-6-records-that-were-owed](bugs/actors/connectors-6-records-that-were-owed.md) |
| `rules-5` | [rules-5-entity-path](bugs/rules/rules-5-entity-path.md) |
| `rules-6` | [rules-6-composed-literals](bugs/rules/rules-6-composed-literals.md) |
| `rules-7` | [stress-3-costly-rule](bugs/overload/stress-3-costly-rule.md) |
| `rules-8` | [rules-8-wrong-kinds](bugs/actors/rules-8-wrong-kinds.md) |
| `rules-9` | [rules-8-wrong-kinds](bugs/actors/rules-8-wrong-kinds.md) |
| `rules-10` | [rules-10-after-the-end](bugs/rules/rules-10-after-the-end.md) |
| `rules-11` | [verdicts-leads](bugs/order/verdicts-leads.md), [rules-10-after-the-end](bugs/rules/rules-10-after-the-end.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `rules-12` | [rules-12-framework-traffic](bugs/actors/rules-12-framework-traffic.md) |
| `runaway-key` | [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `runaway-leap` | [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md), [runaway-work](decisions/runaway-work.md) |
| `runaway-reading` | [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `runaway-slice` | [every-find-monitors](decisions/every-find-monitors.md) |
| `runaway-stall` | [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `runaway-story` | [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `running-fiber-hides-a-forgotten-join` | [running-fiber-hides-a-forgotten-join](bugs/order/running-fiber-hides-a-forgotten-join.md) |
| `scala-3` | [late-2-scala-3](bugs/agent/late-2-scala-3.md), [scala-3-queue-loses-its-past](bugs/agent/scala-3-queue-loses-its-past.md) |
| `scheduler-of-one-thread-loses-its-order` | [scheduler-of-one-thread-loses-its-order](bugs/order/scheduler-of-one-thread-loses-its-order.md) |
| `scope-counts-other-services-steps` | [scope-counts-other-services-steps](bugs/rules/scope-counts-other-services-steps.md) |
| `second-loss` | [second-loss-rest](bugs/gaps/second-loss-rest.md), [second-loss](bugs/gaps/second-loss.md) |
| `second-of-two-never-rejoins` | [second-of-two-never-rejoins](bugs/ledger/second-of-two-never-rejoins.md) |
| `second-restore-reuses-ids` | [second-restore-reuses-ids](bugs/recovery/second-restore-reuses-ids.md) |
| `seed-770450` | [rare-seeds](bugs/gaps/rare-seeds.md), [old-futures-on-a-path](decisions/old-futures-on-a-path.md), [restoring-the-tests](decisions/restoring-the-tests.md) |
| `seed-9100177` | [seed-9100177-two-failures-cost-a-gap](bugs/gaps/seed-9100177-two-failures-cost-a-gap.md) |
| `seed-3800012128` | [rare-seeds](bugs/gaps/rare-seeds.md) |
| `seed-3800030785` | [rare-seeds](bugs/gaps/rare-seeds.md) |
| `seed-8000004380` | [restoring-the-tests](decisions/restoring-the-tests.md) |
| `seed-12400003313` | [rare-seeds](bugs/gaps/rare-seeds.md), [saying-why](decisions/saying-why.md) |
| `seed-12400003823` | [rare-seeds](bugs/gaps/rare-seeds.md) |
| `seed-100000002512` | [missing-suspects](bugs/gaps/missing-suspects.md), [three-checks-restored](decisions/three-checks-restored.md) |
| `seed-100000007465` | [missing-suspects](bugs/gaps/missing-suspects.md), [three-checks-restored](decisions/three-checks-restored.md) |
| `seed-100000008579` | [missing-suspects](bugs/gaps/missing-suspects.md), [three-checks-restored](decisions/three-checks-restored.md) |
| `seed-100000008863` | [rare-seeds](bugs/gaps/rare-seeds.md), [unrelated-rare](bugs/gaps/unrelated-rare.md), [restored-tests-checked](decisions/restored-tests-checked.md), [restoring-the-tests](decisions/restoring-the-tests.md), [three-checks-restored](decisions/three-checks-restored.md) |
| `seed-140010059774` | [rare-seeds](bugs/gaps/rare-seeds.md) |
| `seed-140010066681` | [rare-seeds](bugs/gaps/rare-seeds.md) |
| `seed-140010085852` | [rare-seeds](bugs/gaps/rare-seeds.md) |
| `seed-140030007698` | [rare-seeds](bugs/gaps/rare-seeds.md), [restored-tests-checked](decisions/restored-tests-checked.md), [restoring-the-tests](decisions/restoring-the-tests.md), [three-checks-restored](decisions/three-checks-restored.md) |
| `seed-140030022207` | [miss-after-early-read](bugs/rules/miss-after-early-read.md) |
| `seed-150000000239` | [rare-seeds](bugs/gaps/rare-seeds.md), [unrelated-rare](bugs/gaps/unrelated-rare.md) |
| `seed-150010015207` | [rare-seeds](bugs/gaps/rare-seeds.md) |
| `seed-150010040817` | [rare-seeds](bugs/gaps/rare-seeds.md) |
| `seed-150010059722` | [rare-seeds](bugs/gaps/rare-seeds.md), [restored-tests-checked](decisions/restored-tests-checked.md) |
| `seed-150010075194` | [rare-seeds](bugs/gaps/rare-seeds.md), [restored-tests-checked](decisions/restored-tests-checked.md), [restoring-the-tests](decisions/restoring-the-tests.md), [three-checks-restored](decisions/three-checks-restored.md) |
| `seed-160010000820` | [rare-seeds](bugs/gaps/rare-seeds.md) |
| `seed-160178000385` | [waits-add-up](bugs/gaps/waits-add-up.md) |
| `seed-160400000203` | [seed-160400000203-counted-twice](bugs/clients/seed-160400000203-counted-twice.md) |
| `seed-166010000833` | [seed-166010000833-suspect-replaced](bugs/gaps/seed-166010000833-suspect-replaced.md) |
| `seed-166010001265` | [late-pass-kept-its-stop](bugs/gaps/late-pass-kept-its-stop.md) |
| `seed-166012000057` | [missing-suspects](bugs/gaps/missing-suspects.md), [rare-seeds](bugs/gaps/rare-seeds.md) |
| `seed-167015002547` | [early-read-the-whole-kind](bugs/rules/early-read-the-whole-kind.md) |
| `seed-167400004629` | [rare-seeds](bugs/gaps/rare-seeds.md), [saying-why](decisions/saying-why.md) |
| `seed-190000000213` | [unrelated-rare](bugs/gaps/unrelated-rare.md), [restored-tests-checked](decisions/restored-tests-checked.md), [restoring-the-tests](decisions/restoring-the-tests.md) |
| `seed-196100000184` | [rare-seeds](bugs/gaps/rare-seeds.md) |
| `seed-196100001276` | [restored-tests-checked](decisions/restored-tests-checked.md) |
| `seed-5000000404528` | [spoilt-crossings-campaign](bugs/services/spoilt-crossings-campaign.md) |
| `seed-5000000501943` | [spoilt-crossings-campaign](bugs/services/spoilt-crossings-campaign.md) |
| `seed-5000000704575` | [spoilt-crossings-campaign](bugs/services/spoilt-crossings-campaign.md) |
| `seed-7160200001662` | [archive-answer-hides-a-recent-write](bugs/gaps/archive-answer-hides-a-recent-write.md) |
| `seed-7160200300159` | [archive-rounds](bugs/gaps/archive-rounds.md), [rare-seeds](bugs/gaps/rare-seeds.md) |
| `seed-7180100001391` | [count-that-waits-beside-another](bugs/rules/count-that-waits-beside-another.md) |
| `seen-1` | [seen-1-folds-under-through](bugs/futures/seen-1-folds-under-through.md) |
| `seen-2` | [seen-2-caught-throw](bugs/actors/seen-2-caught-throw.md) |
| `seen-3` | [hooks-6b-late-stashes](bugs/actors/hooks-6b-late-stashes.md) |
| `seen-4` | [edges-of-pools-and-scopes](bugs/futures/edges-of-pools-and-scopes.md) |
| `seen-5` | [edges-of-pools-and-scopes](bugs/futures/edges-of-pools-and-scopes.md) |
| `seen-6` | [seen-6-gate-misses-a-hand-off](bugs/gate/seen-6-gate-misses-a-hand-off.md) |
| `seen-7` | [hooks-6b-late-stashes](bugs/actors/hooks-6b-late-stashes.md) |
| `sequence-ignores-a-writer-with-no-agent` | [sequence-ignores-a-writer-with-no-agent](bugs/stores/sequence-ignores-a-writer-with-no-agent.md) |
| `sequential-executor-forgets-futures` | [sequential-executor-forgets-futures](bugs/order/sequential-executor-forgets-futures.md) |
| `services-1` | [services-1-calls](bugs/services/services-1-calls.md), [services-1d-beside-a-busy-disk](bugs/tests/services-1d-beside-a-busy-disk.md) |
| `services-2` | [services-2-stream-sources](bugs/services/services-2-stream-sources.md) |
| `services-faults` | [checks-that-passed-on-too-little](bugs/tests/checks-that-passed-on-too-little.md), [every-find-application](decisions/every-find-application.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `services-late-callback` | [housekeeping-made-suspects](bugs/order/housekeeping-made-suspects.md) |
| `services-linked-grpc` | [every-find-monitors](decisions/every-find-monitors.md) |
| `services-linked-http` | [every-find-monitors](decisions/every-find-monitors.md) |
| `services-linked-jdk-http` | [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `services-load` | [audit-of-0.6.0](decisions/audit-of-0.6.0.md), [cold-monitors](decisions/cold-monitors.md), [every-find-application](decisions/every-find-application.md), [every-find-monitors](decisions/every-find-monitors.md) |
| `services-new-topic` | [every-find-monitors](decisions/every-find-monitors.md) |
| `services-no-acks` | [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `services-notifying` | [unknown-partner-passed-for-a-root](bugs/services/unknown-partner-passed-for-a-root.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `services-overlapping` | [unknown-partner-passed-for-a-root](bugs/services/unknown-partner-passed-for-a-root.md), [audit-of-0.6.0](decisions/audit-of-0.6.0.md), [every-find-monitors](decisions/every-find-monitors.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `services-own-queue` | [every-find-monitors](decisions/every-find-monitors.md) |
| `services-replay` | [services-replay](bugs/gaps/services-replay.md) |
| `services-stream` | [audit-of-0.6.0](decisions/audit-of-0.6.0.md), [every-find-monitors](decisions/every-find-monitors.md) |
| `services-third-party` | [audit-of-0.6.0](decisions/audit-of-0.6.0.md), [every-find-monitors](decisions/every-find-monitors.md) |
| `services-traced` | [every-find-monitors](decisions/every-find-monitors.md) |
| `services-two-brokers` | [every-find-monitors](decisions/every-find-monitors.md) |
| `services-two-readers` | [every-find-monitors](decisions/every-find-monitors.md) |
| `servlet-thread-orders-its-requests` | [servlet-thread-orders-its-requests](bugs/order/servlet-thread-orders-its-requests.md) |
| `set-admin-names-any-author` | [set-admin-names-any-author](bugs/security/set-admin-names-any-author.md) |
| `set-admin-reads-a-hashed-field` | [set-admin-reads-a-hashed-field](bugs/security/set-admin-reads-a-hashed-field.md) |
| `set-admin-unhashes-another-sets-show` | [set-admin-unhashes-another-sets-show](bugs/security/set-admin-unhashes-another-sets-show.md) |
| `shed-1` | [shed-1-hot-key-near-a-start](bugs/gaps/shed-1-hot-key-near-a-start.md) |
| `shelf-1` | [shelf-1-short-disk-is-never-steady](bugs/membership/shelf-1-short-disk-is-never-steady.md) |
| `shelf-2` | [shelf-2-story-shows-one-race-of-several](bugs/rules/shelf-2-story-shows-one-race-of-several.md) |
| `shelf-3` | [shelf-3-replaced-member-without-a-vote](bugs/membership/shelf-3-replaced-member-without-a-vote.md) |
| `shift-1` | [shift-1-absence-forgets-writes](bugs/stores/shift-1-absence-forgets-writes.md) |
| `shift-2` | [shift-2-leaving-with-the-only-copies](bugs/membership/shift-2-leaving-with-the-only-copies.md) |
| `shift-3` | [shift-2-leaving-with-the-only-copies](bugs/membership/shift-2-leaving-with-the-only-copies.md) |
| `shift-4` | [shift-2-leaving-with-the-only-copies](bugs/membership/shift-2-leaving-with-the-only-copies.md) |
| `shift-5` | [shift-5-skip-blames-another-jvm](bugs/stores/shift-5-skip-blames-another-jvm.md) |
| `shift-6` | [ops-6b-removed-together](bugs/membership/ops-6b-removed-together.md), [audit-of-0.6.0](decisions/audit-of-0.6.0.md), [every-find-monitors](decisions/every-find-monitors.md) |
| `shift-7` | [shift-7-takeover-through-an-outage](bugs/membership/shift-7-takeover-through-an-outage.md) |
| `sibling-restart-is-not-caused` | [sibling-restart-is-not-caused](bugs/actors/sibling-restart-is-not-caused.md) |
| `skew-1` | [skew-1-slewed-leader-moves-deadlines](bugs/clocks/skew-1-slewed-leader-moves-deadlines.md) |
| `skew-2` | [skew-2-new-leader-keeps-its-doubt](bugs/clocks/skew-2-new-leader-keeps-its-doubt.md) |
| `skew-3` | [skew-3-outage-of-no-length](bugs/clocks/skew-3-outage-of-no-length.md) |
| `skew-4` | [skew-4-spool-keeps-stale-times](bugs/clocks/skew-4-spool-keeps-stale-times.md) |
| `skew-5` | [skew-5-stepped-clock-ages-a-write](bugs/clocks/skew-5-stepped-clock-ages-a-write.md) |
| `skew-6` | [skew-6-frozen-before-joining](bugs/clocks/skew-6-frozen-before-joining.md) |
| `skew-7` | [skew-7-exit-after-a-freeze](bugs/gaps/skew-7-exit-after-a-freeze.md) |
| `skew-8` | [skew-8-story-hides-misdated-events](bugs/clocks/skew-8-story-hides-misdated-events.md) |
| `skew-9` | [skew-9-suspended-monitors](bugs/clocks/skew-9-suspended-monitors.md) |
| `slack-1` | [one-controller](decisions/one-controller.md) |
| `sleeping-fibers-hide-races` | [sleeping-fibers-hide-races](bugs/order/sleeping-fibers-hide-races.md) |
| `slow-after-takeover` | [checks-that-allow-more-than-their-reason](bugs/tests/checks-that-allow-more-than-their-reason.md), [shares-by-speed](decisions/shares-by-speed.md) |
| `slow-flood` | [tentative-steps-in-the-engine](decisions/tentative-steps-in-the-engine.md) |
| `slow-forbidden` | [tentative-steps-in-the-engine](decisions/tentative-steps-in-the-engine.md) |
| `slow-held` | [tentative-steps-in-the-engine](decisions/tentative-steps-in-the-engine.md) |
| `slow-held-hot` | [tentative-steps-in-the-engine](decisions/tentative-steps-in-the-engine.md) |
| `slow-uplink-loses-records` | [every-find-monitors](decisions/every-find-monitors.md), [times-bounded-from-both-sides](decisions/times-bounded-from-both-sides.md) |
| `soak-1` | [soak-1-verifier-skips-a-twin](bugs/tests/soak-1-verifier-skips-a-twin.md) |
| `soak-2` | [soak-2-replay-waits-for-a-dropped-slice](bugs/overload/soak-2-replay-waits-for-a-dropped-slice.md) |
| `soak-3` | [soak-3-late-stop-left-out](bugs/order/soak-3-late-stop-left-out.md) |
| `source-of-a-done-future-hides-a-race` | [source-of-a-done-future-hides-a-race](bugs/services/source-of-a-done-future-hides-a-race.md) |
| `spill-1` | [spill-1-copies-leave-no-room](bugs/gaps/spill-1-copies-leave-no-room.md) |
| `spring-async` | [spring-async](bugs/order/spring-async.md) |
| `stamp-in-grpc-trailers` | [stamp-in-grpc-trailers](bugs/services/stamp-in-grpc-trailers.md) |
| `store-1` | [operator-10-deleted-reports-return](bugs/clients/operator-10-deleted-reports-return.md) |
| `store-2` | [store-2-webhook-reopens-a-gap](bugs/alerts/store-2-webhook-reopens-a-gap.md) |
| `store-3` | [store-3-upgrade-drops-state](bugs/upgrades/store-3-upgrade-drops-state.md) |
| `store-4` | [store-4-webhook-counts-taken-as-lost](bugs/alerts/store-4-webhook-counts-taken-as-lost.md) |
| `storm-1` | [storm-1-killed-as-it-joins](bugs/gaps/storm-1-killed-as-it-joins.md) |
| `strain-1` | [strain-1-own-actors](bugs/order/strain-1-own-actors.md) |
| `strain-2` | [core-4d-peer-left-in-unread-time](bugs/gaps/core-4d-peer-left-in-unread-time.md), [audit-of-0.6.0](decisions/audit-of-0.6.0.md), [peers-in-the-ledger](decisions/peers-in-the-ledger.md) |
| `strain-3` | [strain-3-races-after-a-peer](bugs/gaps/strain-3-races-after-a-peer.md) |
| `strain-4` | [strain-4-end-within-an-outage](bugs/gaps/strain-4-end-within-an-outage.md) |
| `strain-5` | [strain-5-old-journal-doubts-races](bugs/stores/strain-5-old-journal-doubts-races.md) |
| `stranger-blocks-a-recovery` | [advice-to-recover-without-a-running-monitor](bugs/recovery/advice-to-recover-without-a-running-monitor.md) |
| `stream-ends` | [ends-of-streams](decisions/ends-of-streams.md) |
| `stress-1` | [stress-1-room-never-came-back](bugs/overload/stress-1-room-never-came-back.md) |
| `stress-2` | [stress-2-agents-lock-each-other-out](bugs/agent/stress-2-agents-lock-each-other-out.md) |
| `stress-3` | [stress-3-costly-rule](bugs/overload/stress-3-costly-rule.md) |
| `stress-4` | [stress-4-newest-batches-dropped](bugs/overload/stress-4-newest-batches-dropped.md) |
| `strict-other-service` | [strict-other-service](bugs/rules/strict-other-service.md) |
| `suggest-drops-a-race-unsaid` | [suggest-drops-a-race-unsaid](bugs/rules/suggest-drops-a-race-unsaid.md) |
| `suggest-hides-a-refused-method` | [suggest-hides-a-refused-method](bugs/rules/suggest-hides-a-refused-method.md) |
| `suggest-says-always-of-a-broken-rule` | [suggest-says-always-of-a-broken-rule](bugs/rules/suggest-says-always-of-a-broken-rule.md) |
| `suggest-understates-the-longest-time` | [suggest-understates-the-longest-time](bugs/rules/suggest-understates-the-longest-time.md) |
| `summary-denies-an-earlier-event` | [summary-denies-an-earlier-event](bugs/rules/summary-denies-an-earlier-event.md) |
| `switch-hides-the-past-from-trials` | [switch-hides-the-past-from-trials](bugs/rules/switch-hides-the-past-from-trials.md) |
| `tally-1` | [tally-1-late-writes-missed](bugs/stores/tally-1-late-writes-missed.md) |
| `tally-2` | [tally-2-monitored-peer-left-behind](bugs/gaps/tally-2-monitored-peer-left-behind.md) |
| `task-on-a-servers-pool` | [task-on-a-servers-pool](bugs/order/task-on-a-servers-pool.md) |
| `task-run-by-hand-keeps-an-old-giver` | [task-run-by-hand-keeps-an-old-giver](bugs/order/task-run-by-hand-keeps-an-old-giver.md) |
| `teams` | [audit-of-0.6.0](decisions/audit-of-0.6.0.md) |
| `tell-1` | [tell-1-held-gap-set-aside](bugs/alerts/tell-1-held-gap-set-aside.md) |
| `tell-2` | [tell-2-gateway-stays-with-a-removed-monitor](bugs/clients/tell-2-gateway-stays-with-a-removed-monitor.md) |
| `tell-3` | [tell-3-figures-that-outlive-an-edit](bugs/alerts/tell-3-figures-that-outlive-an-edit.md), [tell-3-renamed-variables](bugs/alerts/tell-3-renamed-variables.md) |
| `tell-4` | [tell-3-figures-that-outlive-an-edit](bugs/alerts/tell-3-figures-that-outlive-an-edit.md) |
| `tell-5` | [tell-5-gate-drops-variables](bugs/gate/tell-5-gate-drops-variables.md) |
| `tell-6` | [tell-6-one-refusal-gives-up](bugs/alerts/tell-6-one-refusal-gives-up.md) |
| `tell-7` | [rows-that-stay-open](bugs/clients/rows-that-stay-open.md), [tell-7-gate-misses-an-unheard-jvm](bugs/gate/tell-7-gate-misses-an-unheard-jvm.md), [tell-7b-jvm-with-no-agent](bugs/gate/tell-7b-jvm-with-no-agent.md) |
| `tell-8` | [tell-8-feed-skips-at-a-new-vote](bugs/clients/tell-8-feed-skips-at-a-new-vote.md) |
| `tell-9` | [tell-9-failed-disks-pass-for-up](bugs/ledger/tell-9-failed-disks-pass-for-up.md) |
| `tell-10` | [tell-5-gate-drops-variables](bugs/gate/tell-5-gate-drops-variables.md), [audit-of-0.6.0](decisions/audit-of-0.6.0.md) |
| `tell-11` | [tell-11-null-in-a-rule-test](bugs/rules/tell-11-null-in-a-rule-test.md) |
| `thaw-1` | [thaw-1-feed-never-ends](bugs/recovery/thaw-1-feed-never-ends.md) |
| `thaw-2` | [thaw-2-stuttering-leader](bugs/clocks/thaw-2-stuttering-leader.md) |
| `thaw-3` | [thaw-3-all-monitors-frozen](bugs/clocks/thaw-3-all-monitors-frozen.md) |
| `tide-1` | [tide-1-slow-answer-hides-a-freeze](bugs/clocks/tide-1-slow-answer-hides-a-freeze.md) |
| `tide-2` | [tide-2-frozen-monitor-misdates-a-node](bugs/clocks/tide-2-frozen-monitor-misdates-a-node.md) |
| `tide-3` | [tide-3-gone-after-a-restart](bugs/actors/tide-3-gone-after-a-restart.md) |
| `tide-4` | [tide-4-write-at-an-exit](bugs/stores/tide-4-write-at-an-exit.md) |
| `tide-5` | [tide-5-older-version-of-a-gap](bugs/alerts/tide-5-older-version-of-a-gap.md) |
| `timer-after-a-persist-loses-its-cause` | [timer-after-a-persist-loses-its-cause](bugs/stores/timer-after-a-persist-loses-its-cause.md) |
| `tools-1` | [tools-1-backup-beside-survivors](bugs/recovery/tools-1-backup-beside-survivors.md) |
| `tools-2` | [tools-2-many-switches](bugs/rules/tools-2-many-switches.md) |
| `tools-3` | [tools-3-lost-voters-dismissed](bugs/recovery/tools-3-lost-voters-dismissed.md) |
| `tools-4` | [tools-4-old-rule-switched-on](bugs/upgrades/tools-4-old-rule-switched-on.md) |
| `trial-1` | [finding-an-actor-gone](decisions/finding-an-actor-gone.md) |
| `trial-2` | [finding-an-actor-gone](decisions/finding-an-actor-gone.md) |
| `trial-3` | [finding-an-actor-gone](decisions/finding-an-actor-gone.md) |
| `trial-forgets-a-deleted-nodes-loss` | [trial-forgets-a-deleted-nodes-loss](bugs/rules/trial-forgets-a-deleted-nodes-loss.md) |
| `trial-forgets-a-peer-with-no-agent` | [trial-forgets-a-peer-with-no-agent](bugs/rules/trial-forgets-a-peer-with-no-agent.md) |
| `trial-forgets-the-fifth-outage` | [trial-forgets-the-fifth-outage](bugs/rules/trial-forgets-the-fifth-outage.md) |
| `trial-misses-a-handler-that-hangs` | [trial-misses-a-handler-that-hangs](bugs/agent/trial-misses-a-handler-that-hangs.md) |
| `trial-misses-a-hung-handler-with-no-key` | [trial-misses-a-hung-handler-with-no-key](bugs/agent/trial-misses-a-hung-handler-with-no-key.md) |
| `trial-trusts-a-class-that-no-jvm-has` | [trial-trusts-a-class-that-no-jvm-has](bugs/rules/trial-trusts-a-class-that-no-jvm-has.md) |
| `turn-1` | [turn-1-lone-monitor-removed-early](bugs/membership/turn-1-lone-monitor-removed-early.md) |
| `turn-2` | [turn-2-starved-restart](bugs/overload/turn-2-starved-restart.md) |
| `turns-1` | [turns-1-checked-exceptions](bugs/agent/turns-1-checked-exceptions.md) |
| `turns-2` | [turns-2-what-the-holds-missed](bugs/actors/turns-2-what-the-holds-missed.md) |
| `turns-3` | [turns-2-what-the-holds-missed](bugs/actors/turns-2-what-the-holds-missed.md) |
| `turns-4` | [apps-5-interceptor-around-a-stash](bugs/actors/apps-5-interceptor-around-a-stash.md) |
| `turns-5` | [turns-5b-an-actor-read-class-files](bugs/agent/turns-5b-an-actor-read-class-files.md) |
| `turns-6` | [turns-2-what-the-holds-missed](bugs/actors/turns-2-what-the-holds-missed.md) |
| `turns-7` | [turns-2-what-the-holds-missed](bugs/actors/turns-2-what-the-holds-missed.md) |
| `two-sends-called-a-retry` | [two-sends-called-a-retry](bugs/rules/two-sends-called-a-retry.md) |
| `two-slow-disks` | [audit-3-two-slow-disks](bugs/ledger/audit-3-two-slow-disks.md) |
| `unknown-kind-in-steps-is-silent` | [unknown-kind-in-steps-is-silent](bugs/rules/unknown-kind-in-steps-is-silent.md) |
| `unless-ignores-a-writer-with-no-agent` | [unless-ignores-a-writer-with-no-agent](bugs/stores/unless-ignores-a-writer-with-no-agent.md) |
| `unmonitored-doubts-linked-responses` | [unmonitored-doubts-linked-responses](bugs/services/unmonitored-doubts-linked-responses.md) |
| `unmonitored-gateway-gives-false-reports` | [unmonitored-gateway-gives-false-reports](bugs/services/unmonitored-gateway-gives-false-reports.md) |
| `unmounted-volume` | [all-empty-volume-not-mounted](bugs/recovery/all-empty-volume-not-mounted.md), [every-find-monitors](decisions/every-find-monitors.md) |
| `unread-response-orders-the-caller` | [unread-response-orders-the-caller](bugs/futures/unread-response-orders-the-caller.md) |
| `unrelated-causes` | [crossings-in-the-engine](decisions/crossings-in-the-engine.md) |
| `unrelated-death-delays-all` | [unrelated-death-delays-all](bugs/overload/unrelated-death-delays-all.md) |
| `unrelated-rare` | [unrelated-rare](bugs/gaps/unrelated-rare.md) |
| `unrelated-window` | [crossings-in-the-engine](decisions/crossings-in-the-engine.md) |
| `untidy-1` | [untidy-lives](bugs/order/untidy-lives.md) |
| `untidy-2` | [untidy-lives](bugs/order/untidy-lives.md) |
| `untidy-3` | [untidy-3-twin-under-a-new-hash](bugs/order/untidy-3-twin-under-a-new-hash.md) |
| `untidy-4` | [untidy-3-twin-under-a-new-hash](bugs/order/untidy-3-twin-under-a-new-hash.md) |
| `upgrade-drops-every-copy` | [upgrade-drops-every-copy](bugs/upgrades/upgrade-drops-every-copy.md) |
| `upgrade-ends-mutes` | [upgrade-ends-mutes](bugs/upgrades/upgrade-ends-mutes.md) |
| `upgrade-forgets-a-services-events` | [strict-other-service](bugs/rules/strict-other-service.md) |
| `upgrade-keeps-everything` | [upgrade-keeps-everything](bugs/upgrades/upgrade-keeps-everything.md) |
| `upkeep-1` | [upkeep-1-second-cluster](bugs/recovery/upkeep-1-second-cluster.md) |
| `upkeep-2` | [upkeep-2-forgotten-nodes](bugs/gaps/upkeep-2-forgotten-nodes.md) |
| `upkeep-3` | [upkeep-3-late-copy](bugs/ledger/upkeep-3-late-copy.md) |
| `upkeep-4` | [upkeep-4-gap-expires-unseen](bugs/gaps/upkeep-4-gap-expires-unseen.md) |
| `upkeep-5` | [upkeep-5-resumed-sessions](bugs/security/upkeep-5-resumed-sessions.md) |
| `upkeep-6` | [upkeep-6-agents-miss-new-members](bugs/agent/upkeep-6-agents-miss-new-members.md) |
| `upkeep-7` | [upkeep-7-renewal-and-the-hash-key](bugs/security/upkeep-7-renewal-and-the-hash-key.md) |
| `upkeep-8` | [core-3-late-joins-and-forgotten-peers](bugs/gaps/core-3-late-joins-and-forgotten-peers.md) |
| `upkeep-9` | [operator-1-restore](bugs/recovery/operator-1-restore.md), [review-5-scripts-lost-their-two-hours](bugs/tests/review-5-scripts-lost-their-two-hours.md) |
| `upkeep-10` | [upkeep-10-replacing-a-successor](bugs/membership/upkeep-10-replacing-a-successor.md) |
| `upkeep-11` | [K20-up-and-down](bugs/membership/K20-up-and-down.md) |
| `upkeep-12` | [K20-up-and-down](bugs/membership/K20-up-and-down.md) |
| `upkeep-13` | [operator-1-restore](bugs/recovery/operator-1-restore.md) |
| `upload` | [upload](bugs/services/upload.md), [wire-5-upload-read-ahead](bugs/services/wire-5-upload-read-ahead.md) |
| `user-2` | [saying-why](decisions/saying-why.md) |
| `user-3` | [user-3-renamed-thread](bugs/futures/user-3-renamed-thread.md) |
| `user-5` | [saying-why](decisions/saying-why.md) |
| `user-6` | [saying-why](decisions/saying-why.md) |
| `user-7` | [page-contradicts-its-chains](bugs/clients/page-contradicts-its-chains.md) |
| `vault-1` | [vault-1-spool-command-passes-over-a-note](bugs/recovery/vault-1-spool-command-passes-over-a-note.md) |
| `vault-2` | [vault-2-unused-declaration-ends-a-mute](bugs/upgrades/vault-2-unused-declaration-ends-a-mute.md) |
| `vault-3` | [vault-3-probe-locks-a-good-agent-out](bugs/security/vault-3-probe-locks-a-good-agent-out.md) |
| `vault-4` | [cellar-6-archive-blocks-an-upgrade](bugs/upgrades/cellar-6-archive-blocks-an-upgrade.md) |
| `verdicts-1` | [verdicts-1-order-needs-evidence](bugs/order/verdicts-1-order-needs-evidence.md) |
| `verdicts-2` | [verdicts-2-restarted-agent-process](bugs/gaps/verdicts-2-restarted-agent-process.md) |
| `verdicts-3` | [agent-3-clean-exit](bugs/agent/agent-3-clean-exit.md) |
| `verdicts-4` | [verdicts-1-order-needs-evidence](bugs/order/verdicts-1-order-needs-evidence.md) |
| `verdicts-5` | [verdicts-5-second-start](bugs/actors/verdicts-5-second-start.md) |
| `verdicts-6` | [verdicts-5-second-start](bugs/actors/verdicts-5-second-start.md), [verdicts-leads](bugs/order/verdicts-leads.md) |
| `verdicts-7` | [verdicts-1-order-needs-evidence](bugs/order/verdicts-1-order-needs-evidence.md), [order-2-snapshots-and-stores](bugs/stores/order-2-snapshots-and-stores.md), [finds-that-never-ran](decisions/finds-that-never-ran.md) |
| `verdicts-8` | [verdicts-9-late-checking-with-silent-nodes](bugs/gaps/verdicts-9-late-checking-with-silent-nodes.md) |
| `verdicts-9` | [verdicts-9-late-checking-with-silent-nodes](bugs/gaps/verdicts-9-late-checking-with-silent-nodes.md) |
| `verdicts-10` | [verdicts-2-restarted-agent-process](bugs/gaps/verdicts-2-restarted-agent-process.md) |
| `vertx-callback-loses-its-result` | [vertx-callback-loses-its-result](bugs/order/vertx-callback-loses-its-result.md) |
| `virtual-elastic-worker-loses-its-order` | [virtual-elastic-worker-loses-its-order](bugs/order/virtual-elastic-worker-loses-its-order.md) |
| `wait-for-children-forgets-the-ended` | [wait-for-children-forgets-the-ended](bugs/order/wait-for-children-forgets-the-ended.md) |
| `waits-add-up` | [waits-add-up](bugs/gaps/waits-add-up.md) |
| `war-namesake` | [war-namesake](bugs/agent/war-namesake.md) |
| `wary-1` | [hooks-6b-late-stashes](bugs/actors/hooks-6b-late-stashes.md) |
| `wary-2` | [hooks-6b-late-stashes](bugs/actors/hooks-6b-late-stashes.md) |
| `wary-3` | [hooks-6b-late-stashes](bugs/actors/hooks-6b-late-stashes.md), [every-find-application](decisions/every-find-application.md) |
| `wary-4` | [turns-2-what-the-holds-missed](bugs/actors/turns-2-what-the-holds-missed.md), [gone-4-the-wrong-future-was-piped](bugs/futures/gone-4-the-wrong-future-was-piped.md) |
| `wary-5` | [tentative-steps](decisions/tentative-steps.md) |
| `wary-6` | [hooks-6b-late-stashes](bugs/actors/hooks-6b-late-stashes.md) |
| `wary-7` | [wary-7-long-queue](bugs/agent/wary-7-long-queue.md) |
| `web-ignores-the-basis` | [web-ignores-the-basis](bugs/clients/web-ignores-the-basis.md) |
| `web-is-ready-with-no-monitor` | [web-is-ready-with-no-monitor](bugs/clients/web-is-ready-with-no-monitor.md) |
| `webhook-drops-a-failed-open-gap` | [webhook-drops-a-failed-open-gap](bugs/alerts/webhook-drops-a-failed-open-gap.md) |
| `why-names-the-librarys-line` | [why-names-the-librarys-line](bugs/agent/why-names-the-librarys-line.md) |
| `wire-1` | [wire-1-grpc-handler-throws](bugs/services/wire-1-grpc-handler-throws.md) |
| `wire-2` | [wire-2-grpc-retry](bugs/services/wire-2-grpc-retry.md) |
| `wire-3` | [wire-3-grpc-context-cancelled](bugs/services/wire-3-grpc-context-cancelled.md) |
| `wire-4` | [wire-4-code-around-a-router](bugs/actors/wire-4-code-around-a-router.md) |
| `wire-5` | [wire-5-upload-read-ahead](bugs/services/wire-5-upload-read-ahead.md) |
| `wire-6` | [wire-6-enum-namesake](bugs/rules/wire-6-enum-namesake.md) |
| `wire-7` | [wire-7-body-that-fails](bugs/services/wire-7-body-that-fails.md) |
| `work-pulling-hides-causes` | [reliable-delivery](decisions/reliable-delivery.md) |
| `wrapped-task-is-lost-to-its-future` | [wrapped-task-is-lost-to-its-future](bugs/order/wrapped-task-is-lost-to-its-future.md) |
| `zip-forgets-a-sources-end` | [zip-forgets-a-sources-end](bugs/order/zip-forgets-a-sources-end.md) |
