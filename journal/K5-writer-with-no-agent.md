# A journal's writer had no agent

K5 was known from the project's own records, and the tester of the leads showed it: a JVM with no agent persists 20 payments and exits, and its monitored successor recovers them and releases
the goods. That gave 20 false reports and 20 silent misses. No payment had a record, so no search was ever made.

## What was weighed

- **Every recovery without a known write is a loss.** An entity that was passivated an hour ago has no known write either, unless every state is remembered. A healthy cluster would have had gaps after each deploy.
- **The persistence id's partition remembers its state.** That is exact, but the trigger's partition would have to ask all 60 before each verdict by absence, and so wait for the slowest.
- **Marking the writer in the journal.** The agent must not write there.

## The fix, which is partial

Each slice tells every partition a 16-bit print of the states that actors wrote or stopped with, and of those that they recovered, with the event's age. A recovery proves an unmonitored writer if
its print was never reached, or if its event is older than the first monitored write. `JournalUse` keeps the time until which that writer may have been at work.

A `preceded by` whose window reaches back that far then needs a walk through the trigger's past. Each recovery there must be older than the window, or have its write. Otherwise the trigger is unchecked. `IncarnationsTest` shows it.

The prints only ever prove a writer. So a monitored system gets no gap from them, and a writer that appears after some hundred thousand monitored writes is missed.
Forward and concurrency clauses do not allow for one: an unmonitored JVM that only reads the journal leaves no trace at all.

## What it leaves unchecked at a first attach

In the script, whose journal has no timestamps, all 40 triggers are unchecked, since each follows such a recovery. `IncarnationsTest` shows that a trigger is decided if its past has no such recovery, or if the event is older than the window.
It was not measured under load. There the walk's budget and its allowance of 500 a second will leave most verdicts by absence unchecked, for one window after the last proof.

The first run of the script passed for a wrong reason. An overloaded method made a hook fail, and that gap covered the triggers. `pekko-moving` showed it.

## A lost node's first entity

A lost node that had never run an entity was taken not to run one while its records were missing. For an entity that now follows from the contract, since it would have to join the cluster first. For a persistent actor it does not.
So each agent says whether the persistence library is on its class path. Such a node's loss counts for a window since whose start a journal has been used, if the trigger's node is related to one that has run an entity or a persistent actor.
