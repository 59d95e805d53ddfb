# Doing periodic work less often

## The problem

Nearly half of a message's cost lies outside linking and judging, and most of that goes by the clock and not by the message: Raft's entries, checkpoints, the sockets' rounds and the compilers.
A report's delay was 1.3 s at p99, against a goal of 2, so there was time to trade.

All runs are `bench/monitors 1500000 400 75` on a quiet machine of 32 cores, once each, with new seeds. None had a gap or a wrong answer. Figures are ns a message.

## Periods

[A patch](../../experiments/longer-periods/periods.patch) on 3f272ac5 makes each period a system property. `linking` did not change, and shows the machine's pace.

| | Ledger and others | Storing checkpoints | Network | `linking` | Delay, p99 |
|---|---|---|---|---|---|
| As it was | 177 | 54 | 254 | 386 | 1.3 s |
| Raft's rounds of 400 ms, not 200; large checkpoints every 6 s, not 3 | 125 | 31 | 229 | 352 | 1.9 s |
| Those, with sockets' rounds of 50 ms, not 20, and turns of 50 ms, not 33 | 140 | 31 | 249 | 389 | 2.1 s |

| Change | Gain by itself | Kept |
|---|---|---|
| Raft's rounds | About 40 ns, or 2% | No. A report waits for two rounds, and every takeover would have 0.6 s less slack. Later kept [for a calm cluster](calm-rounds.md) |
| Checkpoints | About 20 ns in storing them. Making and sending them could not be told from the noise | At 5 s, and only while a monitor is at most a quarter busy, so that a replay is quick. Later runs gave 43 to 47 ns, so this gains under 10 |
| Sockets' rounds and turns | None. The network threads woke 1,914 times a second and not 1,510, probably since a round no longer fits a socket | No |

## The compilers

They take a tenth of the whole in the second minute. We had guessed that code was being thrown away and compiled again. A log showed otherwise: a monitor then optimises about five methods a second,
five in six of them for the first time. They are those that run once for a turn or a report.

| The optimiser's thresholds | That compiler | `linking` | `keys` | The archive | Thousands of messages a core-second |
|---|---|---|---|---|---|
| A fifth to a tenth of the usual | 74 | 367 | 466 | 101 | 532 |
| The usual | 190 | 311 | 450 | 102 | 513 |
| Six times the usual | 188 | 309 | 460 | 95 | 523 |

Low thresholds only move the work to before the measured time, and linking was a sixth dearer with them, which a monitor would pay for as long as it ran. So they were not kept.
