# Does the agent change how often races occur?

A monitor that slows actors can hide a race or provoke it. The workload's planted bugs cannot show this, because the seed
decides them. So the application counts two harmless races of its own. "Truck early" needs a flow's first hops to take longer
than the truck's wait, so it follows the tail of latency. We expected that count to be noisy, and added "order overtaken",
which is far more common.

## On a saturated machine

We hoped for a ratio of 1, and did not get it. The figures are in [performance.md](../docs/performance.md#races-in-a-burst).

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

## What is left

The agent makes each hop a little longer, and a race whose window is a few hops should follow. We have not shown that this is the whole
tenth. The burst also starts 15 s after the first message, when the JVMs are [still compiling](agent-cost.md#why-separate-runs-show-more).
The next runs should have a longer `--warm-up`, and a control with no agent in either arm.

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
