# The audits of releases 0.2.0 to 0.5.0

[The manual](../../docs/audit.md) has today's results.

Each result names its commit or release. [The finds](../../lab/finds/README.md) show bugs that the audit's scenarios do not.

**No run of the audit had a false report, a false link, a silent miss, a lost or changed report, or a stale read. But monitors that are cold or short of
processor time leave gaps that the promises do not allow, above all after a restart of three or more under load.** Of the 21 scenarios that have run since 0.2.0, 10 pass.
None of those scenarios told a violation later than allowed. The other 10 last ran on 0.2.0, where 8 passed. That release also told violations late in a flood and in deep overload.

Every run has TLS and the 20 reference rules. A trigger that is checked late still counts as under its gap. A wait of over 10 s is
allowed only for a violation that was settled while the majority was gone.

## Random faults on one machine

This is one run of `schedule 5006007`, [taken on one machine](../../lab/audit/README.md#on-one-machine) at commit 3fb7fdc2, which has all but the last few fixes of 0.5.0. It had 8 cores of a busy AMD EPYC virtual machine of 32.
In half an hour there were 93 million messages, 172,507 recorded calls and six outages of the majority.

**The run fails two checks of time.** All 3,762 violations became reports. Nothing was false, missed, lost or changed, and no monitor exited by itself.
Gaps covered 23% of the triggers. The 72 violations that were told after over 10 s were all around an outage, and the longest wait was 31.2 s.

| Broken check | Times | What happened |
|---|---|---|
| `checking-keeps-up` | Once | Two monitors had slow disks, and the lead passed from one of them to the other. `checkedThrough` became 10.1 s old. No violation was told late |
| `new-keys-are-checked` | 590 | After three power losses of all five, the cold monitors skipped time up to 22 s after their start. Some new keys lay under gaps for up to 77 s, where 10 s is allowed |

No other fault left new keys unchecked for longer than it may. An earlier run of `schedule 7720113 --seconds 900` at b097f904 was cut short after 14 minutes.
Its 1,745 violations all became reports, and until then it had broken only `new-keys-are-checked`, in the same way.

## Random faults on separate machines

This result is of release 0.2.0. Two clusters took the same overlapping faults for half an hour, in one run of `schedule 4410001` at commit ea0f78e3, one fix before that release.
The faults were power losses, wiped and old disks, cuts, pauses, lost packets, slow disks, stepped clocks, a burst, starved monitors,
changes of membership and `monitors recover`. Six of them took the majority away. Trucks' ids were hashed, and reports with odd values were stored first.

Each monitor shared an AMD EPYC virtual machine of 3 cores with one of the other cluster, so the limits on a slow disk were doubled. The application was paused for 7 s
where the schedule says 8, since `verify` gives up a simulator after 8 s.

| | 40 simulated nodes | Four JVMs of real Pekko |
|---|---|---|
| Messages a second, and in the burst of 30 s | 50,000 and 500,000 | 10,000 and 30,000 |
| Checks kept | 19 of 22 | 18 of 22 |
| False reports, false links, short chains, silent misses, and lost or changed reports | None | None |
| Violations reported. Gaps cover the others | 9,447 of 9,657 | 11,002 of 11,110 |
| Triggers under a gap | 24% | 19% |
| Violations told after over 10 s, as an outage allows | 27, within 22 s | 36, within 23 s |
| Violations told later than allowed | None | 1 |

| Broken check | Simulated | Pekko | What happened |
|---|---|---|---|
| `ground-truth` | Kept | Once | One violation was told after 10.005 s, while the monitors were starved |
| `checking-keeps-up` | 8 times | 8 times | `checkedThrough` was up to 12.1 s old, mostly while the monitors were starved |
| `gaps-are-prompt` | 5,361 times | 21 times | Gaps came for times that `checkedThrough` had long passed, in and after the burst, and most after the last two outages |
| `new-keys-are-checked` | 1,217 times | 209 times | New keys lay under gaps for up to 63 s after a majority's restart, and 37 s after the burst, where 10 s is allowed |

**Faults of only two monitors also cost gaps, which they should not.** Checking fell over 8 s behind with two slow disks, and with one slow disk
while another monitor was cut off or wiped. Under Pekko, some keys' earlier events were lost when one disk was wiped and another put back, 40 s after the monitors had been starved.

## The scenarios

Each row is one run of `lab/audit/run suite NAME`, on 8 cores of an AMD EPYC virtual machine of 32. The other cores were busy, and the speed of these eight swung
by a factor of two. The monitors start cold. The load is 150,000 messages a second from 40 simulated nodes, or 10,000 where marked \*.
Commit 99f3e5c2 is release 0.4.0, and 8fd73eeb has most of the fixes of 0.5.0. Every wait of over 10 s is one that an outage allows.

| Scenario | What happens | Commit | Result | Violations reported | Triggers under a gap | Longest wait for a report or gap |
|---|---|---|---|---|---|---|
| `healthy` | No fault, and the rules installed again every few seconds | 8fd73eeb | Passes | 302 of 302 | None | 5.0 s |
| `two-killed` | The leader and another monitor die with their disks | 99f3e5c2 | Passes | 307 of 307 | None | 5.3 s |
| `two-killed` | The same | 8fd73eeb | Passes | 305 of 305 | None | 5.0 s |
| `bad-disks` | Monitors return with empty, old and damaged disks, and two more die | 99f3e5c2 | Passes | 555 of 555 | None | 3.1 s |
| `full-disk` | Two monitors cannot write for 25 s | 99f3e5c2 | Passes | 387 of 387 | None | 5.2 s |
| `all-killed` | All five die for 10 s, and two lose their disks | 99f3e5c2 | **Fails** | 425 of 425 | 46% | 23.8 s |
| `no-majority` | Three are paused for 20 s, and later three are killed for 20 s | 99f3e5c2 | **Fails** | 609 of 609 | 56% | 30.1 s |
| `recovered` | `monitors recover`, and later three empty disks \* | 99f3e5c2 | Passes | 913 of 913 | 70% | 45.2 s |
| `joins-after-recovery` | All nodes start after `monitors recover` \* | 99f3e5c2 | Passes | 383 of 383 | None | 1.4 s |
| `restored` | Every voter's disk is lost, and a backup is restored \* | 99f3e5c2 | **Fails** | 426 of 800 | 59% | 55.6 s |
| `membership` | Monitors are added, removed and replaced | 99f3e5c2 | Passes | 510 of 510 | None | 2.6 s |
| `membership` | The same | 8fd73eeb | Passes | 510 of 510 | None | 4.8 s |
| `more-monitors` | Two join beyond the five; one dies with the leader, and one is removed | 99f3e5c2 | Passes | 420 of 420 | None | 2.8 s |
| `more-monitors` | The same | 8fd73eeb | **Fails** | 421 of 421 | 6.3% | 6.6 s |
| `more-monitors` | The same, on a busy host. The gaps began while the monitors were cold | d2122b50 | **Fails** | 418 of 418 | 7.7% | 5.3 s |
| `node-killed` | One node in 40 dies | 99f3e5c2 | **Fails** | 286 of 428 | 14% | 8.3 s |
| `unrelated-killed` | A JVM with no remoting dies | 99f3e5c2 | **Fails** | 377 of 383 | 12% | 8.0 s |
| `unrelated-killed` | The same, on a busy host | d2122b50 | **Fails** | 383 of 383 | 12% | 6.7 s |
| `long-pause` | One node is frozen for 70 s | 99f3e5c2 | **Fails** | 7,210 of 7,210 | 20% | 7.8 s |
| `partitioned` | The application is cut off for 60 s | 99f3e5c2 | **Fails** | 509 of 509 | 62% | 8.0 s |
| `awkward` | Slow hops and long chains, and two monitors die | 99f3e5c2 | **Fails** | 281 of 281 | 5.0% | 6.9 s |
| `awkward` | The same, with the [optimising compiler lowered](../decisions/cold-monitors.md) | After 0.5.0 | Passes | 279 of 279 | None | 3.2 s |
| `edited` | A rule gains a clause \* | 8fd73eeb | Passes | 441 of 441 | 0.1% | 1.4 s |
| `hashed` | Ids are hashed, and two monitors die \* | 8fd73eeb | Passes | 383 of 383 | None | 2.2 s |
| `burst` | Ten times the load for 30 s, with the monitors on four cores | 99f3e5c2 | **Fails** | 1,600 of 1,600 | 84% | 6.3 s |
| `flood` | One more rule is broken 4,000 times a second | 99f3e5c2 | **Fails** | 133,687 of 175,508 | 30% | 8.3 s |
| `subscribers` | A webhook fails, and the leader dies \* | 8fd73eeb | Passes | 383 of 383 | None | 2.1 s |

| Scenario | Why it fails |
|---|---|
| `all-killed`, `no-majority` | New keys must be checked 10 s after the monitors are started. The cold JVMs took 8 to 9 s to serve, and then skipped time up to 19 s and 14 s after their start. `no-majority` passed on 0.2.0, on a machine of its own |
| `restored` | The cold monitors fell behind for about 20 s after the restore, and one skipped. The violations with no report lie under gaps |
| `more-monitors` | The sixth JVM took 12 s to start on full cores, and meanwhile the others' checking fell over 8 s behind once. We take that for a lack of capacity, but have not ruled out the changes between the two commits |
| `node-killed` | It keeps one of [its four limits](../../lab/verifier/README.md#a-dead-node), where 0.2.0 kept three. The monitors fell behind after the death and one skipped, so 8% of the other triggers are unchecked. [Three runs on a quiet machine](../decisions/cost-of-the-fixes.md#gaps), at 8fd73eeb, kept one or two limits, and had 7.0 to 7.3% of all triggers under a gap, or 15% without `nodes gone`. Of 136 planted violations in later flows 128 are reports, and eight such [cannot be decided](../decisions/losses-by-node.md) |
| `unrelated-killed` | One search took too long in the cold monitors, before the death |
| `long-pause`, `partitioned` | While late checking is busy, [`paid-release` gives way](../bugs/gaps/K18-dead-node.md#long-pause-late-checking-makes-a-rule-give-way-audit-1) for some new keys, up to 28 s after the fault. `partitioned` has since passed once, at 5f98d0d4 |
| `awkward` | Searches take too long in the cold monitors, and checking fell over 8 s behind again after the two deaths. The simulator fell 5.5 s behind |
| `burst` | The monitors linked 75% of their best rate of messages and judged 54% of their best rate of triggers, where 80% is wanted. `paid-release` also gave way, as in `long-pause` |
| `flood` | The cold monitors skip nothing, but their searches are slow, so the other rules lie under gaps for the first 15 s. All 210 of their violations are reports. The recorder cannot follow a flood, so the run was stopped after `verify`, and the checks of its record were not made |

The other scenarios last ran on release 0.2.0, at commit 0727cba5 on a machine of 8 cores. The row marked † ran on a busy machine, just before commit 84f5c711.

| Scenario | What happens | Result | Violations reported | Triggers under a gap | Longest wait for a report or gap |
|---|---|---|---|---|---|
| `rolling-restart` | Each monitor is restarted in turn \* | Passes | 914 of 914 | None | 3.8 s |
| `node-paused` | One node is frozen for 15 s | Passes | 1,053 of 1,053 | 9.2% | 7.8 s |
| `old-acks` | A third of the acks are 100 s old \* | Passes | 1,006 of 1,006 | None | 1.1 s |
| `archived-acks` | They are 150 s old, and two monitors lose their disks \* | Passes | 1,467 of 1,467 | None | 1.8 s |
| `odd-values` | Reports with awkward values go through a restart of all five \* | Passes | 365 of 383 | Under 0.1% | 1.0 s |
| `triple-burst` | Three times the capacity of monitors that share one core. At 58b2f269, on 3 cores of a busy host | **Fails** | Not measured | |  |
| `tenfold-burst` | Ten times that capacity | **Fails** | Not measured | |  |
| `slow-readers` † | 250 clients never read the stream | Passes | 300 of 300 | None | 2.1 s |
| `garbage` | Random bytes arrive on every port | Passes | 307 of 307 | None | 2.3 s |
| `bad-requests` | Bad input, and calls with a lesser credential \* | Passes | 383 of 383 | None | 0.9 s |

In `triple-burst` no capacity could be measured: the one core was overloaded from the start, and judged 24,000 messages a second. The monitors kept their shares, and `checkedThrough` stayed within 10 s.
`tenfold-burst` begins the same way, and was not run again. [On two cores](earlier-measurements.md#overload-in-020) such a burst is checked late in full.
The three burst scenarios now play a tape at two, three and ten times the measured capacity. Their rows are from before that.
Only `triple-burst` has run since, on a busy host and with a guessed capacity. The one core was again overloaded from the start, and no answer was late.

## An upgrade

A cluster with TLS that release 0.1.0 had written, with 223 reports and 63 gaps, was opened at 27bb8f2a by the [changelog's steps](../../CHANGELOG.md#upgrading-from-010).
Every field of its reports, gaps and rules was the same, and a new run on it passed `verify`.
