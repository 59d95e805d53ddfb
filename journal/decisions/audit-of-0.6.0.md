# Auditing crossings, teams and stories under faults

The results are [below](#the-results-of-060). [The manual](../../docs/audit.md) has today's.

## The problem

The suite and the random faults knew nothing of calls, journals' queries, sets, mutes, added webhooks, the feed's suspects or stories.
The simulator's verifier also shares a view of order with the engine, so both could be wrong in one way.

| Option | Outcome |
|---|---|
| Add these to Mill | Not built. Its oracle infers order from the logs, and would need a second model of crossings |
| Let each message, request and journal entry carry its whole past | Chosen, as `lab/finds/yard`. The checker only looks a number up in a set. It needs small flows, each with its own actors |

Yard's first run had six clients that each read every version of every item. That was 260 MB each, and the script held 2.6 GB and took 13 minutes.
Now one client reads everything, at another monitor in each round. The others begin near the end, which is enough to catch a stale read.

## An open gap that closes early

Yard said eight times that `checkedThrough` had passed a violation with no answer, and the twins' check of `random-faults.py` four times.
Both counted only gaps whose last version covers the trigger. In Yard's record:

| Position | Item |
|---|---|
| 2638 | A gap for overload opens, from second 93.6 |
| 2685 | The feed ends, with `checkedThrough` at 95.1. The trigger is at 94.6 |
| 2690 | Its report |
| 2873 | The gap closes at 94.5 |

So the trigger was covered throughout. `covered_from` now asks for an unbroken run of answers up to a lasting one. The other record was not kept,
but its plain check of the same reports, which uses the versions in force at each read, had passed.

## Cluster time in the oracle (oracle-1)

[The product's offset](../bugs/clocks/cluster-time-starts-behind.md) was fixed, but a pause between two readings of the clocks can still give one.
Mill's oracle now measures it from the reports' triggers, and allows a gap that names the key the same 0.12 s as it allows windows.

## What the finds cost

On a busy host a find with five monitors took about 200 processor-seconds, and one with a single monitor about 50. That is 14 core-hours for all.

| Tried | Outcome |
|---|---|
| Ten at once, with a share of four or five cores | None ended in five minutes. Starved monitors did not even become ready |
| Monitors with only the quick compiler, seven finds on 8 cores | About two finds a minute |
| A class data archive | A monitor's start fell from 6.8 to 4.5 processor-seconds, in one run of each |

`K16b` and `K16c` gave no result four times, and passed whenever they were watched. The guesses were the class data archive, stale files of libfaketime and a stuck election.
The cause was the loop that ran them: its variable `STEP` is also the script's step of the clocks. The harness now prints the monitors' logs when they do not become ready.

## Tests that had been changed

| Test | Finding |
|---|---|
| `QuickJudgeGuardsTest` | It still fails without the guard on an unknown order |
| `WitnessHintsTest`, a pause of 5 s for 30 | It still fails if other rules' events list no senders |
| `WitnessHintsTest`, a race with no pause | It had replaced the race that is 3 s old. Both now run |
| `TraceIT` | After each fault it compared only two stories. It compares all again |
| `Case.miscounts` | With collections it had no lower bound, so a count of 0 passed. It has one again |
| The page with the fleet off | The check for no green bar now has no running time, and so shows nothing. Earlier time is meant to stay green, which another test checks |

## The results of 0.6.0

**No run had a false report, a false link, a silent miss, a lost or changed report, or a stale read.** What fails is the width of gaps:
monitors that are cold or short of processor time leave more unchecked than they should, above all after a restart of all five under load.
One run also sent a reader of the feed back to its start. That is [fixed since](../bugs/clients/feed-restarts.md), by one line that only the runs at c8f444fa had.

**The audit is not complete.** 19 of the 32 scenarios and 62 of the 393 finds were not run for it, and are listed below.
Nor was `take`, so slow disks and lost packets were not among the random faults. No run here lost unsynced writes.

"Final" is the product of commit 25bb50b4, which lacks only that line. The other commits are of the same release, before its last fixes. Each row is one run, with TLS, on an AMD EPYC
virtual machine of 32 busy cores. A run had 8 of them to itself unless it is marked "shared". Limits of time are not judged on shared cores,
where the monitors also ran without the optimising compiler.

### Random faults

These scripts of `lab/finds` kill, pause and cut off monitors under load, two or more at a time, and restart them on old and empty disks.
The first two do the like to the application's JVMs and their agents. Each records what its clients are told, and [checks that](../../lab/finds/README.md#random-faults) against the application's own log.

| Script | Application | Also checks |
|---|---|---|
| `yard/faults.py` | Three JVMs of real Pekko, with a shared journal, its queries, and linked and unlinked calls. It has under 100 messages a second, and about half of its triggers are violations | Sets, mutes, webhooks, suspects, stories, killed containers and replaced monitors |
| `random/mill-faults.py` | Four JVMs of real Pekko, with sharded entities | Edits, switches, histories and windows of steps |
| `random/random-faults.py` | Eight simulated nodes | Edits, and full and damaged disks |

| Script | Seed | Commit | Faults | Requests | Violations reported. Gaps cover the others | Broken |
|---|---|---|---|---|---|---|
| Yard, with two outages | 61080005 | Final | 20 | 9,056 | 6,551 of 6,903 | **A reader was once sent back to the feed's start,** which is fixed since. Every answer came in time |
| Yard | 61080003 | f6cf4326 | 27 | 10,150 | 6,856 of 7,127 | Nothing. Every answer came in time |
| Yard, with three outages | 61080004 | 789f1496, shared | 14 | 8,142 | 7,362 of 8,613 | Nothing |
| Yard | 61080002 | a37f7ab0, shared | 12 | 12,976 | 13,946 of 14,186 | Nothing. The monitors were overloaded, and the clients saw half of the answers late |
| Mill | 61080101 | 789f1496, shared | 39, with edits | 10,057 | 10,780 of 12,531 | 16 gaps reach too far back |
| Simulated | 61080202 | Final, shared | 16 | 4,311 | 1,459 of 1,477 | Only limits of time: 75 answers were late, by up to 4.5 s, and `checkedThrough` was up to 17 s old |
| Simulated, with outages | 61080201 | 789f1496, shared | 33 | 8,632 | 2,189 of 2,217 | 25 gaps reach too far back, and `checkedThrough` was once 11 s old |

A gap should reach behind `checkedThrough` by no more than its rule's window. Those that were read came after an overload, an outage or a silence, and named edits or losses in that time. [Most causes are fixed](../bugs/gaps/K4-rest-healthy-time.md), and these runs were not repeated.
Two runs also raised [an alarm for which the checkers were at fault](#an-open-gap-that-closes-early). Only Yard's record could be checked again.

### The scenarios

Each row is `lab/audit/run suite NAME`, with the 20 reference rules. The monitors start cold. The load is 150,000 messages a second from 40 simulated nodes,
or 10,000 where marked \*. Every wait of over 10 s is one that an outage allows. Rows marked † had a new seed, and the others the default.

| Scenario | What happens | Commit | Result | Violations reported | Triggers under a gap | Longest wait for a report or gap |
|---|---|---|---|---|---|---|
| `healthy` | No fault, and the rules installed again every few seconds | a37f7ab0 | Passes | 301 of 301 | None | 4.4 s |
| `two-killed` † | The leader and another monitor die with their disks | 789f1496 | Passes | 308 of 308 | None | 2.7 s |
| `awkward` † | Slow hops and long chains, and two monitors die | Final | Passes | 270 of 270 | None | 3.1 s |
| `bad-disks` † | Monitors return with empty, old and damaged disks, and two more die | Final | Passes | 535 of 535 | None | 3.7 s |
| `more-monitors` | Two join beyond the five; one dies with the leader, and one is removed | d3aa328e | Passes | 423 of 423 | None | 4.0 s |
| `restored` | Every voter's disk is lost, and a backup is restored \* | d3aa328e | Passes | 457 of 801 | 45% | 50.4 s |
| `container-killed` | One node in 40 dies, and its successor ships its records | Before bd4c7a88 | Passes | 428 of 428 | None | 4.0 s |
| `node-killed` | One dies with its records | Before bd4c7a88 | Passes | 283 of 427 | 6.2% | 5.0 s |
| `unrelated-killed` | A JVM with no remoting dies | d3aa328e | Passes | 385 of 385 | 12% | 6.0 s |
| `long-pause` | One node is frozen for 70 s | 2b943797 | Passes | 7,215 of 7,215 | 20% | 6.7 s |
| `partitioned` | The application is cut off for 60 s | c8f444fa | Passes | 513 of 513 | 57% | 6.0 s |
| `all-killed` | All five die for 10 s, and two lose their disks | d3aa328e | **Fails** | 424 of 424 | 46% | 23.9 s |
| `flood` | One more rule is broken 4,000 times a second | About ebdfd959 | **Fails** | Stopped early | | |

| Scenario | Why it fails | Find |
|---|---|---|
| `all-killed` | New keys must be checked 10 s after the monitors are started. They put time aside for 19 s | K14-all-killed |
| `flood` | The other rules lie under gaps for the cold monitors' first 17 s | K12-flood |

`two-killed` and `awkward` failed at a37f7ab0, by gaps in the cold monitors' first seconds. Later commits have [changes for cold monitors](cold-monitors.md).
The rows from `more-monitors` on were run by the authors of the changes that they test.

| Not run on this release | |
|---|---|
| Expected to fail | `no-majority`, `burst`, `triple-burst`, `tenfold-burst` |
| Others | `membership`, `full-disk`, `recovered`, `joins-after-recovery`, `rolling-restart`, `node-paused`, `old-acks`, `archived-acks`, `edited`, `hashed`, `odd-values`, `slow-readers`, `garbage`, `subscribers`, `bad-requests` |

### The finds

Of the 393 [finds](../../lab/finds/README.md) of `scripts.tsv`, 331 have run on this release, 48 of them on the final product. Most had shared cores.
The count includes those of `ci.txt`, which ran at 370d569d, and six that their authors ran.

| Outcome | Finds |
|---|---|
| Pass | 321. Of these, fleet-paused and services-load had failed on earlier commits |
| Failed by gaps on shared cores, and pass on their own | rules-7, review-4, public-9, hooks-6k, K17, quorum-1, services-third-party, services-overlapping |
| Open, and fail as expected | K16d |
| No pass on shared cores, and not run again here | K21 |
| Not run by the audit, and open | killed-stash, K6b, K5e |
| Not run by the audit | operator-12, stress-1, stress-2, stress-3, stress-4, K4, K11, K12, connectors-17, store-4, tools-1a, tools-1b, history-1c, old-jdk, apps-7, record-3, record-6, record-6b, record-6c, tools-3, late-1, ops-2, ops-3, ops-5, shift-5, tally-1, mix-3, strain-2, ops-6, ops-6b, shift-2, shift-3, shift-4, shift-6, tell-8, tell-9, strain-3, strain-4, strain-5, seen-6, edge-5, edge-6, edge-7, ops-4, anew-1, spill-1, anew-3, tell-1, tell-2, tell-3, tell-4, tell-6, tell-7, tell-10, shift-7, tally-2, turn-1, services-stream |

### Upgrades and first use

These ran on the final product, but were written and run by the author of the migrations.

| Command | Result |
|---|---|
| `lab/finds/run old-clusters` | Clusters of three monitors of 0.1.0 to 0.5.0 open whole. The checkpoints and recent records of 0.1.0 are dropped under a gap |
| `lab/check upgrade`, `lab/check pekko-upgrade` | 0.5.0 is upgraded under load, with all 2,251 and all 356 violations reported. Answers took up to 31 and 43 s around the stop, and 13% and 17% of the triggers were never checked |
| `lab/finds/run old-agents` | Agents of 0.3.0 to 0.5.0 are checked. Older ones are refused with a message and a gap, and their application is unharmed |
| `lab/first-use` | The README's example and the demo work in a fresh clone, and from a release that is unpacked elsewhere |

### Random cases

The target is a million new cases of the [property test](../../lab/conformance/README.md) and 10,000 new seeds of the [simulation](../../lab/README.md#the-seeded-simulation)
on the last commit. **It was not reached,** since that [takes about 30 core-hours](cost-of-sweeps.md). These ran on the code of 25bb50b4:

| Test | Ran | False, missed, changed or late | Other failures |
|---|---|---|---|
| Property test | 57,000 cases | 0 | 25 needless gaps beside an unrelated death, and 5 violations with a gap and no suspect |
| Property test, at c8f444fa, from seed 170010000000 | 48,000 cases | 0 | 45 needless gaps beside an unrelated death |
| Simulation | 1,500 seeds, and each harder case for every 20th | 0 | 2 of about 75 backlogs (160100001100 and 160100001340) had a gap that began over 10 s after the faults |

```sh
lab/conformance/run 57000 160100000000,161100000000,162100000000,166100000000,167100000000,7160100000000,3900000000,71900000000
lab/conformance/simulate 1500 160100000000
```

**Further cases will probably find further faults.** About 147,000 cases on the commits just before gave [a false report and a silent miss](../bugs/rules/early-read-the-whole-kind.md),
and [a partition that stopped for good](../bugs/gaps/late-pass-kept-its-stop.md). Those are fixed. The [lesser failures](../bugs/gaps/rare-seeds.md) that are open are among the [known issues](../../docs/known-issues.md).

The last full run was of commit ea0f78e3, where 4 of a million cases and one of 10,000 seeds failed. One of the four was a false report, which is fixed.
While 0.5.0 was made, 5 of 320,000 cases failed. One of those [leaves a late event out of a right report](../bugs/order/soak-3-late-stop-left-out.md).
