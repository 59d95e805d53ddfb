# press-2: the chains of three failed batches kept all rules under gaps

**Found by** the stress test.

**How it showed.** Three messages with 1,000 ids each were retried 40 times, and no id was acknowledged. The monitors were still behind 50 s later, a trivial rule lost
78 of 276 reports, and once a monitor ran out of heap.

**Cause.** Each id is a key, and each key fetched its own copy of each record of the chain, with all 38 kB of its collection: 1.5 GB for a batch. Every budget counted
keys or events. A chain was also admitted as 50 events before it was fetched, and was then finished whatever its size.

**Fix.**

- A record that is fetched for a key keeps only the text that a chain shows of each collection. The collection itself is then unreadable, so nothing can take ten elements for all. A story still gets them whole.
- `ChainSize` counts an event once more for each kilobyte of its fields, in the allowances and in the queue for the ledger.
- `ChainRoom` bounds the chains of one turn, and `FetchedRoom` the records that all waiting keys hold. Triggers beyond either are put off under a gap of their rule, and are reported later.

The first alone was the proposal. By arithmetic, 1,000 retries or six long texts would have filled the heap again, so the others were added. They were not measured apart.
A new tag for a shortened collection among the values was rejected, since an agent's batch could then have carried it.

**Cost.** A burst whose chains take over an eighth of the free heap gets a gap before its reports. So does a single search whose records take over a quarter. In the find,
all 3,000 violations are reported within 21 s, and the trivial rule loses nothing.

**Not bounded.** A slice's owner still answers 48 questions at once, whatever the size of their records' plain fields.

**Tests.** `LargeChainsTest`, all seen failing: ten times the ids took 40 times the allocation. `lab/finds/run press-2`.
