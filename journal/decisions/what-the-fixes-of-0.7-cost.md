# What the fixes of 0.7.0 cost the monitors

Budgets are now charged inside loops, and each partition keeps the time that it owes. Both lie on the path of every record, so a loss was expected.

`bench/monitors 1500000 400 75` ran on two commits in turn, on an otherwise idle AMD EPYC virtual machine of 32 cores.

| Messages a monitor core-second | Run 1 | 2 | 3 | Median | Delay, p99 |
|---|---|---|---|---|---|
| 84ec952b (0.6.0) | 478,290 | 594,560 | 563,454 | 563,454 | 1.8 to 1.9 s |
| c0cea2a1 | 588,613 | 574,111 | 541,075 | 574,111 | 1.8 s |

No run had a false report, a miss, a late answer or a gap. The host held back the machine's processors for 27 s during the first run of 0.6.0.

The medians differ by less than the runs of either commit do. Without that first run, the means suggest a loss of about 2%, which three runs cannot show.
The threads that judge keys took 458 to 497 ns a message, against 442 and 464.

The bounds on the heap of searches and of linking came after c0cea2a1, and are not in these figures. Nor is the agent's cost.
