# Does the agent change how often races occur?

A monitor that slows actors can hide a race or provoke it. The workload's planted bugs cannot show this, because the seed
decides them. So the application counts two harmless races of its own. "Truck early" needs a flow's first hops to take longer
than the truck's wait, so it follows the tail of latency. We expected that count to be noisy, and added "order overtaken",
which is far more common.

## On a saturated machine

We hoped for a ratio of 1, and did not get it. That agent's ratios were 1.14 and 1.22 on an idle machine, and 1.15 to 1.81 on a crowded one. Today's are in [agent-cost.md](../../docs/agent-cost.md#races-in-a-burst).

Alternating runs came first. The counts followed the machine's other load: without the agent, early trucks ranged from 32 to
1,192 a run. We suspected the monitors, which share the machine and are idle in the runs with no agent. So we also ran both
arms at once, where both compete with the same monitors. That narrowed the intervals and lowered the ratios a little, but both
stayed clear of 1. The monitors' load is therefore not the whole cause. The two series overlapped in time, from the eighth
alternating pair on, and added to each other's load.

## With cores to spare

We guessed that on a saturated machine any CPU that the agent adds becomes waiting time. That is part of it. Side by side on a machine
that was 47% busy at the median, with an agent whose sender by then gave way to dispatchers, the ratio for early trucks fell from 1.65 to
1.12. For overtaken orders it only fell from 1.15 to 1.10, and the agent's run had more in all ten pairs.

The other extreme agrees. With the application and all five monitors on six cores, two alternating pairs gave 1.7 and 5.2.

## Looking for the cause

A CPU profile of one JVM put the agent at 8.8% of the dispatchers' time, and its sender at 1% of the process. It showed two faults.

- The sender loaded `CompletableFuture` before the hooks were installed. So the field for a future's note was never added, and every
  future took the fallback meant for a second agent: a lock and a weak reference. No test noticed, since the fallback is correct.
- `ClassValue` look-ups were about a quarter of the agent's time. A flat table replaced them.

With both fixed the share was 8.0%, in one profile on a crowded machine. The ratio did not move. "Before" is afa1aed and "after" is
d728b31, by turns on an otherwise idle machine. All rows are side by side, with seeds 1 to 3 or 1 to 2 repeated three times. The last five
rows skipped `verify`.

| Series | Pairs | Overtaken | Early | Overtaken in the burst's first 10 s | In its last 20 s |
|---|---|---|---|---|---|
| Before | 9 | 1.14 (1.11 to 1.17) | 1.16 (1.10 to 1.22) |  |  |
| After | 9 | 1.14 (1.10 to 1.17) | 1.22 (1.13 to 1.36) |  |  |
| Control | 9 | 0.99 (0.97 to 1.01) | 0.99 (0.94 to 1.03) | 0.98 (0.94 to 1.02) | 0.99 (0.96 to 1.02) |
| Switched off | 6 | 1.10 (1.07 to 1.12) | 0.89 (0.71 to 1.05) | 1.18 (1.14 to 1.22) | 1.05 (1.02 to 1.07) |
| After, again | 6 | 1.12 (1.08 to 1.16) | 1.18 (1.11 to 1.26) | 1.22 (1.18 to 1.27) | 1.05 (1.00 to 1.11) |
| Control, one arm 4 s late | 9 | 1.00 (0.98 to 1.02) | 1.04 (0.95 to 1.16) | 1.04 (1.00 to 1.09) | 0.97 (0.95 to 0.99) |
| After, bursts aligned | 9 | 1.11 (1.07 to 1.16) | 1.18 (1.08 to 1.27) | 1.08 (1.01 to 1.16) | 1.13 (1.10 to 1.18) |

The control is at 1, so the effect is real. Most of it stays with recording switched off, when no ring is written and the monitors are idle.

The excess sat in the first ten seconds, which pointed at the compiler: C2 compiles about a quarter more bytecode with the agent. But the
agent's arm also starts 3 to 4 s later, and we suspected that offset. It does nothing to a control. With the other arm held back to match,
the total stayed and the excess spread over the whole burst. So the early excess was probably the monitors' own warm-up, which the plain arm
had partly escaped, and neither the compiler nor the offset is shown to be the cause.

Two more guesses failed. Young collections copy the same 14 to 16 MB with the agent and without. Forbidding the compiler to inline the
hooks did not shrink its work.

## What is left

The best remaining explanation is the plain one: each hop is a little longer, and a race whose window is a few hops follows. The rest of the
profile is flat, with no method above a tenth of the agent's time. We see no change that would bring the ratio to 1.

## Every run

| Series | Seed | Overtaken: without, with | Early: without, with |
|---|---|---|---|
| Alternating | 1 | 2376, 2562 | 191, 253 |
| Alternating | 2 | 2063, 2607 | 164, 214 |
| Alternating | 3 | 2045, 2386 | 227, 208 |
| Alternating | 4 | 1728, 1329 | 104, 73 |
| Alternating | 5 | 1603, 2620 | 122, 299 |
| Alternating | 6 | 1523, 1451 | 77, 68 |
| Alternating | 7 | 1192, 1918 | 32, 95 |
| Alternating | 8 | 1180, 2309 | 58, 146 |
| Alternating | 9 | 2254, 2811 | 250, 406 |
| Alternating | 10 | 2741, 3247 | 412, 899 |
| Alternating | 11 | 2962, 3536 | 655, 679 |
| Alternating | 12 | 3263, 4615 | 1192, 3076 |
| Alternating | 13 | 2019, 4516 | 207, 3188 |
| Alternating | 14 | 2446, 2648 | 203, 319 |
| Side by side | 1 | 2711, 2830 | 362, 392 |
| Side by side | 2 | 3038, 3388 | 894, 1342 |
| Side by side | 3 | 2440, 2964 | 386, 577 |
| Side by side | 4 | 3062, 3312 | 447, 858 |
| Side by side | 5 | 3542, 4370 | 1157, 2429 |
| Side by side | 6 | 3071, 3683 | 757, 808 |
| Side by side | 7 | 3375, 3890 | 731, 2290 |
| Side by side | 8 | 3178, 5027 | 1688, 4152 |
| Side by side | 9 | 3611, 3507 | 1532, 2861 |
| Side by side | 10 | 1687, 1816 | 109, 149 |
| Side by side | 11 | 2011, 2219 | 198, 231 |
| Side by side | 12 | 2602, 3056 | 351, 612 |
| Side by side, cores to spare | 1 | 1458, 1724 | 86, 119 |
| Side by side, cores to spare | 2 | 1405, 1571 | 105, 118 |
| Side by side, cores to spare | 3 | 1559, 1660 | 123, 130 |
| Side by side, cores to spare | 4 | 1476, 1587 | 113, 133 |
| Side by side, cores to spare | 5 | 1442, 1600 | 113, 126 |
| Side by side, cores to spare | 6 | 1554, 1801 | 108, 115 |
| Side by side, cores to spare | 7 | 1516, 1616 | 108, 116 |
| Side by side, cores to spare | 8 | 1441, 1550 | 126, 113 |
| Side by side, cores to spare | 9 | 1439, 1529 | 90, 116 |
| Side by side, cores to spare | 10 | 1454, 1589 | 112, 117 |
| Alternating, six cores | 1 | 2221, 4060 | 240, 1068 |
| Alternating, six cores | 2 | 2476, 3813 | 281, 1735 |
| Before | 1 | 3346, 3817 | 432, 525 |
| Before | 2 | 1697, 1975 | 149, 153 |
| Before | 3 | 1443, 1767 | 99, 125 |
| Before | 1 | 1598, 1785 | 105, 125 |
| Before | 2 | 1520, 1771 | 105, 137 |
| Before | 3 | 1520, 1715 | 104, 121 |
| Before | 1 | 1447, 1729 | 115, 120 |
| Before | 2 | 1594, 1747 | 105, 119 |
| Before | 3 | 1492, 1571 | 111, 124 |
| After | 1 | 1554, 1734 | 104, 110 |
| After | 2 | 1534, 1798 | 123, 135 |
| After | 3 | 1451, 1732 | 95, 112 |
| After | 1 | 1883, 1904 | 155, 199 |
| After | 2 | 1552, 1676 | 112, 123 |
| After | 3 | 1440, 1668 | 105, 119 |
| After | 1 | 1462, 1732 | 64, 114 |
| After | 2 | 1540, 1802 | 106, 141 |
| After | 3 | 1580, 1834 | 117, 139 |
| Control | 1 | 1459, 1464 | 109, 110 |
| Control | 2 | 1409, 1414 | 105, 103 |
| Control | 3 | 1523, 1486 | 107, 116 |
| Control | 1 | 1509, 1540 | 103, 104 |
| Control | 2 | 1487, 1429 | 101, 109 |
| Control | 3 | 1526, 1449 | 100, 102 |
| Control | 1 | 1517, 1485 | 106, 91 |
| Control | 2 | 1501, 1449 | 108, 103 |
| Control | 3 | 1414, 1472 | 112, 103 |
| Switched off | 1 | 1391, 1599 | 98, 51 |
| Switched off | 2 | 1445, 1541 | 102, 110 |
| Switched off | 1 | 1433, 1560 | 96, 108 |
| Switched off | 2 | 1413, 1539 | 90, 88 |
| Switched off | 1 | 1405, 1593 | 98, 93 |
| Switched off | 2 | 1830, 1939 | 119, 104 |
| After, again | 1 | 1569, 1712 | 106, 116 |
| After, again | 2 | 1534, 1814 | 113, 135 |
| After, again | 1 | 1475, 1748 | 83, 112 |
| After, again | 2 | 1586, 1667 | 114, 140 |
| After, again | 1 | 1935, 2155 | 159, 183 |
| After, again | 2 | 1978, 2159 | 186, 199 |
| Control, one arm 4 s late | 1 | 1797, 1837 | 147, 147 |
| Control, one arm 4 s late | 2 | 1494, 1547 | 105, 88 |
| Control, one arm 4 s late | 3 | 1349, 1365 | 99, 88 |
| Control, one arm 4 s late | 1 | 1464, 1445 | 96, 92 |
| Control, one arm 4 s late | 2 | 1600, 1612 | 119, 129 |
| Control, one arm 4 s late | 3 | 1457, 1418 | 67, 101 |
| Control, one arm 4 s late | 1 | 1465, 1361 | 92, 92 |
| Control, one arm 4 s late | 2 | 1420, 1441 | 96, 105 |
| Control, one arm 4 s late | 3 | 1461, 1497 | 100, 112 |
| After, bursts aligned | 1 | 1822, 1896 | 128, 146 |
| After, bursts aligned | 2 | 1596, 1641 | 100, 115 |
| After, bursts aligned | 3 | 1589, 1830 | 123, 156 |
| After, bursts aligned | 1 | 1642, 2024 | 133, 153 |
| After, bursts aligned | 2 | 1599, 1706 | 130, 116 |
| After, bursts aligned | 3 | 1712, 1930 | 112, 152 |
| After, bursts aligned | 1 | 1694, 1804 | 134, 151 |
| After, bursts aligned | 2 | 1667, 1775 | 117, 145 |
| After, bursts aligned | 3 | 1508, 1852 | 101, 140 |
