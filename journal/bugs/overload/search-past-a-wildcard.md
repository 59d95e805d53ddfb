# press-4: one search past a wildcard stalled one monitor after another

**Found by** the stress test.

**How it showed.** One actor ran 500 short-lived children a second, and another sent as often to a wildcard that selected none of them. One violated `preceded by`
over 30 s took each monitor out of checking in turn.

**Cause.** `FreeNames.across` held each of 15,000 ends against each of 15,000 finders, and decoded both each time. A search's budget counts the records that it
reaches, and nothing counted pairs. `HandOffs`, `Recoveries`, `Exits.partnersOf` and `SearchCrossings.sidesMayMeet` had such loops too.

**Fix.** Each of those loops calls `Graph.spendOnPairs`, which charges the [trigger's budget](../../decisions/bounded-work.md) and ends the try when that is spent.
It throws only where a search could already stop for a question. `Search.crossHandOffs` had removed its edge before that point, and now does so afterwards,
so another trigger that shares the search loses no link.

That alone would give every such search a gap. So `FreeNames` groups the records by their names, and compares each pair of names once. With 3,000 of each, the violation is
reported. The find's own search still ends under a gap at the older limits of a search, as it does with no wildcard.

Returning "partial" from each loop was the first plan. It needs no throw, but the gap would have blamed a loss, and many such triggers in one turn would still have
stalled a monitor. Reading the loops also showed a way to run out of heap: a wildcard that selects all the children makes a link for each pair. A search now follows
its links whenever it has 100,000.

**Cost.** A search that compares over 8 million pairs of different names in one try is unchecked, where it was decided after a stall. With 6,000 ends and 6,000
different wildcards, the test took 46 s before.

**Tests.** Two in `FoundGoneTest`, both seen failing: ten times the ends took 93 times the allocation. The charges in the other loops have no test of their own.
`lab/finds/run press-4`.
