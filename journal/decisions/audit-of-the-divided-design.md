# The first audit of the divided design

These are the results from when the work had just been divided among the monitors, before takeover, late checking and losses were
reworked. [The manual](../../docs/audit.md) has today's, and [fault-tests.md](fault-tests.md) tells what was learnt.

**No run had a false report, a false link, a silent miss, a lost or changed report, or a stale read. But the limits on time are
broken after an outage of the majority and in overload, and a dead or long-paused application node costs more than it should.**
Every run has TLS and the 20 reference rules, on 40 simulated nodes. The audit of this design has not been run under the real agent.

## Ten minutes on separate machines

The faults were those of `schedule 160511 --seconds 520`, at 150,000 messages a second. Each monitor had a virtual machine of 2 cores.
They included three outages, `monitors recover`, old and wiped disks, cuts, pauses, lost packets and stepped clocks. It was run
at two commits, and the later one came out worse in one check.

| Figure | At 66f67a4 | At c66dd22 |
|---|---|---|
| Checks kept | **18 of 21** | 19 of 21 |
| Violations reported. Gaps cover the others | 3,692 of 3,985 | 3,379 of 3,919 |
| Triggers under a gap, of which some were checked late | 38% | 41% |
| Violations told later than 10 s, the latest after 40 s | 153 | 130 |
| `ground-truth` | **Broken:** 2 of those were later than an outage excuses | Kept |
| `new-keys-are-checked`: gaps cover new keys too long after a fault, or with none | **Broken 1,124 times** | Broken 742 times |
| `gaps-are-prompt`: gaps came for times that `checkedThrough` had long passed | **Broken 450 times** | Broken 1,388 times |

At c66dd22 seven searches ran over their budget while the monitors were cold, before any fault.

## One machine

Of the 23 scenarios, 14 pass and 6 fail. `full-disk`, `slow-readers` and `garbage` have not been run to their end on this design.
Each row is the latest run of `lab/audit/run suite NAME`, on some cores of a shared virtual machine. Those with 3 cores
have a load of 10,000 messages a second, and the others 150,000. A trigger that is checked late still counts as under its gap.

| Scenario | Result | Violations reported | Triggers under a gap | Longest wait for a report or gap | Cores | Commit |
|---|---|---|---|---|---|---|
| `healthy` | Passes | 321 of 321 | 0.0% | 4.1 s | 4 | f0fbe43 |
| `two-killed` | Passes | 305 of 305 | 0.0% | 3.5 s | 9 | 0d165e1 |
| `bad-disks` | Passes | 562 of 562 | 0.0% | 2.7 s | 9 | fc26487 |
| `all-killed` | **Fails** | 428 of 429 | 57.6% | 28.4 s | 7 | 067bd5a |
| `no-majority` | **Fails** | 590 of 604 | 45.4% | 32.8 s | 7 | 8673785 |
| `membership` | Passes | 507 of 507 | 0.0% | 2.8 s | 9 | fc26487 |
| `more-monitors` | Passes | 429 of 429 | 0.0% | 2.4 s | 9 | 0d165e1 |
| `node-killed` | **Fails** | 277 of 433 | 5.3% | 3.0 s | 7 | 067bd5a |
| `node-paused` | Passes | 1,073 of 1,073 | 9.0% | 8.5 s | 9 | 0d165e1 |
| `long-pause` | **Fails** | 3,997 of 7,234 | 30.9% | 8.7 s | 9 | fc26487 |
| `awkward` | Passes | 281 of 281 | 0.0% | 2.6 s | 9 | 0d165e1 |
| `old-acks` | Passes | 1,006 of 1,006 | 0.0% | 2.3 s | 3 | 0d165e1 |
| `hashed` | Passes | 383 of 383 | 0.0% | 3.6 s | 3 | bb2d7f6 |
| `burst` | **Fails** | 1,654 of 1,671 | 80.4% | 12.1 s | 7 | 067bd5a |
| `flood` | Passes | 1,215 of 175,513 | 10.3% | 3.7 s | 9 | fc26487 |
| `rolling-restart` | Passes | 913 of 913 | 0.0% | 3.0 s | 3 | bb2d7f6 |
| `recovered` | **Fails** | 858 of 909 | 80.3% | 53.5 s | 3 | bb2d7f6 |
| `joins-after-recovery` | Passes | 383 of 383 | 0.0% | 2.9 s | 3 | bb2d7f6 |
| `subscribers` | Passes | 383 of 383 | 0.0% | 2.2 s | 3 | bb2d7f6 |
| `bad-requests` | Passes | 383 of 383 | 0.0% | 3.0 s | 3 | bb2d7f6 |

| Scenario | Why it fails |
|---|---|
| `all-killed`, `no-majority`, `recovered` | Restarted monitors are cold, and put their backlog aside. New keys lie in gaps for more than the 10 s allowed, and some gaps reach too far back. `recovered` had too few cores |
| `burst` | In overload, 69 violations were told late. The monitors linked 64% of their best rate of messages and judged 24% of their best rate of triggers, where 80% is wanted. New keys lay in gaps for 15 s after it |
| `node-killed` | 0.9% of the other triggers are unchecked, where 0.1% is allowed. Only 3 of 4 violations in flight are reported, and 114 of 137 in later flows |
| `long-pause` | The pause causes thousands of real violations. Only 55% become reports, where 99% is wanted, at least in part because of the limit on a clause's reports. Some gaps reach too far back |
