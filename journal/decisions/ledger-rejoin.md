# How a monitor returns

## The problem

An acknowledged report must survive any two monitors, disks included. Raft assumes that a voter remembers what it synced.
The study that preceded the code showed what happens otherwise with Ratis 3.2.2: with D and E down, commit on A, B and C,
roll C's disk back, start C, D and E, and 101 of 203 acknowledged entries are gone. A process cannot tell that its own disk
is old, so no check at start-up can cure this.

## The rule

**A Raft id lives as long as one server, and its log is never opened by Ratis again.** Each start is a new *life* with a
random id and an empty log. Raft's assumption then holds by construction.

- *With a leader,* the life takes its own database as the starting snapshot (it holds only committed entries, so an old one
  is still right) or copies the leader's. It asks to join, and the leader swaps old id for new in one joint configuration.
- *With none,* every voter must answer and be idle. The one whose database and log reach furthest applies the whole log,
  committed or not, and founds a new Raft group (a *generation*) from it. Each life accepts one proposal at most, and the
  group is founded only when all have accepted. So there is a moment at which all five were idle, and no older group can
  still commit.
- A first start is the second case with no data. No separate bootstrap path exists that two wiped monitors could take.
- Any trouble ends the life: a full disk, a lost vote, a proposal that fell apart. To the others that is a crash.

The old database and logs stay until the new life votes. Wiping them first would turn an intact disk into a third bad one
if the power failed during the rejoin.

## Options considered and not built

| Option | Why not |
|---|---|
| Restart under the old id, with Ratis's empty-log guard | Loses the 101 entries |
| Old ids after a full restart, once all five are up | Being up is not enough: the three that lack an entry can still elect one of themselves |
| Remove the old id, then add the new | Two changes, with fewer voters in between; with two returning, a commit is on two disks |
| Ratis's snapshot transfer | Founding a generation needs a copy outside any group anyway, so one mechanism serves both |

## What Ratis's source showed

- **It does not check whom a request names.** A new life at the old address would acknowledge entries as the old id.
  `AddresseeCheck` refuses them.
- **Its linearizable read skips the heartbeat round** if that commit index was confirmed before. By our reading, a deposed
  leader can then deny a report that the new leader has acknowledged. Reads send a barrier through the log instead.

## What the crash suite found

The first in-process tests passed at once. `CrashSuite`, on real processes under load, failed on both of its first two seeds.
Neither failure lost data; both left monitors stuck.

1. *Two paused monitors never heard from the leader again.* The first guess, a sender blocked on a paused stream, was wrong,
   and pausing two followers did not repeat it. Pausing the leader and a follower did, in one of three runs. Their logs
   ended exactly where the new leader's compacted log began. The sender threw ("Previous TermIndex not found"), and Ratis
   logged "skipping restart". Now a voter that can reach a leader, but has heard nothing from it for 4 s, ends its life.
   Ratis's history later showed these as RATIS-2487 (the throw) and RATIS-2499 (no restart). They stall a follower and lose
   nothing. Both are fixed in 3.3.0, which we took; the rule stays for any other stuck sender.
2. *A leader with one follower led for a minute,* so the three that returned tried to join it instead of regrouping. Ratis
   checks its majority only when its event queue is idle and no peer is being staged. Now a leader resigns when entries
   have waited 2.5 s with no commit.

## A wrong first version

`monitors recover` first let two survivors go on as a cluster of two, with a warning. That acknowledges on two disks. Now
the number of seats never shrinks: lost monitors keep empty seats, and a minority needs empty monitors to fill enough of them.

## The price

With three monitors restarted and one dead, the cluster waits for an operator, where plain Raft would go on. After a loss
of the majority, four monitors at first copied the whole database; now they [fetch the log's tail](restart-of-all.md#the-ledger).
