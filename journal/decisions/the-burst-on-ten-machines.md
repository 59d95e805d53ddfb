# The tenfold burst on machines with disks of their own

## The questions

They were written before the runs.

1. **Do ten monitors of 8 cores carry the burst while two lose power?** On one machine five monitors share a disk that takes about 1 GB a second, and three survivors have a quarter of the cores to spare at best. Users give each monitor a machine.
   Ten are the fewest with which the burst's goal was set. The load is a tape, since live simulators starved last time.
2. **Where does a takeover's time go at full size?** At a tenth of the size it takes 7 s and all is well, since slices are ten times smaller there. At full size it never catches up.

## The runs

Ten virtual machines of 8 cores and 32 GB each ran a monitor with the default heap, and an eleventh played the tape of `bench/burst 10`. Their disks wrote 1.5 to 3.5 GB a second.
Traffic passed through tunnels on the machines' own cores, and the hosts withheld up to 3 of a machine's 8 cores at times. 13 s into the burst two voters lost power, the leader among them.

A first touch of memory takes seconds a gigabyte there, so most runs have `-XX:+AlwaysPreTouch`, **which is no default.** It stands in for monitors that have run for some minutes. These had 50 s.

| Seed | Build | Heap touched | Reports within 10 s | Latest | Most that a host withheld, in cores |
|---|---|---|---|---|---|
| 8811 | The log's memory alone | No | It fell 40 s behind | | 1.7 |
| 8811 | And that is taken ahead | Yes | 99.97% | 10.5 s | Not read |
| 8811 | The same | Yes | 60% | 25 s | 3.1 |
| 8821 | f6560c94a, with quicker sifting. That machine was replaced | Yes | 98.7%, verified | 14.5 s | 0.9 |
| 8822 | **87958f4e4, with even shares** | Yes | **100%,** verified | 9.2 s | 1.0 |
| 8821 | 92d3b95e8 | Yes | Under 60% | Over 146 s | 1.3 |
| 8823 | **87958f4e4** | Yes | **98.1%,** verified | 13.5 s | 2.5 |
| 8822 | 92d3b95e8 | Yes | 100% | 9.2 s | 0.8 |
| 8811 | **87958f4e4** | Yes | **99.98%,** verified | 10.3 s | 0.3 |
| 8821 | 87958f4e4 | No | Under 67% | Over 142 s | 1.2 |

The verified runs had nothing false, missed or without a timely gap. The others' shares are of the reports that were stored.

**So ten warm monitors come near 99%, and two runs of three reached it.** The runs do not prove a gain over 0.8.0, which had one run as good and one far worse. With their own quick disks, monitors never waited for a read.

## Where a takeover's time goes

These are from the second and third runs, with [a patch](../../experiments/burst/takeover-figures.patch) that prints figures each second.

| Seconds after the loss | | Lag of the partitions that move |
|---|---|---|
| Before | A slice takes one thread 0.5 to 0.8 s to link. Half of the cores are idle | 1.5 s |
| 1 to 2 | The dead are noticed, and checkpoints are restored in 0.1 to 0.2 s each | 5 to 6.5 s, with the checkpoint's age |
| 2 to 4 | The dead monitors' slices are linked again, in 1 to 1.6 s each, and all partitions wait | 6.5 to 8 s |
| 4 to 14 | They catch up. Searches end 3 to 5 s after their slice was taken | Down to 3 s |

| Found | Now |
|---|---|
| Of twelve partitions, one monitor took four and two took none. With ten on eight threads it caught up 7 s after one that took a single partition | `PartitionOrder` counts what each would inherit from both. The most is one over an even share |
| Each search first waited up to 1 s for the archive to write the burst's spare copies | [Their keys are sifted on the heap](the-burst-and-the-disk.md#two-killed-on-one-machine) |
| With an untouched heap, linking a slice took up to 5.4 s. Then the three voters lost touch, and sent all agents away | More is [taken ahead](memory-ahead-of-a-burst.md). That needs over a minute on these machines, so the last run still failed |

We guessed that late questions cost too much here too. Answering was 2% of the profile, and no search took over 15 rounds.

## What stands in the way

- **A takeover uses 8 of the 10 s** before anything goes wrong, so one slow machine is enough. Of the new builds with a touched heap, the two worst runs had hosts that withheld 2.5 cores or more.
- Half of that is the checkpoint's age and linking again. Linking one slice on several threads would save about 2 s, and is not built.
- Memory that was never touched.
