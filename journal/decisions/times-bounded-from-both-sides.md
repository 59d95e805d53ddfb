# A batch's times are bounded from both sides

**Problem.** Five finds had one cause. A machine that is frozen with its clocks dates its next events too early, and only a later ping can show that.
The agent believed any answer that fitted its old upper bound ([ebb-1](../bugs/clocks/ebb-1-answer-as-slow-as-the-freeze.md), [tide-1-lasting](../bugs/clocks/tide-1-slow-answer-hides-a-freeze.md)),
and a monitor that had been frozen itself gave its stale time as exact ([tide-2-shared, tide-2-gap](../bugs/clocks/tide-2-frozen-monitor-misdates-a-node.md)).
After a long silence, any fall passed for a slew ([thaw-3-unseen](../bugs/clocks/thaw-3-all-monitors-frozen.md)).

**The idea.** A monotonic clock stalls, but never leaps, so its offset from cluster time only grows. A lower bound therefore holds from its ping on, and an upper bound only up to its ping.
Any later quick answer vouches for all earlier batches. So a short wait settles nearly every doubt.

## At the node

A ping that was over 50 ms slower than the clock's upper bound allows leaves a doubt. The batches wait, and the node pings again at once.

| The doubt | Then |
|---|---|
| Ends with a quick answer | The batches leave, with their small error or with the jump that it shows |
| Lasts 1.1 s, and is under 450 ms | The batches state it as their error, and wait no more until a quick answer has come. The clock is not moved, since it is most likely right |
| Lasts 3 s, and is greater | They state 450 ms, since over 500 ms would lose their records. The rest is an [assumption](what-cannot-be-known.md) |

| Option | Why not |
|---|---|
| State every answer's bound, with no tolerance | On paper only. Monitors gather pings and read in rounds, so every batch would state milliseconds or tens of them. Short windows that are rightly decided today would be close calls |
| Hold a grave doubt for 30 s, try other monitors, and then state all of it | **Built, and broken on real processes.** A node with a right clock, whose uplink turned 0.6 s slower for 40 s, lost 32 of 40 violations for good. 0.7.0 reported all. A congested link is far commoner than a freeze that one hides |
| After the wait, move the clock to the middle of what the answers allow | Built with that. It halves the error, but makes a right clock wrong, and its stamps then push its peers' clocks ahead |
| Count an outage as waiting | The first slow answer of a cold monitor would lose the whole outage's records |

## At the monitor

A pong waits until a majority has told its time since the ping came (`ConfirmedTime`). If a peer's time is over 30 ms ahead, the pong's error reaches up to it. Pings share one question.
The pong says for how long it was held, so the node's clock stays as exact as before: under 2 ms in `PingsTest` with a wait of 40 ms.

| Option | Why not |
|---|---|
| Each agent pings two monitors | It doubles the connections and wakings, which are a fifth of a monitor's cost. Two monitors can also share one freeze |
| Wait for the echo of an ordinary heartbeat | No new message, but heartbeats leave in the middle of a slice and are echoed by the next. Every batch would wait 150 ms |
| Wait for any heartbeat that comes after the ping | Unsound. It may have been on its way since before the freeze |
| Let a piece's holders refuse it if it seems old | They cannot tell a stale monitor from a slow link, and would refuse most in an overload |

## After a silence

`StandstillWatch` allows for a slew during the first second with no answer, and only for drift after that. A node whose clock is slewed fast while it is cut off now tells of a standstill that never was.
That can only make close calls of deadlines within that much, and the node cannot tell the two apart.

**Wrong guess.** The first form moved the old measurement's date forward by the silence. Pings that were sent early in a freeze of 60 s then seemed far from it, got a slew's allowance, and let 6 s of batches leave untold.

## Tests

`PingsTest` has the node's side, and its cases for ebb-1, tide-1-lasting, tide-2-shared and thaw-3-unseen fail on the old agent. `lab/finds/run slow-uplink-loses-records` guards the other direction. `ConfirmedTimeTest` has the monitor's side.
`PingsTest.soIsItsTimeAfterAFreezeThatTheNodeHasShared` modelled a monitor that gives a stale time as exact, which no agent can notice. It now models the new answer, with the same demand,
and `lab/finds/run tide-2-shared` runs both sides on real processes, where 0.7.0 falsely reports 88 of 100 orders. Its first form passed on 0.7.0, since it judged by the frozen node's own log. ebb-1, tide-1-lasting and tide-2-gap pass too.

In the simulation the new messages take no time, since its agents ping only once. When they drew from a seed's dice, every schedule changed, and four more tests with fixed seeds failed in ways that have nothing to do with clocks:
a late gap over time that had been read as healthy, and late checking that left a trigger. Those are faults of late checking under another schedule.
