# What a partition owes is a list of debts, all in its checkpoint

## The problem

Late checking started from a `Copy` of the partition. A second, parked copy waited for long silences, and each had up to four reserves. Five sets and four flags said what a copy was for,
and `LateChecking` changed them in 19 places. Checkpoints left out the reserves, the open holes and the silent nodes. So:

| Find | A takeover lost |
|---|---|
| admitted-33-moved | The reserve from which the last part of a long silence could be checked |
| ordeal-3-takeover | The copy of a short silence, which had become a reserve of a longer one |

## The options

| Option | |
|---|---|
| Write the four fields too | About 30 lines. The next field would be forgotten likewise, and the parked copy stays a special case |
| A snapshot for each debt | A thousand silent nodes would need a thousand snapshots |
| **Debts and snapshots in two lists** | A debt is paid from the latest snapshot before it. So any snapshot but the oldest may be dropped, at the price of a longer late pass |

`Debt`'s header names the states. `Debts` does no I/O and knows no pass, and writes all its fields. A copy that was taken in case is a debt that is `FEARED`, and a reserve is a snapshot that no debt is based on yet.
At most four snapshots are kept, and no more bytes than a partition may hold.

## Costs

- While a node stays silent, a whole checkpoint holds up to four snapshots, where it held two. Those in between add none.
- Checkpoints have format 17. One of 0.7.0 that holds a copy counts as lost, and its partition starts empty under a gap. Leaving the copy out would be unsound: its last owner may have called a gap checked after that checkpoint, and the open matches behind that word would be gone.

## Counts that cannot be exact

Time that the log has dropped has triggers that nobody can count (load-3-unread). A partition that loses all its checkpoints may lack up to 5 s of routine counts (noted-31), or count a moment twice if its last owner's write is still on its way (seed-160400000203).
Stating the counts with every step of progress would mend only the second, and [costs every voter](statements-that-stand.md). So such a rule's counts now say `inexact`.
Their tests demanded exact numbers. They now demand the mark, and that a takeover with a checkpoint, or a backlog, leaves none.
