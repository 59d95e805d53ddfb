# The audit of release 0.1.0

These figures are of the design in which every monitor read every record. [The manual](../../docs/audit.md) has today's.
All runs have the 20 reference rules and TLS.

**No verified run had a false report, a false link, a silent miss, a lost or changed report, or a stale read. But after a
restart of all five monitors, new keys can lie in a gap for more than 10 s, and four of the 17 scenarios have failed.**

## Half an hour on separate machines

Commit a8621a9, with `schedule 99033`. Two clusters took the same faults at the same moments, once: one under `sim`, and one
under the [dispatch application](../../lab/README.md#the-dispatch-application) with the real agent. Each monitor (`-Xmx5g`), simulator process
and application JVM had an AMD EPYC virtual machine of 2 cores. In 1,848 s there were 48 faults in 34 episodes. Two overlapped
in 14 of those, and in 13 one machine's clock was also stepped by an hour.

| | Simulated | Real Pekko |
|---|---|---|
| Nodes; messages a second | 40; 150,000 | 3; 10,000 |
| Messages; calls recorded | 292 million; 123,609 | 19 million; 107,223 |
| Checks kept | **19 of 20**: not `new-keys-are-checked` | 20 of 20 |
| Violations: reported; only under a gap | 9,936; 1,450 | 3,248; 42 |
| Triggers under a gap | 16.8%, in 3,047 gaps | 2.6%, in 1,184 gaps |
| Later than 10 s, all around an outage. `verify` alone exits 1 for them | 125, the longest 38 s | 31, the longest 29 s |

The most that a monitor held in memory was 6.2 GB, against a bound of 7.9 GB. The next two tables are of the simulated load.

| Episodes with a majority | Times | Gaps | Longest delay of a report |
|---|---|---|---|
| One or two monitors lose power or disks, are cut off, paused or slow; or all five disks are slow | 19 | None for new keys | 8.5 s |
| One monitor loses a fifth of its packets | 1 | None | 0.5 s |
| Half of the application is cut off or paused for 7 to 11 s, four times during a monitor's fault | 6 | They end within 6 s of the fault; those of old keys go on for up to 80 s | 16.7 s, after its gap |

| Outage of the majority | Lasts | From its end: first read | `checkedThrough` within 10 s | Gaps end |
|---|---|---|---|---|
| A three-way partition | 15 s | 4 s | 5 s | None |
| Three monitors paused | 20 s | 2 s | 3 s | None |
| Three lose power | 17 s | 7 s | 16 s | 9.3 s |
| All five lose power, with a stepped clock | 9 s | 7 s | 16 s | **10.1 s** |
| All five, and half of the application is cut off until 6 s later | 20 s | 8 s | 17 s | 13.7 s |
| All five, with an old disk, a wiped one and a stepped clock | 15 s | 8 s | 17 s | **15.4 s** |
| All five, and two disks are wiped | 10 s | 9 s | 18 s | **19.5 s** |
| The same | 7 s | 10 s | 18 s | **20.6 s** |

The goal for the last column is 10 s after the last fault's end. Under the real application's lighter load, no outage cost a gap.

**The seed was not new to this commit, and one run does not show every failure.** Its first 20 minutes, at 51a15e0, made the
cluster's time jump by an hour, which a8621a9 has fixed. They also showed these, which nothing has fixed and which did not recur:

- With two monitors cut off, the other three took 10 s to elect a leader, and one report came after 10.4 s.
- After a restart of all five with two wiped disks, records were skipped, and new keys had gaps for 52 s.
- `gaps-are-prompt` broke 21 times: 18 after that restart, and 3 after a pause of the application.

## One machine

`lab/audit/run suite`, on a shared 32-core AMD EPYC virtual machine with one disk. The first 13 are of commit 51a15e0, with 150,000
messages a second; they ran in two halves at once, on 12 cores each. The last four are of a8621a9, with 10,000 a second on 5 cores.

| Scenario | Result | Violations; reported | Unchecked | Longest delay of a report or gap |
|---|---|---|---|---|
| `healthy` | Passes | 306; 306 | 0.0% | 1.2 s |
| `two-killed` | Passes | 306; 306 | 0.0% | 1.6 s |
| `bad-disks` | Passes | 555; 555 | 0.0% | 1.6 s |
| `all-killed` | **Fails** `ground-truth` (late), `gaps-are-prompt`, `new-keys-are-checked` | 427; 214 | 64.5% | 33.3 s, across the outage |
| `no-majority` | Passes | 607; 607 | 22.9% | 33.8 s, across an outage |
| `membership` | Passes | 512; 512 | 0.0% | 1.2 s |
| `node-killed` | **Fails** `loss-is-confined` | 422; 268 | 4.5% | 2.4 s |
| `node-paused` | Passes | 1,055; 1,003 | 9.1% | 5.9 s |
| `burst` | **Fails** `checking-goes-on`, `new-keys-are-checked` | 1,622; 637 | 74.4% | 8.2 s |
| `flood` | Passes | 175,516; 1,950 | 10.3% | 3.3 s |
| `full-disk` | Passes | 382; 382 | 0.0% | 2.2 s |
| `slow-readers` | Passes | 305; 305 | 0.0% | 1.0 s |
| `garbage` | Passes | 303; 303 | 0.0% | 1.1 s |
| `rolling-restart` | Passes | 913; 913 | 0.0% | 1.8 s |
| `recovered` | **Fails** five checks of time | 917; 664 | 92.2% | 61.5 s, across an outage |
| `subscribers` | Passes | 383; 383 | 0.0% | 1.5 s |
| `bad-requests` | Passes | 383; 383 | 0.0% | 0.6 s |

- `all-killed` restarted while the other half's `burst` used the same disk, and all five skipped the outage. Run once more without
  that, it passed: 425 of 425 reported, with no gap.
- `recovered` shared its cores with other work. Run once more on 8 cores, it passed: 912 of 912 reported. It had failed in the same
  way at f7ab3ad, on 3 busy cores. **A restart needs processor time**; in neither scenario is that proven to be the only cause.
- **`burst` does not reliably check 80% of the monitors' best rate:** 74%, and 69%, 86% and 78% in three more runs. In the first,
  the cold monitors also shed keys before the burst, which broke `new-keys-are-checked`.
- **The goal that new gaps stop within 10 s of a burst is not met.** 168 to 188 gaps of named keys came later, until 38 s after it.
  The scenario allows them, because a trigger whose past was shed cannot be judged.
- `memory-is-bounded` held in every scenario.
- `full-disk` limits the size of a monitor's files, so its writes fail although the disk has room.
