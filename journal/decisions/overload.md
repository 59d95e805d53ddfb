# What to give up under overload

## The problem

A 10x burst on monitors that are too small must cost checking, never traffic, and each violation still needs a report or
a gap within 10 s.

## First design: skip time, shed keys only when it can help

The plan was to shed ranges of keys, so that the rest are checked whole. But every monitor reads every record into its
step log, whatever its keys. So the first design shed only while it kept 70% of the stream's pace, and at most half its
keys. Otherwise it skipped to an epoch boundary. It is the code at 9f15029.

Five monitors on six cores of a shared machine, 150,000 messages a second rising to 1.5 million for 30 s, 20 rules:

| Machine's load average | Read during the burst | Reported | Under a gap | Missed or false | Late |
|---|---|---|---|---|---|
| About 50 | About 420,000 a second | 446 | 1,056 | 0 | 0; slowest 7.9 s |
| About 150, so a third of a core each | Under 50,000 a second | 51 | 1,609 | 0 | 983, up to 27 s |

A skip is dear: it leaves every open match unchecked, and look-backs for as long as they reach over it. And in the
second run each missed heartbeat restarted the measuring of pace, so skips came tens of seconds late.

## Second design: one capacity

A monitor now has one figure, the number of partitions that it can afford. Copies go first, then partitions that it acts
for, always in the same order. It is cut when lag divided by pace, which is how long the newest batch will wait, gets
too long. It grows only with measured idle time: the first design took everything back after 3 s of calm, and was
overloaded again by the copying. An outage is told from overload by the ledger's time, never by heartbeats.

In the seeded simulation, where reading is 37% of a core and matching far too slow, both designs leave half of a
burst's flows unchecked: 50% with 13 skips a run, and 52% with none (253 bursts each). Its flows last a second or two,
which flatters skipping.

## Shedding that checked nothing

The second design always shed before it skipped. In the audit's `burst`, five monitors share four cores, and each shed 11
of its 12 partitions, read twice as fast, and still had to skip. It looked busy only because shed messages counted as
checked. The audit now weights them out. Shedding is now tried only where it can help, and given up when it has not.

Every run, in order, of about 1,600 violations. The host's speed changed by a factor of two or more between runs, so the
first seven rank nothing. "Cold" means that the monitors were overloaded before the burst began.

| Policy | Reported | A second in the burst; at best | |
|---|---|---|---|
| Always shed first | 358 | 696,000; 1,324,000 read | |
| The same | 368 | 653,000; 994,000 read | |
| Never shed | 342 | 186,000; 216,000 read | Cold |
| Always shed first, less inlining | 309 | 493,000; 709,000 read | Cold |
| Stop shedding after a skip | 274 | 221,000; 321,000 read | Cold |
| And do not start below a third of the pace | 214 | 169,000; 203,000 read | Cold |
| The same | 254 | 159,000; 255,000 checked | Cold |
| And [less inlining](monitor-jvm.md#less-inlining) | 505 | 342,000; 488,000 checked | |
| And after a skip, shed only above two thirds | 574 | 413,000; 507,000 checked | |
| The same | 572 | 431,000; 583,000 checked | |
| And after a skip, only above 80% | 560 | 405,000; 538,000 checked | |
| The same, at 26f81e4 | 299 | 228,000; 294,000 checked | Shedding before the burst |

Two more, the first and sixth policies side by side on six cores each, starved everything. They reported 147 of 1,938 and 159
of 1,865, and the second had 8 gaps up to 11.1 s late.

A least pace was a poor guide: a third let most monitors in `burst` try shedding once, for 3 s, and at a half 2 of 50 simulated bursts
skipped where shedding would have done. A monitor now times its reading, and works out what shedding would yield.

**The tenfold burst is still a cliff on four cores:** most of its violations end under a gap. Only a divided step log
lifts that limit: see [cluster-shape.md](cluster-shape.md).

The audit first asked that no gap end more than 10 s after the burst. That cannot hold if any event is lost: a tenth of
the releases come a minute after their ack. It now asks that new keys be checked, and that at once found a real fault. An
idle truck's first step after a loss led back into the hole, so its step window could not be counted, and up to 300 new
shipments a second stayed unchecked to the run's end.

## The 80% is still not met reliably

The goal is that a burst's rate be 80% of the best 10 s. Profiles of the burst showed these costs, in hundredths of a core, of 400:

| Cost | Before | Now |
|---|---|---|
| First use of memory, in the burst's first 9 s: slabs, batch buffers and the file cache | 90 to 110 | 0 to 25. It is taken ahead, and a strained log passes the cache by |
| The optimising compiler | 50 to 60 | About 25, and 75 for 3 s at the first skip: see [the list](monitor-jvm.md#a-list-of-what-may-be-optimised) |
| The ledger's entries for readers | About 100 before the burst | About 60: see [rounds](ledger-rounds.md#readers-that-each-cost-an-entry) |
| Storing and serving 650,000 named keys, and suspects | About 50, for 10 s | Coarse gaps between skips |
| Sweeps, step counts and excerpts of matches that were flagged already | Up to 70 | They are dropped: with an event lost, they cannot be broken |

Every run, in order, in thousands of messages a second. The machine's load average ran from 20 to 120, and its speed with that, so
neighbouring rows rank nothing. Only those with a count of reports were verified.

| With | In the burst; at best | Share | Reported |
|---|---|---|---|
| Nothing, twice | 74; 165 and 166; 255 | 45%, 65% | 239, 297; some late |
| Readers share entries | 243; 341 | 71% | |
| Ranges for open matches; timed reading | 157; 239 and 175; 272 | 66%, 64% | |
| No uncommon traps, as a trial | 356; 421 | 85% | |
| Lost step counts are not retried | 395; 610 | 65% | |
| The list, no traps, and past the cache | 284; 463 | 61% | |
| Memory taken ahead | 502; 665 | 75% | |
| No suspects between skips | 567; 731 | 77% | |
| Traps again, and too short a list | 492; 686 | 72% | |
| One trap a method | 609; 832 and 604; 805 | 73%, 75% | |
| Flagged matches are dropped | 457; 525 and 671; 835 | 87%, 80% | 786 in the second |
| Shedding given up sooner | 605; 758, then 536; 703 and 625; 761 | 80%, 76%, 82% | 741 and 728 in the last two |
| 51a15e0, beside another scenario | 480; 645 | 74% | 637 |
| 51a15e0, three in a row | 616; 898, then 692; 804 and 531; 683 | 69%, 86%, 78% | 754, 763, 673 |

Far more is checked and reported, but the share has hardly moved, because nearly every saving raises the best too. What is left:

- The best 10 s straddle the burst's end. Intake then frees an eighth of the engine's time, while the backlog keeps it busy.
- The first 9 s check every key whole, and make excerpts as the step log shortens. Messages after a skip are cheaper.
- The first skip costs 3 s at a third of the pace, while the code for losses is compiled.

Not tried: having agents drop what every monitor will skip, which would remove the first; and rehearsing a loss at the start, for the last.

In the run at 82% a monitor began to shed 5 s after the burst, and went on until it was calm, 4 s later. A rule that looks back 2 s then
had a gap for new keys 0.6 s past the limit. Shedding should end once the pace is ample, and not only when the lag is gone.

## Gaps that outlast a burst

About 180 gaps come later than 10 s after the burst, and the last 37 s after it, when the load ends. Nearly all name shipments whose booking
or ack lay in a skip, and whose release comes up to a minute later. The rest are orders whose path crosses a skip, or has left the short step log.

They cannot be stated once, in time. A key that began in a skip is unknown until its trigger comes, so only a gap with no keys could
cover it, and that would cover new keys too. Known keys could be named ahead, but many of their triggers are then seen to hold.

One kind was needless: a monitor that fetched a copy stated its own earlier skips again when it took the partition back. It no longer does.
It can still restate the last 10 s of the snapshot's maker, since it cannot know that they were stored.

## Copies that came and went

Near saturation a monitor dropped its copies, and one quiet 0.7 s made it fetch more, again and again. Fetching one stalls
a starved monitor for up to 2 s. Copies now need ample room, or 10 s of evidence. Dropping only the third copies first
was rejected on paper: a monitor left at a pace of 1.01 would stay seconds behind. The cure is shown by a model in
`OverloadTest` and by the bursts above; the full reference load on two cores was not run again.

Two simulated bursts of 500 had a node's batches held up. In seed 267 the engine idled while it waited, took that for calm,
fetched its copies and had to skip; such idle time no longer counts. In seed 120 held-up batches came just as the burst began, and were fed
in one slice of 5 s, which left no moment to shed. Slices now begin at the earliest unread batch, so they are short in stream time too.

Three later seeds of 10,000 had gaps with no keys long after a fault. A monitor that acted for 15 partitions or more passed the 5 keys
a second that it would name for a forbidden order. That allowance is now 25.

## What made overload sustain itself

I had guessed heartbeats and agents' failover. Handshakes were at most 3% of a monitor's CPU, so the agent was left
alone. Profiles and the monitors' figures showed these instead.

| Cause | Seen as | Now |
|---|---|---|
| A flagged match with a step window walked all of a busy truck's steps at each new one | 45% of the engine's samples, 15 to 35 s after a loss | It is retried ever more rarely |
| A missed heartbeat made an overloaded monitor rebuild the peer's partitions from the step log | Stalls of 10 s, with nothing read | With no room, it waits 15 s |
| Monitors that all lagged passed partitions to the one that lagged least | One acted for 36, and another for none | Only a current monitor displaces one that still moves |
| Sweeps were spaced in stream time | After a skip, `checkedThrough` stood for 5 s | An old loss is swept at once |

Reading the engine for this also found a silent miss. A loss that only grows brings no new sweep, so a trigger later
than the first shed event could be settled by the second with no gap.

The simulation caught three faults of the new design before any process ran it. A takeover shed at once, because it
exceeded the capacity. A slow monitor shed just before a peer stood in. And while a late node caught up the feed's
position stood still, which looked like a pace of zero.

## A backlog

A returning node's backlog first made every monitor skip. Then it got only spare time, and starved: nothing that could
depend on that node was decided for minutes. Now it goes first while the lag is under 1 s, and after 4 s that one node
is skipped. In the simulation, with two of three nodes cut off from monitors that are 70 to 95% busy, new keys were
still unchecked 10 s later in 70 of 100 seeds, and now in none.

## A gap that needs no engine

At first only the engine issued gaps. The audit showed the flaw: the engine is the part that is too busy, and flagging
the open matches after a skip took it 13 to 18 s. Now the leader's network thread opens a gap when `checkedThrough` is
8.5 s old. It is coarse, and it stays even if everything is then checked late. Its first version also fired from the
stale view of a leader that had been paused, in 9 of 1,500 simulation seeds, so it now needs a fresh view.

That gap did not move `checkedThrough`, which was once 137 s behind. I first had it move the partitions' own times
(b0add96). But engines take those to mean that others have reported, so a restarted monitor would drop the outage's
reports. With an 18 s grace for that, `all-killed` reported 308 of 423 violations, though a rash skip shared the blame.
The leader's time is now stored apart, and the same scenario reported 422 of 426.

After an outage, skipping looks quicker and is nearly always worse: one monitor judged its pace while cold, skipped
130 s that the others replayed in 20, and then took their partitions because it was the most current. So one that has just
started does not skip in the first 20 s, and a copy that has skipped displaces none that has not.

The price is that the leader's gap covers new keys until the replay nearly ends. In `all-killed` it ended 18 s after the
restart, and 13 s with less inlining; the goal is 10, and the ledger alone took 7 ([later work](restart-of-all.md)). Two ways round were rejected on paper.
Skipping at once meets the goal, and throws away the outage's reports and every open match. Leaving the outage itself out
of the gap holds `checkedThrough` back for the whole replay, and gains little for rules with long windows.

On separate machines a power loss emptied every log of batches, which was never synced. The agents then sent their whole
spools, 900 MB where 300 were needed, the replay stood for 12 s, and one monitor skipped. Finished segments are now synced,
for at most a fifth of the time.

## One rule must not sink the others

Pending findings were first limited by their number. A retry loop with 1,000-event chains then ran monitors out of
memory. Limiting them by size only turned that into lag, and a skip for all rules. So each rule has an allowance, and
reports beyond it become a gap of that rule. The first allowance, 5,000 chain events a second, let 1,600 short reports a
second through, and clients saw every report a minute late. It is now 40 reports a second on each monitor. Suspects
shared that allowance and used it up with no flood at all, so they have their own.

The engine's own allowance let each monitor store 500 reports at once. A reader then fell behind, and a gap that still
grows keeps moving to the end of the feed, so it saw neither report nor gap for 11 s. At 250 the audit's `flood` passes
on twelve cores. On six crowded cores, with 500, a reader took 150 reports a second of 230, and fell 36 s behind.
The margin was thin: at 250, with benchmarks on three of the twelve cores, 8,221 were late. Two later runs gave a longest delay of 9.3 s
and a failure at 10.1 s, since the audit's reader takes about 280 reports a second and the monitors stored 240. So a refused report
now costs a twentieth of a stored one, and 150 may come at once. The longest delay was then 5.9 s and 3.3 s, and about 2,000 reports were
stored instead of 9,700.

The allowance is applied after the chain is built, so it spares the ledger and the clients but not the engine.
