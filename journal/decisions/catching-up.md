# Catching up after a failure

## The problem

Two of five monitors killed at 1.5 million messages a second, on machines of 4 cores, left 75% of the triggers unchecked. At half that
rate there was no gap. The audit's outages and its burst failed in the same way: once checking was late, it stayed late.

## Our first guess was wrong

We blamed the replay, which was up to 11 s long and seemed too dear. But on monitors of one core each, at 250,000 messages a second, a replay
ran at eight times the pace of the present, and the takeover was over in 3.5 s. Plain cost could not explain a failure at six times that
rate on four cores. Profiles and timelines of tighter runs showed these instead.

| Cause | Seen as | Now |
|---|---|---|
| Ratis does not wait while a follower lacks entries, and we had set its least wait to zero | Two of the leader's threads spun for as long as two followers were dead: 8% of a starved monitor, and up to two cores of an idle one | After 100 requests with no answer, each waits 50 ms |
| A busy survivor was once late with a heartbeat or a write | Three workers became two. Its partitions were replayed by the others, and then by itself | A running worker gets 5 s if the others are busy or few |
| Survivors waited for the busiest of them, and so looked idle | It was taken out as too slow | Two are never trusted with all the work, short of overload |
| Each survivor became a backup of 24 more partitions, and pulled their chains at once | 100 to 200 MB a second received, where checking needed 75 | New copies wait while checking is 3 s late, and then get 8 MB a second |
| Large partitions had the longest period between checkpoints, 8 s, to save bytes | They are the ones with no time to replay | 3 s, or 6 s while checking is late. Putting them off by 15 s made a takeover among slow monitors hopeless |
| Decoded records were dropped after 3 s | A replay's slices found no witnesses before them, and its questions decoded pieces again | They stay for 7.5 s if there is room. That halved the pieces decoded in health too |
| One violation's search went forward through a minute of slices, two in five of them linked by the dead | Linking was 43% of a survivor's time, and one key held `checkedThrough` for 8 s | A question builds only the index |
| A monitor that returned or was added asked itself about slices that others had linked | It linked them all again. Seed 52 of the backlog scenario | It first asks who has them |

On separate machines, at the full rate, one run of each version gave this.

| Version | Unchecked | Reported | Why |
|---|---|---|---|
| Before | 75% | | |
| With the first six rows | 11% | 3,366 of 3,366 | One survivor was dropped, and one key held the rest up |
| With all rows | 27% | 3,312 of 3,320 | Healthy survivors were taken for slow after hiccups of 2 s |
| With 5 s of patience for those, if the others have been busy | None | 3,350 of 3,350, the latest after 6.8 s | |

## One deadline

The rule for skipping had three special cases: an outage, a long backlog, and a takeover, which had 30 s. Now each partition has one limit,
7.5 s behind, and after a start, a move or an outage it has 7.5 s to get within it.

| Option | Result |
|---|---|
| Skip only at the deadline | The gap then ends 7.5 s after the ledger's return, which itself comes 8 to 11 s after a restart. New keys are wanted within 10 s |
| Skip a long backlog at once | Rejected on paper: a quiet cluster that restarts after a night replays that in no time, and would get a gap for nothing |
| Skip when the measured pace misses the deadline | One of 25 simulated restarts skipped needlessly, since a replay stands still until a slow monitor is taken out |
| The same, but trust it to gain at least 2 s a second, and start the deadline afresh when partitions move | Chosen |
| Keep 6 s of the backlog at an early skip | Cold monitors reached the deadline before they had made it up, and skipped again. They keep 2.5 to 4.5 s |

Skipping early is only right because late checking can now be relied on. Its copy travels in the checkpoints, and a further skip pauses
the late pass where it used to restart it. In `all-killed` the reports rose from 249 of 428 to 422 of 422, on the same five cores.

## Who should work after an outage

Monitors find the ledger one by one. The leader used to give all the work to the first two, and then add the others: 30, 20 and 12
partitions each within 8 s, and each move went back to a checkpoint from before the skip.

Making everybody wait for 20 s while checking was late cured that, but would leave two monitors alone with a load that needs five.
So a monitor now waits only while the others gain. Two warm monitors also do better without three cold ones, which hold up every slice that falls to them.

A slow monitor used to rest for 5 s, and twice as long each time. Among 20 monitors under load, one weak machine was thus tried again and again, and
each try cost the rest a replay. Under load it now rests for 2 minutes. Where the others are idle a try is cheap, and the fault is more likely to pass.

## Gaps that came too late

A replay or a late pass meets triggers that had their verdict or their gap long ago, and flagged them again: 195 such gaps in one `all-killed`.
They are now dropped if any violation of theirs was settled before the partition's `checkedThrough`, or before the leader's gap. The first version
also dropped a match that had long been under a gap and only now closed as a suspect.

For 10 s after a skip, gaps named key ranges and not keys, to save work. That covered new keys too. Only triggers up to a second after the skip go unnamed now.

## Suspects after a skip

A skip hides the answer to thousands of correct flows, and each closed as a suspect with a chain. They filled the feed, which then gave
about 25 changes a second, so real reports reached the watcher late. Time that a late pass will go over now gives no suspects.

The dearest part of a suspect was the list of steps that may follow its trigger: one search for each step of the actor, all failing
because of the loss. It was 88% of a key thread in `all-killed`, half a minute after the skip. Only reports list those steps now.

## A key that is slow

A key whose search held its partition up for 7 s went without its answers. That stored reports with short chains, which can never be completed,
and it came too late: with the clocks' error and the ledger's round, the leader had by then flagged every key. Such a key now gets a gap of its own at
7.2 s, which includes that error, holds nothing up, and searches on.

Such keys in cold monitors were not doing long searches. Those that we logged had taken up to three rounds of 200 to 500 ms, in monitors that were already 6 s behind.

## A frozen node resumes

In `long-pause` the monitors skipped 10 s after the node woke. It takes up 70 s of flows at once, and each of those keys searched across the silence.
The slices' threads did nothing but answer, and the collector took a third of all time for the keys' graphs. Most of these searches end in doubt,
and the late pass makes every one of them again.

So for 5 s after a return, a key that began before it goes without answers if its partition is a second behind or has 100 keys waiting.
The greatest lag after the return went from 7.5 s and a skip to 1.5 s, and the triggers under a gap from 42% to 18%. That is one run each, on 8 cores.
A second run had no skip either, but 23 gaps for single new keys while the late pass was busy, nearly all with suspects. Their cause is not known.
Doing the same after a skip was not tried: there it would lower the share that is checked in overload.

## Saying what was checked after all

| Option | Why not |
|---|---|
| Delete the gap | The reports under it were late, and a reader may have acted on their absence |
| Let the ledger mark every gap that a late pass covers | Hundreds of gaps with thousands of keys each would go through the feed again, up to 60 times |
| Keep the marks apart, and add them when a gap is read | A gap would change without a new position in the feed |

So only the gap that names the cause is marked, by the partitions themselves, and only where the late pass lacked nothing.

## Three disks in turn

A monitor that returned with an empty disk got its checkpoints back but not its pieces, so the loss of two more within two minutes could leave a search
with no copy (seed 5371). It now fetches its share, newest first, through the fetcher that slices use. It does not know whether its disk was lost, so it
asks after every start. The others send only what it lacks.

## A loss within a loss

A node declared a loss that reached past its batch's slice, and that batch never arrived. The next batch told how far the earlier
*records* reached, but not the losses, so one trigger had no gap for 11 s (case 620376621). It now tells both.

## Still open: a late pass that crawls

In three of six runs of `all-killed`, late checking was still under way long after the load had ended, and some 40% of the violations had only their gap.
In the others it took 20 to 35 s. The profile of one slow run shows plain searches for order, on both the key and the slice threads, and no suspects.

Our guess, not tested: correct flows need no search only while their witnesses are found in the decoded slices before them. Those are kept for 7.5 s,
so a pass that has once become slow may lose its witnesses, and stay slow. In four later runs of it the pass did not crawl, and every violation was reported.

## Not built

| Option | Why not |
|---|---|
| The old owner goes on until the new one has caught up | Both would count the same triggers, and the ledger cannot tell them apart |
| Serve the present before a replay | `checkedThrough` is the least of all partitions, so it gains nothing by that |
| A class-data archive | 2.1 core-seconds for a start, against 3.1. But it fits one JDK and one set of file dates |
