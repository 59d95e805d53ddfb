# Does the agent change how often races occur?

A monitor that slows actors can hide a race or provoke it. The workload's planted bugs cannot show this, because the seed
decides them. So the application counts two harmless races of its own. "Truck early" needs a flow's first hops to take longer
than the truck's wait, so it follows the tail of latency. We expected that count to be noisy, and added "order overtaken",
which is far more common.

## What we found

We hoped for a ratio of 1, and did not get it. The figures are in [performance.md](../docs/performance.md#races-in-a-burst).

Alternating runs came first. The counts followed the machine's other load: without the agent, early trucks ranged from 32 to
1,192 a run. We suspected the monitors, which share the machine and are idle in the runs with no agent. So we also ran both
arms at once, where both compete with the same monitors. That narrowed the intervals and lowered the ratios a little, but both
stayed clear of 1. The monitors' load is therefore not the whole cause. The two series overlapped in time, from the eighth
alternating pair on, and added to each other's load.

## What is left

We have not found the cause. There are two guesses, both untested:

- The machine had more runnable threads than cores, so any CPU that the agent adds becomes waiting time.
- The burst starts 15 s after the first message, when the JVMs may still be compiling, and the agent gives them more to compile.

The next runs should use idle cores, monitors on other machines, and a longer `--warm-up`.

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
