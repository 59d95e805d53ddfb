# What the fixes cost in speed

f7636bf9 and 702bea30 ran in turn, three times each, on one 32-core AMD EPYC virtual machine. Each cell has the three runs in order.

```sh
bench/run agent-cost --runs 3 --warm-up 2 --width 4 --case MESSAGE,TYPED,PERSISTENT,CALLBACK,ASK
MEMORY=3g bench/monitors 500000 100 30
```

| Measure | f7636bf9 | 702bea30 |
|---|---|---|
| Thousands of messages a monitor core-second | 162; 239; 201 | 204; 198; 212 |
| Of that work, nanoseconds a message on threads outside the pipeline | 504; 400; 476 | 733; 800; 748 |
| Gaps in those runs | 0; 0; 0 | 0; 0; 0 |
| The p99 of a report's delay, in ms | 801; 803; 830 | 821; 825; 848 |
| Nanoseconds that the agent adds to a classic message | 181; 303; 418 | 373; 137; 259 |
| To a typed one | 415; 430; 272 | 346; 375; 317 |
| To a persistent actor's | 456; 291; 329 | 559; 448; 216 |
| To a callback | 123; 66; 96 | 174; 169; 179 |
| To an ask | 1,109; 706; 1,154 | 1,700; 1,660; 2,025 |
| Bytes that it adds to a message, a callback and an ask | 17, 33 and 418 | 17, 109 and 563 |

A callback costs about 80 ns more and an ask about 600. OpenTelemetry's agent also measured slower in the later commit's runs, so some of that may be noise.
The ranges for messages and for the monitors' total overlap. We did not look for what the monitors' other threads now do.

One of the later commit's 45 JVMs did not ship every record, against none of the earlier one's. The output does not say whether it declared that loss.
In 45 more JVMs of 0.5.0, on crowded cores, three were counted so. Each had declared a loss, and none had fewer records than the benchmark expects. Its count has a fifth to spare, so it would not show a small loss.

The share of triggers under gaps when a node dies was not compared here. [The withdrawn assumption](K6a-single-incarnation.md) has what that change costs.
