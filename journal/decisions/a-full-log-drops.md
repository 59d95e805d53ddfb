# A full log drops its oldest time

## The problem

With [a queue](a-queue-in-place-of-skips.md), checking can fall behind by the whole log. In 0.7.0 a log that was full of unchecked time refused new batches. The agents' spools then overflowed, each at a time of its own,
so every key was in doubt for as long as the overload lasted.

## Options

| Option | Against it |
|---|---|
| Always refuse | The above |
| Always drop the oldest | After an outage the spools arrive far faster than any checking. The log would drop what the agents could have kept |
| **Drop, except while agents hand in a backlog** | It needs a rule for when a backlog has become an overload |

A batch is of a backlog if it is 13.4 s old when it comes, and checking has yet to reach it.

[A backlog now has more room](room-for-a-backlog.md) before that.

## What went wrong

What a full log refuses grows old in the spools, and so counts as a backlog. An overload that began with one would have kept the log refusing for good. The log now drops again if checking goes on and loses ground over three minutes.
Checking that stands still, as with no majority, is no overload. `PieceStoreTest` has these cases.
