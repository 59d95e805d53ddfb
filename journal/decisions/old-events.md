# Deciding the order of an old event

## The problem

Payments are captured hours before their release, and the slices in a monitor's memory go back two minutes. Something must say whether an
ack of yesterday led to a release of today. Nearly all acks are correct, so one that never becomes a suspect should cost nothing.

Taking the ack's cone once and trusting it is unsound: any actor in it may send again, and a message in it may arrive hours later. We built two other ways.

- **Trails.** At 80 s a key copied its event's first effects into its row. Every 80 s it then asked what had followed, up to 48 records. [The code](../../experiments/trails/) is kept.
- **An archive.** Nothing happens as an event ages. Each linked slice goes to disk with a catalog, and is read again only when a question reaches it.

## The measurements

The first three rows are the load of `lab/check old-acks`: five monitors, 50,000 messages a second for 8 minutes, and acks that are 5 minutes old.
A third of the trucks wait that long, but the run's end cuts waits short, so 14.6% of the releases had an old ack. Each figure is from one run on a busy machine.

| | Trails | Archive |
|---|---|---|
| Violations reported | 2,982 of 3,132 | 3,153 of 3,153 |
| Triggers unchecked, of 5.9 million | 336 | 0 |
| Delay of a report, 99th percentile | 3.6 s | 0.9 s |
| `bench/run steady` | Slower than real time | 17 to 20 s of CPU a minute, level for 30 minutes |
| `bench/run open-matches`, 10 million | Fills a heap of 10 GB | Ends, with 266 bytes a match |
| Disk | None | 88 bytes a message, with three copies |

Trails left under 0.01% of the triggers unchecked, which looks good, but those held one violation in twenty. Their allowance was about 1,500 keys
a monitor. Records do not point forward, so each key also had to ask 800 slices for its first effects, whether or not anyone would need them.

We chose the archive. Its price is disk: 11.4 TB a day at 1.5 million messages a second, or 2.3 TB on each of five monitors. Writing it is 11% of the
engine thread's samples in `bench/run reference`. We did not compare real monitors with and without it.

## Why it is cheap enough

**Correct flows read no old slice.** A key's row already holds the ack's witness, which names the actor that first received it. If that actor or the sender
later led to the trigger, its own order settles the rest.

**A search skips the slices in which its cone did nothing.** The catalog maps an actor or a message to the slices that name it, in sorted runs that are merged
32 at a time. So a day is a few hundred files and not 864,000 questions. `bench/run archive` holds a day of 518,000 slices, with only 100 keys in each.
A look-up takes 330 µs with the files in the page cache, and opening takes 0.2 s and 46 MB of heap.

**A slice that is gone is a loss.** Each archive answers with the slices that it holds, and "no" needs all of them to be accounted for.

## Wrong guesses

| We thought | What happened | Now |
|---|---|---|
| One copy is enough, since a lost slice only costs a gap | 40 of 200 simulation seeds failed: one dead monitor takes a fifth of the slices, and every "no" needs them all | Three copies |
| Three copies need no repair | Disks that were wiped in turn lost slices for good | A monitor refills its archive when it starts |
| The owner can send its index to the other two | 28 bytes a message on the network | It sends only the catalog's keys, 3 to 4 bytes by arithmetic. A spare copy is indexed when it is searched |
| A witness always has the first receive | On a quiet cluster the receive is often in a later slice | It is filled in for up to 10 s |
| A search may go on until it ends | On a slow network one key held back `checkedThrough` | 80 rounds a key, and then a gap |

## What is left

- No run has had a real day of records, or an archive larger than memory. A cold look-up costs some disk reads, which we have not timed.
- The default size of 8 GB reaches back 5 minutes at the reference rate.
- An ack to an actor that is active all day uses up its 80 rounds. Without `through`, its violation stays unchecked.
- In simulation seed 77004 of `RESTART`, all monitors restart with one wiped and one slow, and one search of the archives ends in a needless gap. We have not found why.
- On one cluster of virtual machines at the reference rate, searches took too long from about second 105. We could not repeat that locally. We suspected
  the writing back of dirty pages, and the archive now writes directly, but that cause is not confirmed.
