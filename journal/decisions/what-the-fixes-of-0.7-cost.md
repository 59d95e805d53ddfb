# What the fixes of 0.7.0 cost

## The monitors

Budgets are now charged inside loops, and each partition keeps the time that it owes. Both lie on the path of every record, so a loss was expected.

`bench/monitors 1500000 400 75` ran on two commits in turn, on an otherwise idle AMD EPYC virtual machine of 32 cores.

| Messages a monitor core-second | Run 1 | 2 | 3 | Median | Delay, p99 |
|---|---|---|---|---|---|
| 84ec952b (0.6.0) | 478,290 | 594,560 | 563,454 | 563,454 | 1.8 to 1.9 s |
| c0cea2a1 | 588,613 | 574,111 | 541,075 | 574,111 | 1.8 s |

No run had a false report, a miss, a late answer or a gap. The host held back the machine's processors for 27 s during the first run of 0.6.0.

The medians differ by less than the runs of either commit do. Without that first run, the means suggest a loss of about 2%, which three runs cannot show.
The threads that judge keys took 458 to 497 ns a message, against 442 and 464.

The same ran again once searches and linking had bounds on their heap, and a thread watched for [runaway work](runaway-work.md):

| Messages a monitor core-second | Run 1 | 2 | 3 | Median | Delay, p99 |
|---|---|---|---|---|---|
| 84ec952b | 482,189 | 594,741 | 582,771 | 582,771 | 1.7 to 2.0 s |
| b88baaf8 | 555,729 | 532,493 | 591,249 | 555,729 | 1.8 to 2.0 s |

Again nothing was false, missed, late or under a gap. The median is 5% lower, within the spread. The watching thread takes 15 ns a message, or 1%.
The host held back the processors for 256 s during the second run of b88baaf8. The bounds on many hot keys and on simultaneous answers came later.

It ran a third time with nearly all fixes, and again nothing was false, missed, late or under a gap:

| Messages a monitor core-second | Run 1 | 2 | 3 | Median | Delay, p99 |
|---|---|---|---|---|---|
| 84ec952b | 532,713 | 557,505 | 547,104 | 547,104 | 1.8 to 2.0 s |
| f21c1cd1 | 556,891 | 571,243 | 575,682 | 571,243 | 1.7 to 1.8 s |

## The agent

`bench/run agent-cost --runs 1 --warm-up 3 --width 2 --case MESSAGE,CALLBACK,ASK` ran three times on each commit, in turn, on the same kind of machine.

| Nanoseconds added to | 84ec952b | 598f455f | Bytes allocated, before and after |
|---|---|---|---|
| A message | 260, 172, 77 | 141; two outputs were cut off | 96, 96 |
| A callback | 79, 102, 187 | 198, 219, 90 | 193, 193 |
| An ask | 1,983, 1,406, 986 | 625, 1,273, 1,480 | 1,165, 1,173 |

Two runs with no agent differed by up to 203 ns, so only the bytes are exact. A callback may have become dearer, and needs more runs.

The same ran again once tasks were known by identity, and queues and loops were followed:

| Nanoseconds added to | 84ec952b | 88ee6f9e | Bytes allocated, before and after |
|---|---|---|---|
| A message | 139, 292, 205 | 120; two outputs were cut off | 96, 96 |
| A callback | 112, 90, 81 | 159, 121, 131 | 193, 193 |
| An ask | 987, 951, 1,471 | 1,660, 910, 1,041 | 1,165 to 1,189, 1,181 |

A callback was dearer in five of the six pairs, here by about 40 ns.
