# A fleet's day in ten minutes

Each fault had been tried alone. `lab/check fleet-day` has [all of them at once](../../lab/README.md#the-fleet-load), under flows that outlive them.

## Runs

Each is a single run. None had a false report, a silent miss or a late answer. The first ran on crowded cores, and the others had eight quiet ones for five monitors and the simulator.

| Build | Nodes | Messages a second | Seconds | Lost machines | Reported | Never checked |
|---|---|---|---|---|---|---|
| Before | 100 | 5,000 | 100 | 0 | 241 of 249 | 1.8% |
| Before | 1,000 | 30,000 | 100 | 0 | 167 of 174 | 13.7% |
| Before, with a profiler | 1,000 | 30,000 | 100 | 0 | 159 of 165 | 17.5% |
| With 1 and 2 | 300 | 20,000 | 200 | 0 | 1,608 of 1,624, which is 99.01% | 0.003% |
| With 1 and 2 | 300 | 20,000 | 200 | 1 | 602 of 651, and the rest were suspects | 0.9%; 0.04% of later flows |
| With all four, and others' changes | 300 | 20,000 | 200 | 0 | All 1,623 | 0.0004% |

The two runs of 300 nodes with no lost machine had seed 2 and a bug rate of 0.01, and the one with a lost machine had 0.003.
The full size was tried once on 32 cores, without the fourth fix. It had printed nothing when it was ended after 880 s. The runs below suggest that it had not hung.

## Causes

1. **Every search across a kill was in doubt.** See [killed-containers.md](killed-containers.md#why-fleet-long-window-failed).
2. **One kill kept every gap around it from saying that it was checked late.** A gap gained `checkedLate` only if no node lacked a record in its time. The leader's gap reaches back over whole windows, so it nearly always had a kill in it.
   The rule was there because such a gap may stand in for a loss that never got its own. Now a killed node's last moment always gets its own, and a node's gap looks only at that node's losses.
3. **A doubt on one side of a search spoilt the other side's proof.** A busy actor that moves by a kill has no stop, and lies in the past of most releases. But if all that follows the acknowledgement is known, no other hand-off matters.
   The search now finishes a small forward side before it gives up.
4. **A missing `stops` was only a suspect if its window had a kill in it:** 8 of the 1,624. The first idea was to prove that the entity lived elsewhere. That is unsound, since a pattern also matches a plain actor of that kind and name.
   But no stop is ever owed. The agent records it after `postStop`, and before the mailbox closes, an adapter ends or a watcher is told. An actor that is killed earlier is like one whose `postStop` hangs, or whose JVM exits meanwhile: it has not stopped.

The first runs also had short chains, which were the simulator's own fault: at a hand-off its ground truth put each stop into the actor's last step.

## What 1,000 nodes cost

At 30,000 messages a second the simulator took 2 cores and the monitors 3.3 to 4.8. Of those, the exchange threads had 0.7, keys 0.5 to 0.9, and compilers 1.4 falling to 0.4. The profile was flat, and two thirds of
the exchange's work with agents was answering them. With so little to spare, the 5 s that a freeze holds back are not worked off in time, and the leader's gap opens. It also opened in one of the runs with 300 nodes.

## At full size

These have 1,000 nodes for 600 s, on eight cores of their own. The machine's other cores were crowded, in the first run far more than in the others.

| Run | Messages a second | Lost machines | Result |
|---|---|---|---|
| Before 5 and 6 | 20,000 | 3 | Overloaded from the fourth minute on. It was ended after 680 s, at 15 GB of disk, and not verified |
| With them | 15,000 | 3 | Passed. Of 530 violations 480 were reports and 49 suspects, which is 99.8% of those whose events arrived. 0.17% of later flows' triggers were never checked, and the longest delay was 6.6 s |
| With them | 15,000 | 0 | Passed. All 515 violations were reported, 0.003% of the triggers were never checked, and the longest delay was 6.8 s |

5. **Each answer of an archive grew with the silences that the fleet had ever had.** Its list of searched slices had an entry for every set of missing nodes, mostly empty, and each entry ran a deflater of its own.
   In the ninth minute that was 24% of one monitor's time. Now only the question's own time is listed, and short lists are sent plain. It no longer shows in the profile.
6. **Every exit [widened all searches](clock-falls.md#exits-in-a-large-fleet).** The busiest rule with a step window asked 1.8 questions a trigger in the first run, and 0.4 in the second. Overload asks for more too, so that is not this change's gain alone.

Neither shows in a short run or a small fleet. The two changes and the lower rate were not tried apart. All three runs came before [second-loss](../bugs/gaps/second-loss.md) was fixed.

In the second run the monitors took 2.4 cores, and 5 to 7 while they checked late around a lost machine. The simulator took 1.1. The nodes need 45 s to join, so the load ends after about 690 s, and `verify` took 70 s more.
The run needed 12 GB of disk, most of it for the archives: a piece of two messages takes some hundreds of bytes. The simulator has 3 GB of live heap, but grew to 17 GB with no `-Xmx`.

## Growth

`lab/finds/losses/growth.sh` ran three days in half an hour, with 150 nodes and 1,500 messages a second on two cores. That build had none of the fixes above.

| Minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| The largest live heap, MB | 93 | 96 | 93 | 94 | 99 | 94 |
| A ledger's folder, MB | 77 | 79 | 77 | 86 | 93 | 94 |

By class, the archive's heads grew most, by 0.9 MB in 20 minutes, and the archive's limits bound them. The ledger kept about 700 reports, and all gaps with their keys.

Two later runs divided the ledger. This is the second, at the same load:

| Minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Reports, gaps, suspects and nodes, with their indexes, MB before compression | 2.0 | 4.2 | 6.4 | 8.6 | 10.5 | 13.5 |
| All other keys, kB | 375 | 376 | 378 | 379 | 379 | 379 |
| The Raft log, MB | 28 | 30 | 28 | 26 | 27 | 26 |
| The store's own log, MB | 6 | 8 | 6 | 1 | 9 | 6 |
| The whole folder, MB | 83 | 87 | 84 | 78 | 88 | 86 |

So only what it was asked to keep grows. The store's log is emptied at about 16 MB, which is as much as the first run's folder rose. Another 48 MB are the spare file and the native library.

Both runs broke the script's limit of 5% on a heap's last ten minutes, with 5.2% and 10.2%. We first blamed short-lived buffers, and the second run took the least of three readings in vain.
The histograms then showed that arrays of bytes go from 11 to 24 MB and back with the Raft log's cached entries, and that the failing monitor had been at a low in minute 20.
The script now holds those arrays against their earlier peak, and the rest of the heap to the same 5%. By that measure the two runs' histograms give 0.5% and 2.1%. It has not been run whole since.

That remaining growth is in classes with a bound: the archive's heads, the losses of up to 1,024 nodes, the clock errors of up to 512, and the roster.
So short a run cannot show a slow leak. Reading the code found two faults that take days or weeks:

- After 1,024 kills the oldest count as any node's. From then on no replaced node's ties were ever dropped, in any partition.
- An agent keeps 2,048 peers, and a new one took the oldest one's place even if that was still in touch.
