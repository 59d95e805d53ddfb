# Auditing crossings, teams and stories under faults

[The manual](../../docs/audit.md) has the results.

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
