# A monitor's own lateness is nobody else's fault

## The problem

After a burst of six times their capacity, monitors gained 1 s in 120 ([burst-goodput](../bugs/overload/burst-goodput.md)). Four time limits each took the monitors' own delay for something else, and each of those made more work.

| A late answer was taken for | Which cost |
|---|---|
| A node's clock error, of up to 450 ms | Each slice had to ask nine others whether a clock fell |
| A fallen clock, if one of them did not answer or had dropped its starts and stops | Every search was widened. One such slice made judging 20 times slower |
| A silent node | A gap, late checking, and a loss that may hide a fall |
| A dead monitor | A replay, and then partitions that moved back in steps |

## The rule

**While the monitors have other work, waiting costs nothing.** `Overload` holds while every monitor that judges is over 1 s behind, and one is at least 75% busy. It ends by itself when they run out of work, and then each limit acts as before.

- **Pings.** A pong says that the monitors are overloaded. The agent then goes on waiting for a quick answer, which vouches for all its batches, in place of stating a slow one as its error. So the error stays a true bound.
  A link that was slow before goes on stating its error. The flag shares the byte of `longRounds`, so the protocol keeps its version: an agent of 0.8.0 reads it as that.
- **Falls.** With a large error, the question is repeated until it is answered, and the earlier slice is linked again if need be. The last 16 slices keep their starts and stops, within a sixteenth of the room.
- **Silence.** A node that is connected to some monitor is not blamed, nor is any while the leader is starved. The excuse lasts 4 s longer. A node whose process has ended is silent as soon as ever.
- **Staffing.** An unheard monitor keeps its partitions for as long as the overloaded cluster was behind when it fell silent, and 10 s at most. One whose process has ended goes at once.
- **Shares.** A monitor must be busier than the others for longer before it lowers its share, by as much as they fall short of the present's pace. A move costs them that much more.

## Options and wrong guesses

| Option | Why not |
|---|---|
| Have the monitor subtract its own delay | It must be a lower bound, and Java does not tell when a ping reached the socket. A thread that did not run knows nothing |
| Hold batches whenever the monitor is starved | Other programs can starve it for good, and then no batch would ever leave |
| Overload whenever **any** monitor is behind | The others would wait for a held node for as long as one monitor replays |
| Overload by the backlog alone | **Built, and it hung.** After 10 s the wait for a node counts as backlog, so a mute node excused itself for ever. `OwnLatenessTest` caught that, and busyness was added |
| Wait for an unheard monitor only by what the backlog exceeds 7.5 s, going by the load of the moment | **Built, and replaced.** [A live monitor was dropped 6 s into a burst](../bugs/overload/starved-monitors-move-partitions.md) |
| Narrow a batch's error after it has left | Slices and checkpoints have used it by then |

## What it costs

- In an overload, a frozen node or a lost machine shows as silent only once checking waits for it, or its connection has been idle for 20 s. Its triggers lie under the overdue gap meanwhile.
- A monitor's machine that is lost in an overload is waited for, which at worst doubles the lag.
- If a node's clock stands still while its batches are held, all of those state the jump, and not only the last second's.
- With a large error, a takeover links up to 16 earlier slices for their starts and stops. That was not timed.

## Tests

`PingsTest`, `LateSearchesTest.norDoesASliceOfThePresentWithALargeError` and `OwnLatenessTest`. The last two fail on 0.8.0. The figures are with [the bug](../bugs/overload/burst-goodput.md).
