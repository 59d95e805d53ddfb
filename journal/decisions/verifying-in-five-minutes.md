# Verifying a large run in five minutes

**Problem.** Three large runs had no verdict, since `verify` was stopped unfinished. It must judge 600 million messages and 100,000 reports within five minutes on 32 cores.
Their logs were gone, so each suspect got a smaller log of its own. All figures are single runs on crowded cores, so counts and processor time are the better guide.

| Log | What it has |
|---|---|
| Burst | 41 million messages in virtual time, with hops of 400 ms and clocks up to 1 ms off |
| Overload | 15 million from `sim --burst 10`, 98 s behind, with its one monitor's 2,711 reports and 1,180 gaps |
| Backlog | 11 million in virtual time, in which a quarter of the nodes fall up to 8 s behind |
| Flood | 4.2 million from `sim --bug-rate 0.7`, with 112,355 reports, which were fetched from a real monitor |

The outcome's JSON was the same before and after on all four, and on a second log with hops of 2 s.

## What was slow

**Not the number of messages.** The burst took 161 core-seconds with a flat profile, and 87% of that was spread over all threads. At that rate 600 million take 75 s on 32 cores.
So judging in parts, which would have cut paths and histories at each seam, was not built. What mattered was the work on one thread, and the searches that have no bound.

| Cause | Change | Before | After |
|---|---|---|---|
| A search that answers no grew one event's whole future, or the other's whole past, between their times | After 256 turns both sides go on in order of time, and stop once they have passed each other | 2,420,459 turns for 1,500 random pairs of the backlog, and 876,117 for the largest | 44,710 and 1,578 |
| The same, in the overload | | 3,780,734 and 539,317 | 346,296 and 11,413 |
| One thread parsed the watcher's 933 MB, and looked up each event and link in one map | Parts of 1 MiB on all cores. A version shares its chain only with the last of its id | 47 core-seconds on the main thread alone | 15 |
| `changes/reports` parsed each stored report and wrote it again, in code that the monitor never optimises | It passes the stored JSON on, as `changes` did | Fetching took 118 s on 3 cores, with the row above | 60 s |
| One thread moved receives up to their sends, and zeroed the columns | All cores do so. Whoever moves an event moves what follows it, so the result does not depend on their order | | Not measured by itself |
| Each gap of an outage read every event of the nodes that joined after it, for each rule | A node's first time is found once | Found by reading | |

The flood as a whole went from 168 to 115 s on 3 cores.

## Wrong guesses

- Slow hops were expected to make searches explode, as [an earlier backlog](independent-verifier.md#out-of-heap) had with 721 s for one rule. They did not in any of these logs: that rule went only from 6.6 to 4.3 s at best.
  The gain in turns is from random pairs, whose answers were the same. So that the earlier case is cured is inferred.
- The audit of chains was the suspect for many reports. It takes 0.6 ms a report, on all cores.

## What is left

Parsing the served reports takes about 10 s for 100,000, on one thread, since a page says where the next begins only at its end. A seventh of the burst's time goes to making texts such as `T-9` from ids.
