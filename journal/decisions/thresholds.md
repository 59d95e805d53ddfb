# The monitors' thresholds in 0.8.0

The manual's page on monitors listed the thresholds by which they schedule their work, and an operator could not find the rule among them.
It now gives what an operator sees or can change. This entry has the sections with their thresholds. [An earlier one](thresholds-of-0.6.0.md) has those of the design that skipped time.

## When a monitor fails

The others take over its work, and check the last few seconds again. The leader's log says why a monitor no longer shares the checking.

| What happens | What the cluster does | What it costs |
|---|---|---|
| A monitor dies, pauses, is cut off even in one direction, or its disk hangs | A process that has ended is noticed at once, and anything else after 1.2 s. If the monitors are busy, or only three are left, one that may still run gets up to 5 s. A new leader takes about a second. Its agents move to other monitors | A delay |
| It is slower than the rest | It [takes a smaller share](../../docs/monitors.md#a-slow-monitor) | A delay |
| It returns, or a new one is added | It gets a share after 3 s, and fetches its part of the last two minutes' records | A delay of about a second |
| Its disk is full or slow | It keeps the newest records in memory, and the others copy its checkpoints from there. An agent's backlog waits for a slow disk, or goes to another monitor. Records never take the room that reports need | A gap, only if a verdict needs records that no monitor has kept |
| All monitors restart or lose power | They go on from their [checkpoints](../../docs/recovery.md#after-a-restart-of-all-five), and the agents send again what no disk has | Late reports, [the outage's gap](../../docs/losses.md#an-outage-of-the-monitors), and a gap for what no spool still holds |
| All three copies of a checkpoint are lost, or release 0.1.0 or a newer release wrote them | That partition starts empty | A gap for the keys that it had |

After a failure, the third copies take from a few seconds to a minute to return, since catching up comes first.

### A slow monitor

**A monitor that holds checking up, while the others have room, passes some of its slices and partitions on to them.** It finds that out within 2 to 5 s, and halves its share at most, unless the others are idle.
It goes on storing records, and takes more again once it has had room for 2 to 6 s. `sharePercent` shows its share, and its log each change.

- One that joins busy monitors begins with a third of a share, since it may be cold.
- One that can carry nothing tries again after 2 s, and then ever more rarely, down to once in 9 minutes.
- If all have lowered their shares, all take full ones again.
- If all are equally short of time, nothing moves. Nor does it in the 30 s after a start or a takeover, unless the others are idle.

## When a node fails

| What happens | What the cluster does | What it costs |
|---|---|---|
| Some of a node's records do not arrive | The monitors ask each other for them, and then the agent's spool | A gap, only if nobody has them |
| A node's records are late | Checking waits for them. From 5 s on the node is `silent` in `status`, and may be declared gone, which ends the wait | All reports are that much later. Nothing is unchecked |
| They are 8.4 s late | Checking goes on without the node, unless the monitors themselves could not listen | A gap until it returns or is gone. If it returns, its records are checked late |
| Its own Pekko cluster has removed it, and it sends nothing for 3 s | It is `silent`, and is not waited for | The same, since it may run on. [Order on the other members](../../docs/losses.md#removed-members) is decided from the removal on |

A silent node stays silent until it returns, an agent or [a witness](../../docs/deployment.md#kubernetes-as-a-witness) says that it has stopped, or you run `causeline nodes gone NAME`. If that JVM turns out to have run on, by its return or by its spool, all nodes get a gap for that time.

## Overload

**What the monitors cannot check at once waits in their logs, and is checked in order.** So an overload, a takeover and a restart delay reports, and lose none.
New keys are late too until the backlog is gone, under [the overdue gap](../../docs/monitors.md#when-checking-is-late). A burst of *L* times the monitors' capacity makes a report late by *L* − 1 seconds for each second that it has lasted.
If `CauselineOverloaded` fires in ordinary traffic, [add monitors](../../docs/recovery.md#changing-the-monitors).

**Time is skipped only once all three logs that held it have dropped it,** for want of [room](../../docs/monitors.md#disk). It then has a gap for good, whose `cause` is `skipped`. So size `--log-size` for the longest backlog that you want checked.

- A skip goes up to a sixteenth of the log beyond what was dropped, so that checking gets a stretch in one piece before the log overtakes it again.
- A trigger whose window or past reaches into skipped time gets a gap of its own.
- A rule that is edited or removed during a backlog keeps a gap for what its old clauses had yet to check.
- Waiting for a node or a slow handler does not count as being behind.
- In a backlog, a node that is still sending gets the time that it needs. Once checking has waited for a few such nodes alone for 10 s, they are declared silent.
- A key whose search alone has held up the rest for 7.2 s gets a gap of its own, and after 15 s the search is left to late checking. In a backlog, a search has 15 to 30 s.
- A monitor whose network is backed up stops reading from its agents, which keep their records in their spools. While the ledger is slow, checking goes on through the time that it has passed, until unstored reports fill 6% of the heap.
- In a burst, the spare copies of large slices wait up to 40 s to be archived.
- An overloaded monitor checks at a lower priority, so that heartbeats and the ledger go on. Other programs on its machine then come first too.
- Put `renice` on a monitor's `PATH`, so that its JVM's optimising compiler yields to a burst.

## A flood of violations

**A clause that is broken over 300 times a second in the whole cluster gives way to the others.**

| Checking is | The clause gets |
|---|---|
| Under 2 s behind | A report for each violation, up to 12,000 a second |
| Further behind | At most 300 reports a second. Its other violations, and its triggers that would need a search, get a gap that lists their keys |
| Under 1.5 s behind again | Reports for the violations under that gap. Those over 90 s old, and those of a [hot key](../../docs/language.md#hot-keys), wait for [late checking](../../docs/monitors.md#late-checking) |

Long chains and long texts lower these rates. To follow a flood, read the API's [`stream`](../../docs/http-api.md#the-feed).

## A costly rule

**A clause may take any amount of work while its monitor keeps up.** If the monitor is 2 s behind and does not gain, a clause that takes more than its share gives way to the others. If only its searches are behind, the limit is 3.5 s.
Its triggers that need a search get a gap of that rule, and if that is not enough, all its triggers do. They are judged again as a flood's are.

A share is about a twentieth of a core, and a little more for each trigger. A rule that is installed alone never gives way, and none begins to in the 30 s after a monitor's failure, which slows all searches.

## Work that stops a monitor

**A slice, a key or a story that has stopped two monitors is given up, so that it stops no third.** This guards against a bug in the limits above. Please report it if it happens.

A monitor warns the others of work that has taken 40% of its free heap, 30% of the whole, and more than was reserved for it, and takes that back when the work ends.
A second of processor time is a warning for as long as that monitor is heard.
An internal error in a slice or a key is a warning too. Two warnings that stand give the work up. Monitors that are merely killed leave none.

| Given up | Then |
|---|---|
| A slice | Its records count as lost, under a gap that says `has stopped a monitor's checking twice` |
| A key | Its events are forgotten, from 10 s before to a minute after, under such a gap |
| A search of the archives | It finds nothing, so its trigger is unchecked |
| The story of a key or an actor | It is refused for an hour |

If checking was late by then, [that gap](../../docs/monitors.md#when-checking-is-late) stays in its place. The log says what was given up.

After 20 s of processor time on one slice, key or search, a monitor gives it up by itself. It then exits with code 3, as soon as the majority does not need it.

Each monitor keeps all warnings in its file `runaways`. To have given-up work tried again, stop all monitors and delete those files.

## Late checking

**What gave way, and the records of a silent node that returns, are checked once the present is under 1 s behind.** Their violations
then become reports, and the rules' counts are corrected. The gap stays, and its [`checkedLate`](../../docs/json.md#a-gap) says what was checked after all.
`partitionsCheckedLate` shows that this is under way. Meanwhile that time gives no new suspects, since most would be correct flows.

Late checking judges all the time since the first missing record again. It waits up to 15 s for a node that falls silent, and goes on from the checkpoint if the partition moves or its monitor restarts.
It is given up in two cases:

- The records have left [`log/`](../../docs/monitors.md#disk). Size that for the longest silence that you want checked. Of a longer silence, only a last part is checked. That is at least half of what the log usually holds, if the monitors had time and room to spare meanwhile.
- Neither the heap nor `--state-size` has room for the copy of the state that it starts from, or the present needs that room. Size it for three times the state.

## When checking is late

**Whatever is not checked in time lies under the overdue gap,** and `checkedThrough` moves on past it. Its triggers are still checked, and their reports are stored.
Its `cause` is `behind`. It follows from how far each partition has come, so no write has to be quick.

| A partition is behind by | The gap |
|---|---|
| 8.5 s. After an outage, that counts from its end | Opens, for the partitions that are 5 s behind or more, from where they stand. A rule that looks forward adds its window before that, or with no time limit, the time back to its oldest open match |
| 8.9 s, and the ledger has stored nothing since, as in an election | Is shown all the same by each monitor that hears a majority: in `status`, `gaps`, the page, the metrics and [the feed](../../docs/http-api.md#the-feed). Two monitors post it to each webhook out of turn, as they do if a stored one has not been posted by 9.5 s |
| Under 8 s again | Closes. It keeps only the time whose answers took over 10 s. If there is none, it ends where it began |

What was shown stays on record. It opens for a moment whenever a node is waited for to the end, and is then a part of that node's incident.

## The archive

| What | Then |
|---|---|
| A monitor starts with an empty disk, has missed some time, or a copy is lost on its way | The slices that have too few copies are copied, newest first, at up to 40 MB a second. While checking is late that is far slower. A full archive drops older slices for them, so those with room are chosen first |
| A running monitor is [removed or replaced](../../docs/recovery.md#changing-the-monitors) | The others copy its slices before it leaves |
| A monitor is down | A spare copy is searched, which is slower |
| A copy is damaged | A spare copy is searched, and the damaged one is fetched again. To find damage, each monitor reads its whole archive after a start and every 6 hours, at 10 MB a second. `steady` does not wait for that |
| The disk is nearly full | The archive gives up its oldest slices first, and leaves room for the log and the ledger. In the first 30 s it gives up a quarter at most. After 5 s, monitors with room begin to fetch the slices that none of them has, newest first, and go on with each new one. Once there is room again, it fetches what is lacking |
| The heap is small | A day takes 45 MB of it, whatever the load, and an archive takes at most a twelfth. A heap of 1g holds about two days |
