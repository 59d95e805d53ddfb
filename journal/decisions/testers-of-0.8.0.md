# What five testers tried, and what they left

Three testers took 0.8.0 for about an hour each: the core, ordinary application code, and the operator's tools. They made 3, 7 and 8 finds.
Two more then read the fixes and tried to break them, and made 12. Nine of those 12 were caused by a fix, seven of them in the agent. So a fix to the agent's model of waits should not be trusted until somebody else has tried it.
Each find has its entry under [bugs](../README.md#bugs). This page keeps what held, and the leads. A lead has not been shown with a control.

## The record of requests

`lab/finds/random/braid/run.py` draws 14 to 40 rules for a sharded cluster of three JVMs, with stashes, journals and calls. `judge.py` works each order out twice from the JVMs' logs, the least and the most that the contract allows, and judges where both agree.

```sh
PYTHONPATH=lab/finds WAYS=calls,queries,asks,async,adapters,stashes,snapshots,more,failures RULES=20 FLOWS=1 NET=1 \
  MONITORS="kill wipe old pause" NODES="term kill-jvm lose-both cut-peers" lab/finds/random/braid/run.py 10 FOLDER 60
```

Ten runs on 0.8.0 had 29 faults of monitors and 28 of nodes. They judged 108,987 triggers, 48,448 reports and 762,423 links. Beyond the three finds there was no false report, false link, silent miss or lost report.
A link counts as true if its two events may be ordered, and flows within 0.15 s of a kill or pause are left out. No limit of time was judged, nor edits, `applies to`, Kafka, restores or upgrades.

After [the fix for a handler's cause](../bugs/stores/timer-after-a-persist-loses-its-cause.md), seeds 21 to 23 with no faults and 31 and 32 with faults judged 43,032 triggers, and `loom.py` 91,670 with seeds 41 and 42. None had a false report or a silent miss.
In a first run of seed 31, on badly crowded cores, a monitor that nobody had struck went down while two others restarted, and checking never went on. Its log was not kept, and a second run did not repeat it.

## What held

- About 50 combinators of futures, 16 kinds of execution context, 90 stream operators, and 265 flows of actors, steps and persistence, on one monitor with no fault.
- 25 rounds that killed two monitors and damaged one kind of file on each. All 725 violations were reported.

## Leads

**Perhaps wrong answers**

Four have been shown and fixed since: [a failed try](../bugs/futures/failed-try-is-no-look.md), [cats-effect's scheduler](../bugs/order/cats-scheduler-is-a-root.md), [`PersistentFSM`](../bugs/stores/and-then-skips-its-events.md) and [a graceful leave](../bugs/order/hand-off-follows-a-stranger.md). The first three below do what the contract or the manual says, and were left.

- A task that an actor gives to Tomcat's own `ThreadPoolExecutor` is a root, which gave false reports.
- After Caffeine's `AsyncCache.get` and `getIfPresent`, whose result nobody reads, 9 of 10 races were missed.
- The completion of `Flow.futureFlow`'s future is no cause of the elements that waited for it.
- The fix for pools with a loop of their own was not tried on Undertow, Quartz or Netty. It does not cover pipelined requests, or limiters that start work from a future's callback.
- A `Function.identity` hop on one thread, `ProcessLogger`, `SourceLines` beyond 64 sites, and an affinity pool of one thread.

**Perhaps lost data or notices**

Two have been fixed since: [lifted limits of retention](../bugs/recovery/restore-deletes-by-a-lifted-limit.md) and [a total that fell](../bugs/alerts/given-up-total-falls.md).

- A backup of a monitor with no vote would be empty, and one of a database with an unnoticed bad block would be bad. By reading, a restore refuses both, and the monitor finds the bad block as it starts again after the copy. The manual says to look for that. No Causeline program runs during the copy, and going on from the readable rows would leave indexes that name missing reports.
- A suspect whose gap is withdrawn or deleted gets no ending on a webhook. By reading, nothing is lost. The only gaps that are withdrawn from the ledger are those for unknown classes, which have no suspects. A suspect of a gap that retention deletes was never decided, so `cleared` would be untrue. An ending that is deleted before it is posted counts with its gap in `webhook_given_up_total`.
- A restore brings back removed webhooks.
- Nothing alerts when the witness is down or blind.
- Not tried across an upgrade: the witness's bookmarks, ended histories of text keys, and retention by age.

**Gaps**

- An unknown past on Hikari's housekeeping thread turned reports into suspects. The agent no longer makes that past, but how it reached those verdicts was not traced.
- One program of typed flows always gave all rules a gap of 0.2 s, for an actor whose kind could not be told. It had `Behaviors.empty` after a set-up or an unstash, and `context.delegate`.
- `caused by` is unchecked across `preMaterialize`, `recover`, `intersperse`, `mapAsyncPartitioned`, a huge `buffer`, and an end by a kill switch.
- `order-unknown` gaps that name no loss came up to 50 s after the last loss, on rules about `persists`.
- After a pause of 15 s, gaps said that records which were seconds old had expired.
- A withdrawn `unknown-class` gap says that nothing is left before the reports of its time are stored.
- With 60 messages a second and 40 rules, a lost machine and restarts gave a backlog of 2 minutes on four crowded cores.

**Not tried:** Kotlin, durable state, Slick, the chart's monitors, and `alerts.yml` and the exports beyond reading them. OTLP gives `intValue` only to a `Long`.

## Fixes that no tester has tried to break

Those of backlogs on disk, the overdue gap after a restart, the 5 s wait for a dead JVM, and webhooks' gaps. Nor the last ones to the agent, for forgotten joins and libraries' housekeeping.
