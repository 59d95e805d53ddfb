# Deciding the order of an old event

## The problem

Payments are captured hours before their release, and a search goes back two minutes. An excerpt of an event's first 14 effects could say
"yes" if the trigger's recent past met one of their actors. It could never say "no", and it lost a correct flow whose request waited five
minutes at the dock. Three rule tests showed it, and all ended unchecked: an ack that nobody heard, one that only a ledger heard, and that wait.

## Options

| Option | Cost at 1.5 million messages a second | Verdict |
|---|---|---|
| Take the cone once, at second 80, and trust it | None | Unsound. Any actor in it may send again, and a message in it may be delivered hours later |
| Search old slices on disk when a trigger needs them | The reference tape is 4.27 GB for 130 s, so a day is 2.8 TB, and 8.5 TB with three holders. A forward search over a day links 864,000 slices again | Not built. Monitors keep 10 minutes or 8 GB, which at this rate is about 7 minutes on each of five |
| Follow every old event's cone for as long as it is held | A million keys, 6 records each, 10 slices a second: 60 million look-ups a second | Not built as such |
| **Follow small cones, within an allowance** | At most about 200,000 look-ups a second for each monitor's keys | Chosen |

The figures in this table are arithmetic, not runs.

## How it works

An excerpt may have a **trail**: all the records that follow its event, up to a time. Every 80 s, before those slices expire, the key asks them
what follows any record of the trail, and which of its stopped entities have started again. A search from the event then begins at the trail's
time, with the trail already reached, so the usual two proofs of "no" apply. "No" also needs that nothing was lost since the event, and that no
entity on the trail ever lived twice at once.

Past 48 records the trail narrows to the event's own actors: its sender, and those whose id is one of its values. Each record of another
actor that they lead to is a **loose end**. That keeps "yes" for a shipment that also talks to a busy ledger. It keeps "no" under a `through`
that admits no loose end. Past 48 records again, the trail ends. Twelve rounds of questions count as too many also, since a key that
waits holds back `checkedThrough`.

There are two allowances of 10,000 records a monitor. One is for events that a positive backward clause waits for, and whose first effects reach
none of their own actors, since the violations are among those. A trail that has begun is never refused its next round: if renewals
competed with newcomers, a day's 1,080 rounds would leave none alive.

## What failed

The property test passed 2,500 ordinary cases at once, but few of those have short searches. With a short search in every case
(`lab/conformance/run 5000 915200000`), 4 of the first 4,000 failed, and a later run found a miss and a false report. There were three causes.

| Seed | Fault |
|---|---|
| 915201786 | A slice can hold records that are later than itself. The walk back to such a slice stopped at one that the directory had dropped, so a receive was never asked for. It now asks for that slice's extent first |
| 915200080, 915211521 | A trail did not store a hand-off that the graph already knew from another event's trail, and was broken when it was next read alone |
| 915210943 | A step count walked back through a trail to an entity's start, found no earlier stop in the slices that were left, and took that for none |

## Cost

`bench/run reference --seconds 130`, with a heap of 12 GB since 6 GB runs out at second 90 with or without trails. Both ran at once on a busy
machine, one core each, and the cores differ by about 14%. So only the change in their ratio says anything.

| Thread nanoseconds a message, one run | Without trails | With trails | Ratio |
|---|---|---|---|
| Seconds 10 to 80, before any event is old | 729 | 628 | 0.86 |
| Seconds 80 to 120 | 716 | 638 | 0.89 |

Both gave the same 5,942 reports and 296 MB of state. So few events of this load grow old, and the run ends before any trail's second round.
What a full allowance costs is not measured.

## What is left

- **Capacity.** The allowance holds about 1,500 ordinary keys a monitor, and the reference load has a million. The rest keep only their first
  effects, as before. Slice owners could publish the few links that reach back over a minute, and key owners match them against a table. That
  would cost one look-up for each such link, and none for an idle trail.
- **An ack to a busy actor** under plain `preceded by` stays unchecked. It is then nearly always ordered by accident, but no path is kept.
- **Any loss in the fleet** since the event, or one record with an unknown cause, rules out "no". Over a day that is likely.
- No run has had hours-old acks at the reference rate, so the share of such triggers that are decided is not measured.
