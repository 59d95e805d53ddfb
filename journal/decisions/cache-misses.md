# The engine against the cache

## The problem

Five monitors of two cores could not carry the reference load, and nobody knew which part to blame: a live run is noisy, and
saturated monitors change what they do. So the workload was recorded once, in simulated time, and `bench/run reference` replays
it through one monitor's engine: 400 nodes, 36 partitions, a step log of 22 s. It prints a digest of the report ids, which
stayed the same through every step below.

The engine took about 735 ns a message, or 1.1 cores. A live monitor's profile, taken later, put 85% of the process in the
engine, 7% in the network and TLS, and 2% each in the compiler and the collector.

A small C loop showed what a miss costs on the same machine, in 4 GB with huge pages: **280 ns when the next read depends
on it, and 9 ns among independent reads.** The engine already read ahead in places, but each read went through a node, a table
and a page object first, with branches, so few misses overlapped.

## What was tried

Nanoseconds a message, as the mean of simulated seconds 30 to 60. The machine was shared (load average 17 to 45 on 32 cores),
so versions ran at the same time on neighbouring cores, and differences under 4% mean nothing.

| Step | Reading | Judging | Process | Kept |
|---|---|---|---|---|
| Before | 346 | 353 | 726 | |
| Records found by an integer place; decode 64, fetch their predecessors, then write; fetch everything near every due key | 285 | 345 | 652 | In part |
| Fetch only what the clause's kind reads; values addressed without the page object | 297 | 300 | 623 | Yes |
| Varints read with no branch on their length | 320 | 305 | 648 | No |
| Varints read with the position in a register | 306 | 298 | 627 | Yes, as it is shorter |
| Route plain patterns on hash codes, with no boxing (against 634 beside it) | 298 | 303 | 622 | No: a second matcher for 2% |
| `-XX:-UseFPUForSpilling`; no loop unrolling (against 627) | 305; 295 | 301; 287 | 631; 605 | No |
| `-XX:UseAVX=2`; deeper allocation prefetch | No change | | | No |

The first two rows ran apart. The gain is about 15%, where I had guessed at a half.

## Wrong guesses

- **That fetching is nearly free.** The first version fetched three levels of causes, the first receive, the values and the id of
  every event of every due key. Judging got 4 points cheaper and fetching cost 7 more. Finding a record's place and touching
  its two lines is about 25 ns, not 9.
- **That the profiler's hottest frame was hot.** It put 9% in reading one number, through three designs. I moved the values,
  cleared their lines first and changed the copy, to no effect. Sampling bare instruction addresses showed no hot spot at all:
  the frame was only where the compiler's debug information put the code around it.
- **That branches made decoding slow.** Without them each varint waits for the last one's length, which is worse.

## Where the time is now

Found by leaving out one stage, or some rules, at a time.

| Stage | ns | Rules left out | ns saved |
|---|---|---|---|
| Decoding | 53 | The two that stay open for a shipment's life | 100 |
| Writing the step log | 61 | The three on the release | 85 |
| Linking receives, and indexing actors | 61 | `ack-from-bank`, whose 30 s outlast the step log | 77 |
| Matching patterns | 53 | The two short deadlines | 37 |
| Filing by key | 75 | `right-truck` | 25 |
| Judging and excerpts | 300 | The three forbidden orders | 24 |

Nothing stands out, so the next large gain needs less work and not faster work:

- **Standbys judge two thirds of all triggers,** only to learn that they held. If the acting copy named its few exceptions,
  they could skip the proofs: about a seventh of the engine.
- **Smaller records** would lengthen the step log, and so spare most excerpts: about a tenth.
- **The first four stages are paid on every monitor.** At 230 ns they alone put a million messages for each core-second of the
  cluster out of reach, and only [dividing the step log](cluster-shape.md) removes that.
