# With two monitors cut off, the other three were slow to elect

Known as K15 from one run of the audit, with no cause. A test of the ledger that failed now and then, with a monitor that named a dead leader for 60 s, had the same one.

**Reproducing it.** Cutting off the leader and one other at once never showed it: 20 trials took 1.4 to 3.7 s. It needs unequal logs. So the two are first cut off from two of the
rest, one entry is written, and then they are cut off from the third. Only that one can win, and it needs both other votes.

| Seconds from the cut to a served read, on a crowded machine | Trials | Median | Worst |
|---|---|---|---|
| 0.2.0 | 15 | 7.3 | over 60 |
| With the first fix | 35 | 3.1 | 8.9 |
| With both | 25 | 3.0 | 4.1 |

**First cause.** Ratis resets a follower's timer when it grants a pre-vote, and the same timer says whether its leader is still valid. A candidate that cannot win asks again about once a
second. So the follower never timed out, kept its dead leader's name, and refused the one candidate that could win, "since it has a leader". `Ballots` now answers pre-votes
itself once the leader has been silent for a second.

**Second cause,** our own. A new leader sends a lagging follower the same entries twice. The follower refused the repeat while it was still writing the first, which ended the stream, and with it the
answer to the first. Ratis sends nothing again until there is a new entry, and a leader that has committed nothing takes none. It stepped down after 2.4 s, and was elected again. The follower
now holds a repeat back until the first is on disk.

**Wrong guesses.** That gRPC's back-off after earlier cuts was the cause; and, for the test, that a monitor which had just rejoined never started its timer. 182 rejoins showed no such thing.

**What remains.** A voter that is itself a candidate answers only when its own round has timed out, which adds up to 1.4 s if peers are silent.

**Tests.** `SlowFollowerTest`: `aPreVoteThatItGrantsIsNoSignOfItsOldLeader`, and `acknowledgesOnlyEntriesThatReachedItsDisk`, which no longer accepts a refusal. **Cost.** Up to eight requests wait for a slow disk.
