# What the fixes to supervision, delivery and streams cost a message

Most of them run only at a restart, a recovery or a stream's end. Three are on paths that every application takes: a call's line is now saved and put back, so is a callback's, and each push of a stream's element notes what its stage has dropped.

`bench/run agent-cost --runs 1 --warm-up 3 --width 2 --arms NO_AGENT,CAUSELINE --case MESSAGE,CALLBACK,ELEMENT` ran three times with 0.8.0's agent and three times with this one, in turns. This one also has the fixes to pools and fibers. The machine was overloaded.

| Case | 0.8.0, added ns | Now, added ns | Bytes allocated, before and now |
|---|---|---|---|
| A message | 190, 122, 174 | 244, 216, 72 | 96 and 96 |
| A callback | 210, 216, 201 | 207, 174, 151 | 193 and 193 |
| A stream's element | 1,781, 1,660, 1,470 | 1,406, 1,562, 831 | 518 and 518 |

Allocation is the same. The noise would hide a change of 100 ns in a message, so no gain or loss is shown. Reliable delivery, Kafka's transactions and the monitors' further searches were not timed.
