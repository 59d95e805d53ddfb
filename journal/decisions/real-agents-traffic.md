# Whether real agents' traffic gains as the simulator's does

Every gain was measured on simulated nodes. `bench/agents` runs the lab's Pekko application, with text ids, against two checkouts' monitors.

These are one monitor at 40,000 messages a second from 3 nodes, over the last 30 s of 110. Each was run once, on 8 cores of a busy machine. No run had a gap.

| | Real agents, 00d70a08 | 0.6.0 | Simulator, 00d70a08 | 0.6.0 |
|---|---|---|---|---|
| Messages a core-second | 244,680 | 258,836 | 152,015 | 170,825 |
| Agents' sockets, ns a message | 904 | 350 | 477 | 245 |
| Linking | 988 | 449 | 619 | 449 |
| Judging | 556 | 800 | 2,410 | 2,006 |
| The optimising compiler | 276 | 579 | 919 | 1,232 |

So real agents gained 1.06 times and the simulator 1.12, which **does not show that they gain as much.** At this rate most of the cost is not paid by the message, and the compiler had not finished.
The two stages that every record passes through gained more under real agents. Judging probably took longer there because [witnesses failed at old futures](old-futures-on-a-path.md). In a shorter run it took 587 and 615.
