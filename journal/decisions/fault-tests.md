# Fault tests from the outside

## The problem

The engine's property test, the monitors' seeded simulation and the ledger's crash suite each test one
part, and share its author's picture of what can go wrong. `verify` compares reports with the ground
truth, but through one client that moves on from any monitor that fails, so it cannot see a stale or
forgetful monitor. The audit was written from the documentation alone, to ask each monitor separately.

## The design

**Record, then check.** The recorder judges nothing, so a check can be corrected and run again on the
same half hour. Each call has a time from before it and one from after, on one monotonic clock, and
"earlier" always means that one call ended before the other began. A slow recorder can therefore
miss a stale read, but not invent one.

**The schedule names the outages.** Inferring "no majority" from refused reads would excuse a cluster that
hangs with all five monitors up.

## What failed

The load was always 150,000 messages a second on 40 simulated nodes, with the 20 reference rules and TLS.
Runs on separate machines had five monitors of 2 cores, and 10 minutes of faults drawn from a seed.

| Run | Commit | Faults | Violations | False | Missed | Late | Unchecked |
|---|---|---|---|---|---|---|---|
| 1 | f75140f | 15 | 3,041 | **23** | 0 | **7**, to 13.3 s | 4.5% |
| 2 | c3671f4 | 15 | 6,691 | **4** | 0 | **477**, to 17.9 s | 6.6% |
| 3 | 39320f4 | 14, two without a majority | No verdict | | | | |

In runs 1 and 2 no report was lost or changed, and no read was stale. Nor was one in any scenario.
What failed was the handling of an application node that falls silent, and of backlogs.

| Found | By | Then |
|---|---|---|
| False reports that "no Confirm followed", with that Confirm in their own chain, after a 6 s pause of half the nodes. The property test had missed it | Runs 1 and 2, `node-paused` | The engine remembered "no match" for a time in which records were missing. Fixed in 37986a0; the property test now pauses several nodes |
| A gap of about 1 s whenever a monitor fell silent. Killing one on a single machine gave none | Run 1 | None in run 2 |
| One silent node of 40 turned every open match into a keyed gap with suspects. Monitors' CPU doubled, and ordinary reports reached clients up to 15 s late behind them | `node-killed` (95 late), `node-paused` (278) | Suspects are rationed, and such matches are flagged without reading their records. None late at 39320f4 |
| After a node was cut off for 10 to 12 s, its backlog made all five monitors skip, so the healthy nodes' records were lost too | Runs 1 and 2 | A backlog now gets only spare time. That traded the skip for starvation: at 1a2b12a, monitors with little to spare left those nodes silent for over two minutes. Not fixed |
| A wiped monitor showed as a healthy voter after 8 s, but held no partition for 29 s. Cutting off two others then lost keys' history | Run 2 | `status` warns while a partition has fewer than three current copies |
| After all five were killed for 10 s, 68% was unchecked, back to the run's start. Checking the outage late made it 98% | `all-killed`, run 3 | The replay read nodes unevenly, and expired the slower ones' records. Changed in 4aaee96 |
| A rule broken 4,000 times a second left 94% of all rules unchecked, and live nodes were declared gone | `flood` | A limit on chains' size alone let 1,600 reports a second through, and left 37%. With a limit on their number, 10%, which is about that rule's own share |
| In a burst, the gap itself came up to 40 s late, since the overloaded engine had to issue it | `burst` | The leader opens a gap without the engine |
| Faultless runs had 2 to 7 gaps, after an optimisation | `healthy`, `two-killed` | Fixed in bba8bac |
| `verify` ran out of heap on 94 million messages | Run 1 | Its launcher had lost the heap option in a merge |

Overload sustained itself in those runs: a loss made thousands of keyed gaps, which cost the monitors and their
clients more than checking did. [overload.md](overload.md) has what followed.

## Half an hour, and why one seed was not enough

The first schedule had one fault at a time and only simulated nodes. It broke `gaps-are-prompt` 115 times at
7f9982a, and kept all 19 checks at 26f81e4, but it was known while the causes were fixed. Nor did any check judge
the goal that new keys are checked within 10 s: on that same record, `new-keys-are-checked` fails two restarts.

So the schedule now overlaps faults, each run has a new seed, and a second cluster takes the same faults under the
real agent, with three JVMs at 10,000 messages a second. Each new seed found something that the last had not.

| Commit | Seed | Load | Broken | Unchecked |
|---|---|---|---|---|
| f7ab3ad | 7311 | Simulated | `gaps-are-prompt` 21 times; `new-keys-are-checked` after all five restarts of a majority | 19.0% |
| | | Real | Nothing | 2.6% |
| 51a15e0 | 99033, ended after 20 minutes with no `verify` | Simulated | `gaps-are-prompt` 21 times; `new-keys-are-checked` after all three restarts | |
| | | Real | A report after 10.4 s. Then `cluster-time-is-steady`, and with it most checks of time | |
| a8621a9 | 99033 again | Both | See [the results](audit-of-0.1.0.md) | |

| Found | At | Then |
|---|---|---|
| **The cluster's time jumped by an hour.** All five restarted while the next leader's wall clock was an hour fast, and all took its time. Reports almost stopped for seven minutes, under gaps that reached an hour each way. Earlier restarts with a stepped clock, and the simulated cluster in the same second, had shown nothing | 51a15e0 | The time starts from the median of the wall clocks, 08b0cec. In the repeat, a monitor with a stepped clock led once after such a restart, and the time held |
| After a restart of all five, a monitor with an old disk acted from its stale state, never caught up and skipped what its peers had | f7ab3ad | Every holder saves checkpoints, and the first whose replay gets there restores |
| The ledger took 5 to 11 s to start with a 65 MB database, even from five intact disks | f7ab3ad, bc59057 | Followers fetch the log's tail, and do not copy the database |
| A backlog's triggers got second, keyed gaps over 10 s behind `checkedThrough` | f7ab3ad | None for a trigger that its node's silence covers, d6077b6. Three of a like kind came at 51a15e0 |
| A growing gap's `from` crept earlier by up to 0.5 ms, which across an outage counts as reaching back | f7ab3ad | Harmless, but the check has not been loosened for it |
| With two monitors cut off, the other three took 10 s to elect a leader | 51a15e0 | Cause unknown. Not fixed |

How long new keys stayed under a gap, from the start of all five monitors, at 150,000 messages a second on 2 cores:

| Commit | Intact disks | Two wiped | One old, one wiped | Ledger |
|---|---|---|---|---|
| f7ab3ad | 29 s | 31 s | 29 s, then keyed gaps to 98 s | Grown in the run |
| bc59057 | 31 s | 47 s, with skips | 35 s, with skips | Kept from that run, and still being read by the recorder at first |
| 9dd7ef6 | 11 s | 22 s | 21 s | New |

The rows differ in the ledger's size as well as the code, so they overstate the last step's gain.

## The divided design

Ordinary faults passed at the first try on enough cores. Everything that failed follows a backlog or a flood.

| Found | At | Then |
|---|---|---|
| **Late checking sustained an overload.** Two minutes after the load had ended, monitors were still at 100% and put time aside nine times, since each skip began the late pass again | 1d9418d, `burst` | Late passes pause while the present is behind, 84cd738. The same burst then ended about 100 s after its load |
| One build gave 192 and then 434 of 434 reports after a restart of all five. A cold replay only matches the stream's pace, so the outcome hung on whether late passes pushed the present over its limit | 0d165e1, `all-killed` | The same pause, and a long backlog is put aside early. 428 of 429 |
| Sixteen healthy nodes were declared silent while a returning majority was still taking them in | 1d9418d, `no-majority` | No node is blamed until a majority takes batches |
| With a limit of about 2,000 reports a second for a clause, a flood left 99% of all rules unchecked, and gaps came up to 65 s late | 067bd5a, `flood` | The limit is about 300 a second, fc26487. Only the flooding rule is unchecked, and nothing is late |
| Correct stream code was reported, on one core only. An interpreter polled a hub many times in one step, and the walk over causes dropped that step as too early to matter | 43e5702, outside the suite | Such a send's causes are unknown. Idle cores had hidden it, because each element then gets a step of its own |

`two-killed` failed on four cores that other work shared, and passed on nine: five cold monitors take about a core each for
their first 20 s. `burst` was once tried with all five monitors on one core, on the guess that four would no longer be
overloaded. They could not take the simulator in, and four are overloaded enough.

A message can now be linked and never judged, so `burst` also measures triggers a second. That measure is rough: late
checking adds its counts in lumps, which can inflate the best rate.

## After takeover, late checking and losses were reworked

The suite ran twice on separate machines, one scenario at a time on each. [The manual](../../docs/audit.md) has the second run.

| Found | At | Then |
|---|---|---|
| Under an overload of all five, each was taken off the work in turn, and every move cost the others a replay. A burst of 30 s lasted 90 s | 7e25ffb, `triple-burst` | Busy monitors keep their share through short faults. On one shared core they still lose touch with each other, and collapse |
| A key that held up its partition went without its answers, so its report had a short chain for good | 675f7c1, `flood` | The key gets a gap in time, and its report when the search ends. Cold monitors still get a few such gaps |
| **A higher limit on reports brought the flood's failure back.** 12,000 a second while a monitor keeps up, in place of 300, left 80% of all rules unchecked where it had been 10% | 0727cba5, `flood` | The allowance is spent before the lag shows. Not fixed |
| A message between monitors grew past its limit of 64 MiB after `monitors recover`, and was lost whole. No check failed, and only the log showed it | 18440ae9, random faults | Such messages are split |
| After a 9 s cut of half the application, suspects filled the feed and seven violations were told up to 3 s late, at a light load too | 18440ae9, random faults | No suspects in the silence of a node that is back |
| Gaps for a key whose start was skipped said that the rule had just been installed | 18440ae9, random faults | The gaps were due, but the reason misleads |

## A second check of the tests that changed with the design

A test that changes with the code that it judges needs a reader who wrote neither. These changed between b2c270c and f9da452 with none.
Each was read against its earlier self and the contract, and where it looked looser, it was run with the old strictness.

| Test | What changed | Finding |
|---|---|---|
| The simulation's BURST | The cost moved from each partition's matching to each slice's judging. "No monitor skips" became "80% of the slices that there is time for are judged", and one pinned seed of the old design went | As strict. The overload was 1.0 to 2.7 times for a monitor's own partitions, and is 1.25 to 3.25 times. The limit of 85% unchecked stayed. Skipping is now the design, so that check had to go |
| Its BACKLOG | A message costs five times as much, and only the monitor that links it pays | As strict: each monitor is still 67 to 90% busy |
| Its settling time | Three current copies had to be back 12 s after a fault (18 s in three scenarios). A loop added up to 10 s, for monitors that had been slow twice | **Looser.** The loop excuses every run. Without it, 8 of 400 seeds and 6 of 20 restarts failed, two of them after faults of under a second. The monitors were changed, and the loop is gone |
| The audit's `burst` | Its rate was messages read, times the share of partitions not shed. It is now messages linked, and also triggers judged | As strict, with both. Messages alone would not be: one run linked 59% of its best rate and judged 12%. But "best" comes from the same run, which may never show it, and the burst is no set multiple of the capacity. `triple-burst` and `tenfold-burst` measure the capacity first |
| The property test's stand-in for the leader's gap | It excuses lateness under a slow network, lost messages or lost batches | **Looser** for lost batches, which had no excuse before, and that is restored. The other two faults are new, and the real leader does flag them. With no excuse at all, 3 cases were late in three runs of 3,000, each with lost batches and a bad network together |
| `ChainDuties` | It asks for the three nearest matches where it asked for all, and lets a grown report stay complete | The contract changed in the same way, but the check went further in three places. Matches that counted towards `N of` excused a missing unordered one. Any three matches excused one that came after the verdict. And the trigger itself could be marked as cut short. The verifier's author was asked to close these |

Three later changes to the property test were read in the same way, and lie within the contract. On a slow network a case runs on for as long as
`checkedThrough` moves, and misses are judged at the true end. A search through hours of old records may run over its budget. And the check
for needless gaps from one unreadable key applies only where every pattern reads that key from the spoilt field.

The build also runs fewer cases than it did, 600 for 3,000 and 60 seeds for 200, to stay within its time. Large runs make up for that only
when someone starts them.

### The changes after f9da452

| Change | Finding |
|---|---|
| No fork was asked for in an entity whose id was plain in one event and hashed in another | **Looser** than the contract. Without the excuse 19 of 700 such cases failed, and the engine was mended |
| `caused by ... through` was not owed after a loss | **Looser.** Without the excuse 1 of 800 such cases failed, and that one now passes |
| A held-up match counted as one of the three that a report gains | **Looser,** and no longer needed: none of 1,500 cases with delays failed without it |
| A report of a clause that the rule does not have counts as doubtful | **Looser,** even with no edit. The property test now requires that some edition had the clause. `verify` alone still passes it |
| No fork is asked for where an id is unknown; a single incarnation is owed only from 10 ms after its start; a possible trigger of a sequence may be counted | Within the contract |
| A case runs on for 13 s, not 20 | Stricter on misses. With 20 s, 3,000 cases showed nothing more |
| The limits of `node-killed`, and associations in the engine's tests of losses | They ask what the goal and the contract ask |

### Measuring a capacity on one machine

"Three times their capacity" needs the capacity, which differs by machine and by commit, so a first cluster measures it under a ramp.
Five monitors must share one core for a simulator on the same machine to outrun them tenfold. That is harsher than any deployment,
since their heartbeats starve too.

The first ramp was already above the capacity when the monitors were confined to that core. They collapsed, the capacity came out as 4,000
messages a second, and three times that was no overload at all. The ramp now starts lower, and a capacity below its start fails the scenario.

A partition needed a trick too. Agents learn the monitors' addresses, so a relay on other ports would be bypassed. The relay takes the same ports
on another loopback address, and only the simulator's JVM resolves `localhost` to it.

## Where the tests were wrong

- **The recorder was the slow party.** In run 1 it called 62 reports late where `verify` found 7. It
  was serialising every suspect's chain of every gap from five monitors, and one page took 13 s. It now
  drops those chains first. It is still one Python process, so where it alone calls a report late by a
  second or two, look at how long its calls took.
- **The first `burst` gave five monitors two cores.** The simulator could not connect, so no burst was
  tested. They now share four.
- **`healthy` refused a gap that the promises allow**, for a deadline within the clocks' error.
- **Run 3 overwhelmed its own load.** After a 6 s pause of one of its two processes, the simulator never
  caught up: 1.8 million live actors, 132 million messages, and 98,553 reports, most of a 5 s deadline.
  `verify` had not finished after five minutes, and the machines were given up with the record on them.
  Those reports are probably true, but nothing shows it.
- **A shared machine proves nothing about time.** At a load average of 150 on 32 cores, reports were late
  before any fault.
- **`gaps-are-prompt` first knew one window, 60 s.** Two reference rules wait for a `history` to end instead, and most
  have a far shorter one. It now has each rule's own.
- **An outage excused too much.** A violation settled 25 s after it could still be late. Now only the first 10 s can.
- **The checker assumes one clock.** It takes the median distance of the cluster's time from its own, so after the
  jump of an hour only `cluster-time-is-steady` meant anything.
