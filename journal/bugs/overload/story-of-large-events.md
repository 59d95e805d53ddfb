# api-12 and press-5: the story of an actor with large messages ran three monitors out of heap

**Found by** the test of the clients, and the stress test.

**How it showed.** An actor's messages had 1,000 elements each, and all rules held. One `trace --actor` ended three of five monitors: with 500 events and one
clause on 256 MB, and with 200 events and eight clauses on 512 MB.

**Cause.** A page was bounded by its number of events. `Verdicts` made a trigger for each event, element and clause, held them all, and sent them in one message.
The records themselves, their causes and their receives had no bound in bytes either.

**Fix.**

| Part | Bound |
|---|---|
| A page | 2 MB of records, and 50,000 triggers. It ends early, says so, and names the next |
| Verdicts | Worked out 5,000 triggers at a time, so that one event with more than a page's is bounded too |
| One monitor's answer | 4 MB, of which records that were not asked for get half |
| Causes and receives | Nothing is asked past 16 MB. A note says that some are left out. It also tells of the cut at 2,000 receives, which was silent |

Batches alone were the first idea. They bound the heap but not the time, since each key takes two reads of the ledger.

**Cost.** Such a story has more pages: 50 events of 1,000 elements with one clause, and 6 with eight.

**Tests.** `LargeStoryTest`, all seen failing, with messages of up to 15 MB. `lab/finds/run api-12 press-5`.
