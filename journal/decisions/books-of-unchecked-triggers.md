# The books of unchecked triggers

## The problem

What was left unchecked is told three times: by the gaps, by a rule's counts, and by the times in `coverage`. Each fault updated some of the three, and five bugs were places where one was forgotten.

| Event | The gap | The counts | The times |
|---|---|---|---|
| A skip | Yes | `inexact` | **No** |
| A clause ends while checking is behind | Yes | **No** | Yes |
| A flagged trigger gets its verdict | Stays | Yes | **No** |

## Options

| Option | Verdict |
|---|---|
| One method that does all three for any unjudged time | Not as such. An ended clause concerns one rule and a skip all of them, and a skip that a late pass makes up for must leave the times again |
| Begin the times after a skip | No. That time also decides `checkedLate`, so no earlier gap could be marked any more |
| **Derive the times' start from the pass's own losses** | Chosen for skips. A late pass that takes over has no such loss, so nothing needs undoing |
| **One method for a verdict that comes after all** | Chosen: `Output.decideUnchecked` |
| Count by incident in the engine | No. The ledger joins gaps into incidents later. An incident counts the seconds of its own parts, and says "at most" where another shares one |

## The test

`BooksTest` plays each pair of six faults. The triggers are those that were played, or the counts say `inexact`. Where `coverage` speaks of the whole run, its sum is the unchecked triggers, and so is that of the incidents.
On 0.8.0, 25 of its 36 cases fail. It also caught our first fix of the third row, which corrected the times and never stated them.
