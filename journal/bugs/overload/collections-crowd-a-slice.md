# press-1: one batch of collections ran three monitors out of heap

**Found by** the stress test.

**How it showed.** One node sent 130 messages at once, each with 1,000 ids that a rule keys on and six shown texts. Three of five monitors with 512 MB
ran out of heap within 11 s, and three again after a restart.

**Cause.** `Linker` compared a slice's cells with their limit only before each piece. A record makes a cell for each element's key, with a copy of its plain
values. So one piece of 0.5 MB made 170 MB of cells, where the limit was 25 MB.

**Fix.** `CellRoom` is asked for each record and slot, before any cell is made. It also counts the elements that are tried, so that many narrow rules on one
collection cannot stall linking. Past the limit, a quarter more is a reserve, of which each slot may take up to a quarter of what is left. A slot that is refused
loses its further events of that slice, and the outline says so. Its triggers get a gap of their rule, and its other events count as forgotten, which puts only the
verdicts that could rest on them in doubt. A slot gets all of a record's elements or none, so no cell has only some of its key's.

The first idea was to count the rest of the piece as lost, as further pieces were. That gives every rule a gap, and loses the reports of rules that did nothing.
That path is gone: the records stay searchable, and are archived. Announcing the events as unreadable would have needed no new message, but it gives
the rule a lasting error in `status`, and the gap a false cause.

**Cost.** A slice's cells can take a quarter more than the limit. The monitors' protocol is 7. A record that is left out counts as one unchecked trigger, however
many keys it has.

**Tests.** `CrowdedSliceTest`, all seen failing: 12.8 MB of state came of a room of 1 MB. `lab/finds/run press-1`.
