# left-too-high: an incident's count exceeded the rules' own

**Found by** the find pause-is-one-row, in both of two runs on a crowded machine.

**How it showed.** A dead node's row said that 1,451 triggers were left, and the rules counted 1,449 as unchecked.
In both runs a violation's chain could not be fetched in time just as the paused node returned. It was checked late, but its gap was a third row.

**Cause.** `TriggerLifecycle` moved a flagged trigger to held or violated in `Counts`, and left it in `UncheckedTimes`.

**Fix.** `Output.decideUnchecked` does both. That alone still failed the test, since a partition stated its coverage only after a new gap. It now does so after its counts have shrunk, too.
A race, or a trigger with several sets of values, stays in the times after its first report, since its other pairs are still unchecked.

**Still open.** The slow search's gap is not filed under the silence, since no loss is to blame for it.

**Test.** `BooksTest`. The find left-too-high demands both.
