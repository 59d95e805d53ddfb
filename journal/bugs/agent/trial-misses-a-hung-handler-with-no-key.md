# A trial missed a hung set-up, and a hung handler whose message has no shown field

**Found by** the fix of [the same for shown messages](trial-misses-a-handler-that-hangs.md), which left it.

**How it showed.** A trial called correct flows violated, since a start or a receive seemed never to have happened. A slow one had the time of its first send or its end.

**Cause.** The agent put off such a record unless an installed rule could name it. But a trial may name any.

**Fix.** While anything is installed, each start is written before the set-up, and each step of an actor with a stash before the handler. Both take the path that named ones always took.
A typed actor that awaits its journal still puts the step off, since the framework stashes the message before the handler could run. So does an actor whose kind cannot be told.

A start that leaves before its actor knows its persistence id used to be a loss. It is none if no rule names the start and the actor has done nothing else, or each slow set-up would now give a gap.

| Other way | Why not |
|---|---|
| A thread that writes a record which has been owed for a second | The time would still be wrong by that second |
| Trials refuse unnamed starts | It gives up verdicts that are nearly always right |

**It also mends** killed-stash for classic actors, which no longer owe a step at a kill.

**Cost.** A stashed message leaves one blank record. A handler that could stash and still runs at a clean exit stays undecided, where it was guessed to have handled its message.
A node's records wait for up to 2 s behind a slow set-up that may turn out persistent. None of that was measured.

Writing starts first was timed by itself, three times each in turn, on a crowded machine. A typed actor's spawn, one message and stop took 16.4 to 18.2 µs of processor time before, and 13.5 to 20.3 µs after. So the noise hides any cost.

**Tests.** `OpeningTest.soItIsWithNoShow`, and `lab/finds/run trial-misses-a-hung-handler-with-no-key`.
