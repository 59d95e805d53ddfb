# guest-10: if another thread changes a message's concurrent map, a key is paired with another entry's value

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** Each value of a `ConcurrentHashMap` equalled its key at all times. A rule against unequal entries gave reports.

**Cause,** from reading: `Reading.packFields` goes through the collection once for each field, and the lists are then paired by position.

It is open, and no fix has been tried. `lab/finds/run guest-10` shows it.
