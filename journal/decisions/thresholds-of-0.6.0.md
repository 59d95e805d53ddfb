# The monitors' thresholds in 0.6.0

The manual's page on monitors listed every threshold by which they schedule their work, and an operator could not find the rule among them.
It now gives what an operator sees or can change. This entry keeps the sections as they stood, with the thresholds.

## When a monitor fails

| What happens | What the cluster does | What it costs |
|---|---|---|
| A monitor dies, pauses or is cut off, even in one direction | After 1.2 s the others take over its work, and check the last few seconds again. Its agents move to other monitors | A delay |
| It cannot reach another monitor, the ledger or its disk | The leader gives its work to the others. Its agents move once its view of the ledger is 3 s behind another's | A delay |
| It leads, and cannot exchange records with a majority | It hands the lead on after a second, and loses its share | A delay |
| It is far slower than the rest, and holds checking up | The leader rests it: for 4 s if the others are nearly idle, before or with its share, and otherwise for 2 minutes. Repeated rests grow, up to 10 minutes | A delay |
| It returns, or a new one is added | It gets its share after 3 s, or up to 20 s if the others are just catching up. It fetches its share of the last two minutes' records | A delay of about a second |
| Its gaps take over 8 s to reach the leader, while `checkedThrough` moves on | The leader refuses them. The monitor keeps its reports, and goes on from its checkpoints | A delay |
| Its disk hangs | If it leads, it hands the lead on after 1.2 s. The others take over from their own copies of its checkpoints | A delay |
| Its disk is full or slow | It keeps the newest records in memory. Records never take the room that reports need | A gap, only if a verdict needs records that no monitor has kept |
| All monitors restart or lose power | They go on from their [checkpoints](../../docs/recovery.md#after-a-restart-of-all-five), and the agents send again what no disk has | Late reports, [the outage's gap](../../docs/losses.md#an-outage-of-the-monitors), and a gap for what no spool still holds |
| All three copies of a checkpoint are lost, or another release wrote them | That partition starts empty | A gap for the keys that it had |

The leader's log says why a monitor no longer shares the checking. While the monitors are busy, or only three are left, one that still runs
keeps its share through a fault of up to 5 s.

While checking is over 3 s late, catching up comes first: new backups and late checking wait, and large checkpoints come half as often. After a failure,
the third copies therefore take from a few seconds to a minute to return.

During a takeover two monitors may judge one partition. Their reports have the same ids, and merge.

## Overload

**Checking may be 7.5 s behind. If it falls further, it skips to the present.** The skipped time gets a gap at once, which says that it was "put aside", and is
[checked late](../../docs/monitors.md#late-checking). When one monitor skips, every other that is over 3.75 s behind skips to the same moment.

Lag counts from the time at which a slice could be sealed. Waiting for a node, for a slow handler or for up to four long searches is no lag, here or in the sections below.

After a start, a takeover or an outage, checking has 7.5 s to get within that limit. If its pace shows that it will not, it skips
early, to a few seconds ago, so that new keys need not wait for the backlog.

Overloaded monitors therefore check some stretches of time in full, and skip the others. A trigger whose window or past reaches
into skipped time gets a gap of its own. Such gaps **outlast an overload by as long as your rules look back**, unless
late checking has caught up by then.

Two further limits apply:

- A key whose search has held up the rest for 7.2 s gets a gap of its own, and its report if the search ends within 15 s. After that, or if
  many keys are waiting, the search is given up, and late checking makes it again. No report is stored with a chain that was given up.
- A monitor whose network is backed up stops reading from its agents, which keep their records in their spools. One that cannot get its
  reports stored stops checking until it can.

A monitor that has skipped, or whose heartbeats take over 600 ms to be echoed while it is behind, runs its checking at a lower priority for the next 5 to 10 s.
That leaves the processors to heartbeats, the ledger and the agents, and also to other programs on its machine. Large checkpoints then wait for up to 20 s.

Before it comes to that, a burst gets the time and the disk of work that can wait:

| While `checkedThrough` is | Then |
|---|---|
| Over 2 s old | Spare copies of slices of over 200,000 records wait up to 40 s to be archived |
| Over 3 s old | Large checkpoints wait 3 to 20 s longer, by the size of the state. A backup fetches 24 MB of them a second |
| Any age | The JVM's optimising compiler runs at nice 15. That needs `renice` on the `PATH` |

The application is never slowed by any of this. If `CauselineOverloaded` fires in ordinary traffic, [add monitors](../../docs/recovery.md#changing-the-monitors).

## A flood of violations

A clause that is broken over 300 times a second in the whole cluster gives way to the others.

| Checking is | The clause gets |
|---|---|
| Under 2 s behind | A report for each violation, up to 12,000 a second. The monitor takes slices only as fast as it can store their reports |
| Further behind | At most 300 reports a second. Its other violations, and its triggers that would need a search, get a gap of that rule, which lists their keys |
| Under 1.5 s behind again | Reports for the violations under that gap, if they are under 90 s old. [Late checking](../../docs/monitors.md#late-checking) gives the rest, and corrects the rule's counts |

Checking counts as behind by its own monitor's lag, or by a second less than the age of `checkedThrough`. Long chains lower these rates. The triggers of a [hot key](../../docs/language.md#hot-keys) wait for late checking. To follow a flood, read the [stream](../../docs/http-api.md):
every page of `changes` waits for the ledger.

## A costly rule

A clause may take any amount of work while its monitor keeps up. If the monitor is 2 s behind and does not gain, a clause that takes more than its share gives way to the others.
Its triggers that need a search get a gap of that rule, and if that is not enough, all its triggers do. They are judged again as a flood's are.

A clause's share is about a twentieth of a core, and a little more for each trigger. Several costly clauses get less each. On slow machines the time of its searches and chains counts too:
30% of a thread if it makes many reports, and otherwise 60%, once checking is 3.5 s behind. For 30 s after a clause has given way, its share is a sixth, and it gives way a little sooner.

No clause gives way while judging only waits for slices to be linked, or within 3 s of late checking. While slices are taken within 1.5 s, none begins to before its searches are 3.5 s behind. A rule that is installed alone never gives way, and nor does a trigger whose report may still grow.

## Late checking

Time that was skipped, what gave way, and the records of a silent node that returns are checked while the present is under 1 s behind. Their violations
then become reports, and the rules' counts are corrected. The gap stays, and [says](../../docs/reports.md) in which key ranges its time was checked after all.
`partitionsCheckedLate` shows that this is under way. Meanwhile that time gives no new suspects, since most would be correct flows.

For 5 s after a node's return, while checking is busy, keys that began before it get a gap in place of a search, and late checking decides them.

At a new silence it waits, and goes on once that node is back. A node that has been silent for 15 s no longer holds it up. If that node returns, its spool is sent or it is declared gone, another pass follows.
Late checking goes through all the time since the first missing record, and judges it again. Only the slices that were skipped or lacked a node are linked for it, if the memory for state has room for the others' cells.
After a burst the monitors keep in step, so that a slice is linked once for all. If the heap has no room for all their keys twice, the partitions take turns.
It starts again if the partition moves or its monitor restarts. It is given up in two cases:

- The records have left [`log/`](../../docs/monitors.md#disk). Size that for the longest overload that you want checked.
- `--state-size` has no room for the copy of the state that it starts from, or the present needs that room. Size it for three times the state.

## When checking is late

Once `checkedThrough` is 8.5 s old the leader opens a gap for everything that could be reported late,
and moves `checkedThrough` past it. That keeps the promise of a report or a gap within 10 s. The gap's reason is
`checking fell over 8 s behind, so reports may come late`. It names the rules that were in force, even if they have since been removed.

| If a rule | That gap begins |
|---|---|
| Only looks back | At `checkedThrough` |
| Looks forward within a time | That time earlier |
| Looks forward with no time limit | At the rule's oldest open match. Where checking has not reached the end of the leader's last gap, at that end |

The triggers under such a gap are still checked where they can be, and their reports are stored. After an outage, the 8.5 s count from the
ledger's return.

Under overload the leader first stores an **open gap** for all rules, whose reason says `behind under overload`. It covers all that follows,
so a slow ledger or an election makes no answer late. Reports keep coming, and `checkedThrough` stays 4.5 s behind the ledger's time.

| When | The age of `checkedThrough` at which it opens |
|---|---|
| Most workers are saturated | 7.5 s |
| The same, and the ledger has lately taken over 1 s for a write | 6 s |
| They have been for 3 s, and the leader has lately lacked processor time | 6 s |
| They have been for 3 s, and at their pace a skip is under 5 s away | 5 s at the least |
| One has skipped in the last 20 s | 5 s |

As checking moves on, later parts of the same incident take its place. The last closes 8 s after checking was far behind, once it is within 3 s.
A closed part keeps only the time whose answers were late. If none was, it ends at its own start.
