# Coverage is stored, and "checked late" follows from it

## The problem

After [the overdue gap](the-overdue-gap.md), each partition still said of each gap, one by one, that it had checked it late. For that it had to know the gaps:

| Class | Did |
|---|---|
| `LackGaps` | Kept up to 2,048 gaps beside each snapshot, in checkpoints too |
| `CheckedGaps` | Held them back until a late pass's reports were out |
| `StoredGaps`, `GapReview` | Read the ledger's feed for the gaps that others had stated or widened, for a minute after each late pass |
| `LostLatePass` | Stated new gaps after a takeover, since a word could not be taken back |
| `LateProof` | Answered for one gap |

Each bug of this kind had added a path (admin-11, admin-12, chaos-1, checked-late-early, ordeal-2, page-43). And nobody could say how many triggers an incident had left, since its parts overlap (page-42).

## Options

| Option | Against it |
|---|---|
| State the coverage with every step of progress | Five times a second for 60 partitions, with a count for each rule and second. Every voter pays, also in health |
| State only what has changed | A change means something only on the same owner's base, and two owners can write at once |
| Derive `checkedLate` when a gap is read | The feed would have no event for it, and the page and `verify` follow the feed. Counts are kept for only 256 seconds, so old gaps would lose their word |
| **State it whole when the ledger asks, and derive in the store** | A write can rewrite up to 2,000 gaps |

## The design

A partition's coverage is its progress, its oldest open matches, and a `Judged`: since when it has judged each rule's present clauses, which nodes it went without, and the triggers that it has left, by rule and second.
It goes in the same command as progress, so after the reports, and an owner that is behind the ledger is ignored. The partition knows no gap any more.

The ledger counts the statements of closed gaps, and notes for each partition how many it has reviewed, and under which pass (`Reviews`). An owner compares that with itself in each turn.
So a run with no gap states nothing, and a lost write, a takeover or a second owner needs no path of its own. It answers within a second if a gap may change, and otherwise within five.

When another pass takes over, late or on another monitor, the gaps that have changed since its starting state are derived afresh. So a takeover from an older checkpoint takes a late check back, and the old gap stands again.
Otherwise a partition only fills in its missing word.

An incident's number is the sum of those counts over its rules and seconds, each once. A trigger now counts when it is first flagged. It used to count again with each suspect.
There is no number for time with unreadable keys, which count in every partition, or with forgotten matches. Two faults that touch the same second of a rule both show its triggers.

## Traps that were met on paper

- **Deriving from the stored coverage when a gap arrives is unsound.** A new loss flags an old open match, whose time the coverage had as "none left". So coverage speaks only of statements that its owner had seen stored.
  A gap for single triggers can gain one without growing, so each repeat of it counts as a statement, and ends its `checkedLate`.
- **Deriving afresh at every statement undoes true words.** A later loss flags other matches of the same second, a rule is edited, or old seconds are lumped together.
- **Leaving lasting silences out of the statement** would keep it short. But a spool's finder can end a node in the past, which closes its gap behind that coverage. They are named as runs of ids, and all but the latest 32 share one span.

## What went wrong

A new owner beside a node that was still silent gave every keyed gap a count, though it had looked at nothing again. `aTakeoverDoesNotCallTheTriggersBesideALostNodeChecked` caught it.

## Showing the overdue gap everywhere

| Where | While the ledger stands still |
|---|---|
| `gaps`, `gaps/ID`, the page | A page with only that gap, which says `stalled`. Serving the monitor's own, unproven list could show a gap as closed or absent that is not |
| The command | Prints it at once, and goes on waiting for the whole list. Failing at once would break scripts in every election |
| Webhooks | At 8.9 s the first two monitors that are up post it. If it is stored, the leader's webhook is woken, and they wait until 9.4 s for its cursor. One alone may have died within the last 1.2 s |

A stall that turns into an outage left a gap that had been shown off the record, since the store cannot tell that from an outage. The monitor that shows a part now sends it too.
That was rejected before, because its id could meet a gap that has closed. It now carries the time of the last closing, and is ignored if there has been another.
The first entries after an outage can bear no time, and at first closed it again at once, as if nothing had been late.
Opening the gap after every outage would need no memory, but would put all nodes' triggers of each outage under a gap.

## What was kept

`KeptCells` is on the list of what waiting was to make needless. But a silence over 8.4 s still has a late pass, and slices' owners keep their cells for only 30 s.
With it taken out, a late pass that had waited 40 s linked 11 slices with records, where it links one (`PacingTest`). Partitions that take turns for want of room would each link them again.
The count of `Gap.mergedWith` stays for entries of formats 7 to 11.

## Tests

`CoverageTest` has the store's side. The engine's tests and the property test derive with the same code (`GapsInMemory`), and the simulation has the real store. None of their demands changed.
The ledger's `CheckedLateTest` now writes entries of format 11.
