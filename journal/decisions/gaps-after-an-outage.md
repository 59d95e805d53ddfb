# The overdue gap opens at once after an outage, and starved monitors show it

## The problem

The overdue gap counted its 8.5 s from the end of the last outage. That had three results:

- After a restart of all, or a restore, monitors that served again showed no gap for 9 s more, though they knew that the replay was late (A2).
- After an outage of only 3 s, violations had neither report nor gap in their 10 s, though the monitors were there to show one.
- Each further outage began the 8.5 s anew. Starved monitors are in one outage after another, so they never showed the gap (A3, noted-49).

A monitor also showed the gap by itself only after it had been in touch for 0.3 s. That takes round trips, and monitors that run for 0.1 s at a time never get there.

## Options

| Option | Against it |
|---|---|
| Count from `checkedThrough` alone | Every restart of over 10 s would leave a gap on record, over triggers that are all checked. And the readers' `checkedThrough` would leap to 8 s ago before the replay's first report, so whoever waits for it would read too early |
| A shorter grace | It only moves the hole |
| **Open at once, and keep the grace for the record and for `checkedThrough`** | Each restart of all that outlasts the 8.5 s opens a gap, and withdraws it |
| For starved monitors, drop the demand to be in touch | One that is paused or cut off alone would show a gap in a healthy cluster |
| **Go by a majority's latest heartbeats, as of the time at which they were sent** | It needs a majority that runs within the same 1.2 s |

`Overdue.outageEnd` keeps the first outage's end while the gap is open, so no further one renews the grace. `MajorityWord` does the same in a monitor whose ledger stores nothing.

## Measured

| Run | Before | After |
|---|---|---|
| noted-49: five monitors run for a twentieth of 40 s, on three cores. The age of `checkedThrough` | 43 s | 9 s, and 8 s in a second run |
| `outage-flagged-restart`: the longest wait for a report or gap once a monitor serves, by `stream`, `changes` and a webhook. One run on two cores | 16.2, 17.7 and 17.4 s | 4.9, 5.8 and 6.9 s |
| `outage-flagged-restore`: the same from the recovery on | Not run | 0.6 s at most |
| `bench/surge/restart` at 360,000 messages a second on six cores: the longest wait for a report or gap from when the first monitor listens. Seeds 41, 7401 and 7402 | Not measured so | 7.9, 4.4 and 4.8 s |
| `two-slow-disks`, on three cores: the age of `checkedThrough` | Not run | 5.5 s |
| Simulated restart of 3 s, with a replay that stands still. The longest wait for a report or gap | Over 10 s | 7.4 s |

## What went wrong

The first `MajorityWord` took any 5 s without a majority's word for an outage, which ended only once the monitors were in touch again. The real run stayed at 42 s, since its monitors had such a break.
A break now counts only if checking has passed the one before.

The simulation's `RESTART` demanded no overdue gap at all, also after outages that had outlasted the 10 s. It now demands that the gap keeps nothing, and limits the wait as well.

## What is left

- No gap is shown while no majority runs. The 20 s that cold monitors took to serve in the audit are not shorter, and neither is the replay (C5).
- If the replay takes over 10 s, the gap on record now begins at the outage's start, and no longer where the replay stood after 8.5 s.
- An upgrade that stops a majority is such an outage (noted-50).

## An attempt for upgrades, which failed

With two monitors upgraded from 0.8.0 and the third stopped, neither release has a majority. We let a monitor show the gap with no majority at all, to see whether the upgraded two could.
`checkedThrough` was 17 s old all the same. They have no view of the ledger and no cluster time until they are a majority, so they cannot name a rule or a start. Nor can they tell this state from the minutes before it, in which the old three still check.

Only the two old monitors know enough. A release could show the gap once a majority's ports refuse it or speak another format. That would help from the next upgrade on, and was not built.
