# Three testers of the fixes since 0.8.0

Each had 59572c8e0, the promises and the known bugs, for under an hour. They showed 23 bugs on unchanged processes, each with a control. Three were regressions. Each has its own entry.

| Part | Finds | The worst |
|---|---|---|
| Ordinary application code | 14, all in 0.8.0 too | A reply that was already back hid a forgotten wait, in 6 to 9% of plain asks |
| A record of clients' requests, under faults | 7 | [A busy namesake](../bugs/rules/busy-namesake-hides-a-violation.md) gave a silent miss and a false report |
| The limits, and the operator's tools | 2 | A returning monitor ran out of heap at each start, and handed in none of its reports |

## What held

- Ten random runs on real Pekko judged about 163,000 triggers. They had upgrades from 0.8.0, lossy recoveries and returns, restores, edits, mutes, `applies to`, and readers that live on notices. Outside the finds there was no false report, false link, silent miss or lost report. No answer took over 10 s, but from 10 s before an outage until 30 s after it, which that checker excuses. Most runs shared seven cores with another.
- Five backlogs had 5,991 violations, and none was missed. They had up to 200 nodes on heaps of 256 MB, JDK 25, a kill of all monitors, an upgrade, and added and wiped monitors. Each began with an outage, so the 10 s were not judged.
- Of about 15,000 verdicts on ordinary code, none was wrong for supervision, sharding, durable state or Pekko 2's remoting. Three patterns that might leak stayed bounded over 4 million operations.

**Not judged:** power loss, full disks, Kafka, retention, credentials, the page, trials, Prometheus, monitors on JDK 21, and a restore in a backlog. The packages for projections, Pekko gRPC and Pekko 2's cluster tools could not be had.

## Leads

**The monitors**

- With 150 silent nodes, 5,700 gaps and no load, the ledger spent all its time in `LateChecks.review`, and refused writes. It ended by itself. Seven monitors shared three cores, and there was no control. A partition that waits at an early gap has up to 2,000 read again for each statement.
- `rules try` had not answered after 70 s in a backlog.
- Raft keeps 2,048 entries by count, each of up to 6 MB.
- `LastingGaps` holds back the end of an overdue gap for as long as its silence is restated, up to an hour.
- A reader who gets the overdue gap on a stalled page at position 0 may never see its end.
- After a restart of all, starved monitors gave `unmonitored-writer` gaps with no such writer.
- With only the order of its draws changed, a seed of `LongFlowsTest` put a gap on time that had read as healthy.

**Recoveries**

- Two restores of one backup repeat the rules' versions and serials.
- The recovery's gap names only the backup's rules, so a rule whose edit comes back has none for the time between.
- A node that is newer than the backup may lose its service and version.

**The agent**

- Caffeine's async cache with expiry, Failsafe's `getAsync` and Kotlin's `asDeferred` look at a future that is done, which hides a race. The contract allows a library's looks.
- False reports where the contract is silent: a bounded queue's `offer` that had to have room, `isQuiescent`, Guava's `Service.awaitRunning`, and `FlowMonitor.state`.
- ZIO's `forkIn` a long-lived scope kept 269 bytes a fiber with no agent, and 1,412 with it.

## Two testers of the fixes

Each then had about 45 minutes to break what had just been mended. They found 14 bugs, and **11 were regressions of those fixes:** nine in the agent, and two in the monitors. Nearly each was the mirror case of a fix, where mending a hidden race gave a false report.

Direct calls under `unmonitored calls`, upgrades to format 15, long mailboxes across a restart, pipes, asks, and Reactor's and RxJava's joins held. They only read the changes to histories, gone nodes' holes, owed steps, rounds of questions, hot partitions and closed archives.

Their leads:

- Beside a namesake in another JVM that steps all along, a mailbox of 75 s leaves every trigger of a window of steps unchecked.
- In a starved run with unequal logs, about 110 gaps said that records did not arrive, though the largest log had room. There was no control.
- `EndedHistories` keeps up to 8 MB of expired ends outside the heap's budget, by an estimate.
- An ignored `cancel` or `complete` of Failsafe's future now hides a race. A joiner follows only the last of two cancellers.
- Wrong on 0.8.0 too: Netty's `sync()`, Tomcat's `awaitTermination`, `scala.sys.process`'s pipes, and `GlobalEventExecutor`.
- `TryAnswers` reads a class file on the application's thread.
