# Longer rounds while the cluster is calm

## The problem

A message cost 1,820 ns, and had to cost under 1,670. The profile was flat, but two costs ran across it. Going to sleep and being woken took about 150 ns, for 5,400 wakings a second.
The ledger took about 200, much of it for each entry. [Rounds of 400 ms](longer-periods.md) had been turned down, since every takeover would have had less slack.

## The design

A cluster is **calm** while it has 32 live nodes or more, every monitor works, none has half of its engine over 40% busy, and `checkedThrough` is under 2 s behind the ledger. Then:

- The leader writes every 400 ms, and each monitor writes its findings once, near the end of that round.
- No message wakes the `slices` thread. It takes a turn 5 ms after each [round of the sockets](reading-in-rounds.md).

A resting `keys` thread now takes its turns after every second such round, calm or not. A question and its answer then fit between two turns, where 33 ms out of step often missed one.
A monitor with a gap, late checking or some 50 unstored reports goes back to short rounds by itself, and its writes bring them about for all.

Apart from that, a read that ended inside a frame made both network threads poll every 2 ms for 10 ms. A reader now does so only while the rest is still owed, and a writer only while its own socket is full.

## Numbers

Five monitors of 2.5 GB and a tape's player shared 8 cores, at the reference load. **Each column is one run, and these changes were not measured apart.** `exchange` shows the machine's pace.

| ns a message (wakings a second) | Before | With all of this | Again | A later build |
|---|---|---|---|---|
| Raft's and the ledger's threads | 205 (1,017) | 135 (599) | 139 (591) | 144 (797) |
| `slices` | 116 (638) | 106 (302) | 117 (307) | 102 (305) |
| The network | 255 (1,392) | 232 (1,012) | 238 (1,001) | 233 (977) |
| `exchange` | 132 | 123 | 129 | 120 |

In the last column one monitor's Raft threads were not counted, so about 160 is right.

## The price

One run was verified, with a profiler attached: all 4,070 violations were reported, with a p99 of 2.07 s and at most 2.7 s. It had been 1.3 s on 32 cores.
When a monitor dies, `checkedThrough` is up to 0.4 s older than it would have been, and rounds stay long until the death is noticed.

## Wrong turns

- The last column had half of its rounds short. By our reading, monitors whose holds had begun with different entries each made an entry of their own, for good. A long hold now begins anew with each entry, until a write waits.
  At 300,000 messages a second, 40 of 46 rounds in a row were then long, and their 150 reports had a median delay of 1.1 s and a p99 of 1.6 s.
- Calm first ended when `checkedThrough` was 2 s behind the clock. A long round and a long search come near that by themselves.
- Findings first waited until the last entry was 300 ms old. Another writer could have put that off for ever, so they wait one round at most.

The simulation's seeds from 1,000,000,000,000 on have 34 nodes, and must reach long rounds. Its ledger then holds findings until the round's end, and its agents send every fourth slice.
