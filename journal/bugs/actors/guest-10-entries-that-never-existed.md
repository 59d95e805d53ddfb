# guest-10: if another thread changes a message's concurrent map, a key is paired with another entry's value

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** Each value of a `ConcurrentHashMap` equalled its key at all times. A rule against unequal entries gave reports.

**Cause.** `Reading.packFields` goes through the collection once for each field, and the lists are then paired by position.

**Fix.** Each collection is listed once for a record, and all fields are read from that listing (`Listings`). A map is listed by its entries.

**Not chosen.** Keeping listings by the collection's identity. A field that another thread replaces, or a getter that copies, gives a new collection each time. They are kept by owner and path.

**Cost.** Two small maps for each record with `[]`, and fewer passes. It was not measured.

**Test.** `FieldsTest.allFieldsOfACollectionComeFromOnePassThroughIt`. `lab/finds/run guest-10` runs the case that showed it.
