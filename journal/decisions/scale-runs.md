# Runs on a thousand machines, and what adding monitors gains

## The problem

The [first run on 1,000 machines](cluster-shape.md#a-thousand-machines) had no verdict. We needed one, and needed to know whether the divided
design carries more as monitors are added. Every run below has TLS and the 20 rules, and is a single run on AMD EPYC virtual machines.

## The rehearsals

They had 92 simulators of one core and seven monitors of 8 cores.

| Load | Faults | Result |
|---|---|---|
| 1.5 million a second | None | The simulators were saturated, and the run showed nothing |
| 150,000 | Two monitors killed | 534 of 534 reported, p99 0.8 s, and two gaps for searches |
| 150,000 | Those, and ten simulators | 519 of 519, p99 1.4 s, and 3.2% of triggers unchecked |

The second and third gave each simulator the load that it has among 1,000. We took that for a tenth of the real run, and it was not. A simulator's
messages to 91 peers share packets, and those to 975 do not. The monitors also saw a tenth of the traffic on most of the cores. A rehearsal should
have kept the cost of a link, and not only the rate.

## The thousand

The first start failed. The test of the links left out six machines, but passed one whose tunnels then came and went. Every simulator waited for it
until the limit, which took five minutes of all the machines. We destroyed the six machines that had missing tunnels and started again, and the test
left out seven more. **A machine that fails after the test still stops the start.** The others should agree to go without it.

The second start, at 8ca612b0, had ten monitors of 8 cores and 1,000 nodes on 976 machines of one core. The test warned that 334 of them had a slow link.
The load was 1.5 million messages a second for 135 s, after a ramp of 20 s. Two monitors were destroyed after about 80 s, and ten simulators after about 120 s.

| What | Found |
|---|---|
| Messages; triggers | 235 million; 48.8 million |
| False reports, false links, short chains and silent misses | None |
| Violations | 62,345, where the planted bugs account for about 6,800 |
| Reported; under a gap | 19,205; 43,140 |
| Late | 473, by up to 8.1 s |
| Triggers under a gap | 74% |
| Monitors' processor time before the faults | 2.4 to 2.9 cores each, or 57,000 messages a core-second |
| From the last log to the verdict | 5.5 minutes, with 19,000 reports and 17,000 gaps |

So the run has a verdict, and it is a failure. Gaps began within 15 s, before any fault, and checking ran 1.3 to 4.6 s behind. With that little slack,
the takeover put time aside 7 s after it began. The late reports that we looked at were settled in those seconds.

A message cost 4.5 times what it does at 400 nodes on three fast simulators. We took no profile, so the cause is inferred. Three quarters of the reports are of
one rule with a deadline, so hops were slow. Slow hops also trebled the cost in the saturated rehearsal, since [step windows then ask
questions](cost-of-a-message.md#what-is-left). The small batches of 1,000 agents explain little: the same 1,000 nodes on three fast machines cost five monitors 7.7 cores, where 400 cost 5.8.

Each monitor then kept about two cores busy for the five minutes that we watched, presumably with late checking.

## More monitors

| Monitors | Rate | Commit | Result |
|---|---|---|---|
| 5 of 2 cores | 1 million | Between f9da452 and 8ca612b0 | 2,012 of 2,012, and 82 triggers unchecked |
| 20 of 2 cores | 3 million | The same | One slow machine held all back, and 36% were unchecked |
| 20 of 2 cores | 3.2 million | The same | 16.3 cores in all, and no gap for 80 s. Then old keys fell onto a slow path, which the [archive](old-events.md) has since replaced |
| 10 of 2 cores, two killed | 1.5 million | ec6f7df | The others fell behind, and were dropped again and again |

[Performance](../../docs/performance.md) has the runs on 4 cores. We did not search for each cluster's highest rate, so these give no ratio.
Every key needs every slice, so the slowest monitor sets the pace, and nothing yet moves work away from one that is slow but alive.

## Two killed at the full rate

| Commit | Result on five monitors of 4 cores |
|---|---|
| 067bd5a | 79% reported, and 75% of triggers under a gap |
| ec6f7df | Time was put aside 10 s after the kill. Each survivor received 100 to 200 MB a second, where the present needs 75, since new backups were filled at once |
| 0eebaeda, which holds those copies back | 3,350 of 3,350, no gap, and the latest after 6.8 s |
| 0727cba5 | 3,847 of 3,851, a third of them only after a gap, and 70% of triggers under a gap |

The last two differ in their machines, and in how long a large checkpoint may wait: 15 s and 3 s. We did not separate those. Three survivors need 2.6 to 3.2
of their 4 cores for the present alone, so the one pass had little to spare.

## The tenfold burst

No run held 15 million messages a second. Eight simulators of 8 cores reached 7.3 million. Sixteen reached 6.7 million, with one thread 48 s behind.
Ten monitors of 4 cores put time aside throughout that burst, so they would not have carried the full one. At the cost measured at 3 million, it
needs 66 cores for the monitors' processes alone.
