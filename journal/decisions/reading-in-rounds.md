# Sockets: rounds, or a waking for each frame

Unless said otherwise, figures are thousandths of a core for five monitors with TLS, which shared four cores of a crowded virtual machine with a tape's player.
That machine's pace moved by 30% between runs, so a thread that a change does not touch is given beside it.

## The problem

The threads `network` and `exchange` took 1,200 ns a message, of which inflating was about 370. The profile was flat: wakings, system calls, TLS, Netty without the optimising compiler,
and a change of thread for every frame. The cost went by frames, and hardly by bytes.

## What was tried

| Design | Result |
|---|---|
| 1. Reading threads sleep 20 ms, and wake for each frame during 100 ms in 400, to set the clocks. Peers' bulk is taken on the network thread | With 200 nodes: `exchange` 436 to 228, `network` 278 to 239 (`keys` 380 and 409). One run each |
| 2. Agents are read once a slice, so that a batch shares its read with the next ping | Written, and dropped before it ran. It would have saved about 40 ns |
| 3. Peers write and read in rounds of 20 ms that cluster time keeps in step. Agents' frames are gathered for 1 ms. Relaying uses no sorting and no boxed keys | Against 1: `exchange` 189 to 230, `network` 191 to 200 ("other" 247 and 279). One run each. **Chosen** |

**The first two are unsound, and we saw that only while writing the second.** Their stated errors were small, since a clock keeps its best round trips. But a batch is vouched for by the
one ping before it. If that ping waits 20 ms, a clock that has begun to run fast can be 20 ms ahead unnoticed. The same holds for heartbeats. So no ping waits over 1 ms,
all monitors send their heartbeats at the same moment, and no thread sleeps within 3 ms of it. That gave back about a tenth of `exchange`.

## Sleeping against waking

One build, alternately with and without `-Dcauseline.wakeForEachFrame=true`. The delay is from a violation's settling to its acknowledgement, in the last 15 s.

| Load | | `exchange` | `network` | `keys` | Their wakings a second | Delay: median, p99 | Agents' clock error: median |
|---|---|---|---|---|---|---|---|
| 200 nodes, 60,000 a second | Rounds | 216 | 162 | 279 | 1,781 | 0.67, 1.01 s | 1.5 ms |
| | Waking | 247 | 195 | 285 | 4,164 | 0.57, 1.01 s | 2.0 ms |
| 60 nodes, 300,000 a second | Rounds | 118 | 168 | 338 | 1,759 | 0.79, 1.15 s | 1.3 ms |
| | Waking | 120 | 208 | 334 | 2,862 | 0.56, 0.95 s | 1.8 ms |
| The same tape again | Rounds | 108 | 163 | 317 | 1,550 | 0.75, 1.09 s | 1.2 ms |
| | Waking | 123 | 213 | 324 | 2,900 | 0.61, 0.97 s | 1.5 ms |

Rounds save 13 to 19% of the two, and add 0.1 to 0.2 s. We had expected half. Busy cores gather frames by themselves, so idle ones may gain more; that was not measured.
On a quiet machine at the full rate, with packed batches and all of this entry, `network` fell from 651 to 244 ns a message, and `exchange` from 635 to 184.

## Three fixed threads

Moving links between threads as the load grows would move TLS's state and timers too. One thread each way proved enough, and a sleeping one costs little.
`PeerBench` offers 800 MB a second to one link; a monitor moves about 200 at 3 million messages a second.

| While a socket is too small for a round | MB a second | Writer, reader busy |
|---|---|---|
| The threads sleep on | 347 | 24%, 24% |
| They wake for each segment | 597 | 48%, 70% |
| **They sleep 2 ms at a time** | 793 | 65%, 62%; at 200 MB, 16% and 14% |

## The JVM's options

Single monitors ran side by side on the same cores, where untouched threads mostly agreed within 7%.

| Option | Effect | Kept |
|---|---|---|
| Netty, the JDK's channels and the monitor's socket code go to the optimising compiler | `exchange` 58 to 48, and 137 to 115. In the first minute that compiler took 14.6 s, not 11.4 | Yes |
| Compile thresholds of 0.02, not 0.1, for code that is not optimised | `exchange` 58 to 57 | No |
| Thresholds of 0.3 for the engine | `keys` 246 to 249, and the compiler 78 to 146 | No |
| No safepoints in counted loops | `keys` 234 to 206, and 267 to 284. Untouched threads moved as much in the first pair | No |
| A tenuring threshold of 1 | The collector 65 to 61, and 78 to 64. It is 16 ns on a quiet machine, and small heaps were not tried | No |

## Not built

One buffer from the socket to the linker. Frames and pieces are 12% of what a monitor allocates, and copying them on the network thread is about 8 ns a message.
Most of what is left is the kernel and TLS: for each batch two reads, a write and TCP's acknowledgement.
