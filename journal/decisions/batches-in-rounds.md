# Agents send two slices at a time

## The problem

A batch cost its monitor a read for the ping, a write for the pong and a read for itself, whatever it held. With 400 nodes that was 12,000 system calls a second, each with its TLS record.
In a profile at the full rate they took over four fifths of the `exchange` thread. An agent also made one write for every 4 kB of a batch.
Yet the ledger's time, without which no slice is sealed, moves only every 200 ms.

## Options

| Option | Calls for each slice | |
|---|---|---|
| A ping and a batch for each slice | 3 | As it was |
| **One ping for two slices, and their batches in one write** | 1.5 | Chosen. No protocol changes, so agents of 0.5.0 work as they did |
| Four slices | 0.75 | Not run. An acknowledgement could take 700 of the 1,500 ms after which an agent leaves its monitor |
| No ping: the batch carries a reading of the clock, and the monitor checks it | 1.3 | Not built. A monitor does not know the trip's length, so it could not tell a clock that stood still from a slow link |

## Numbers

`bench/monitors 1500000 400 75` on a quiet machine of 32 cores, in the order of the runs, with one build and new seeds. No run had a gap or a wrong answer. `linking` did not change, and shows the machine's pace.

| Slices at a time | 2 | 1 | 2 | 1 | 2 | 2 |
|---|---|---|---|---|---|---|
| `exchange`, ns a message | 122 | 182 | 112 | 176 | 127 | 119 |
| `linking` | 375 | 363 | 351 | 359 | 395 | 369 |
| Thousands of messages a core-second | 480 | 534 | 567 | 546 | 499 | 533 |
| Delay, p99, in seconds | 1.40 | 1.27 | 1.28 | 1.26 | 1.34 | 1.31 |

It saves about 60 ns, or 3%, which the machine's changes of pace hide in the total.

## The price

Records stay on their node for 50 ms longer on average. A machine that is lost takes that much more with it, under its gap. A killed container's are shipped from its volume, and an exit does not wait for the round.

## A wrong turn

Three of these runs were meant to try other periods in the monitors too. `up` does not pass `CAUSELINE_OPTS` to them, so only the agents changed.
