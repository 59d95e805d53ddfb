# An empty filter was dropped (late-3)

**Found by** the examination of the clients, as a lead.

**How it showed.** `reports?key=` gave every report. The page links to that for a variable that is the empty text, and `reports --key ""` sends it.

**Cause.** `Query` took every empty parameter for an absent one.

**Fix.** An empty `key` finds the empty text. An empty `rule`, `actor` or `group` finds nothing, and an empty time is refused. An empty `page` or `lineage` still means none.

**Test.** `QueryTest`, seen failing.

**Cost.** None.
