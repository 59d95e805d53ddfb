# What the fixes of 0.3.0 cost in speed

f7636bf9 and 99b53a8a ran in turn, three times each, on one 32-core AMD EPYC virtual machine whose host was busy. Each cell has the three runs in order.

| Measure | f7636bf9 | 99b53a8a |
|---|---|---|
| Messages a monitor core-second, `MEMORY=3g bench/monitors 500000 100 30` | 159,000; 224,000; 181,000 | 165,000; no result in its 100 s; 194,000 |
| Gaps in those runs | 0; 0; 0 | 0; not known; 0 |
| Nanoseconds that the agent adds to a callback, `bench/run agent-cost --runs 3 --warm-up 2 --width 4` | 118; 155; 149 | 123; 179; 186 |
| The same for an ask | 911; 1,545; 1,472 | 1,882; 835; 1,777 |
| Bytes allocated for a callback, and for an ask | 117 and 1,019 | 193 and 1,164 |

The monitors' ranges overlap. A callback costs about 30 ns more, and an ask's figures are too noisy to tell. The agent's time for a plain message was cut off from the output, and is not known.
The new agent's `sender ns` read 0 in every run, so the benchmark probably no longer finds the agent's process, which is now [hidden from its parent](agent-17-child-wait.md).
