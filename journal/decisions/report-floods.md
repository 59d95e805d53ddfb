# Reports use spare time

## The problem

A clause was limited to about 300 reports a second, because at 2,000 one rule had left all others unchecked. A fleet that really breaks a good rule everywhere
lost nearly all its reports to that limit, on idle monitors too, and so did late checking.

## Where the time went

The guess was the chain. In `bench/run reference --rate 210000 --nodes 40 --seconds 30 --flood ACK_UNHEARD`, 5,000 violations a second, making the reports
was a tenth of the engine's time. Nearly all the rest was the search that proves an ack unordered. It grew both sides at once, so it fetched hundreds of a busy
dock's records while the ack's own few effects were being followed.

| Search | Microseconds a violation, in seconds 10 to 20 |
|---|---|
| Both sides at once | 600 |
| Only forward, while that side has at most 16 records | 140 |

These are single runs with a profiler attached. Forward first is used only where the events are within 5 s, since it asks every slice between them.

On a real monitor, reading JSON then cost more than the searches: once to prove that a report can be read back, and once for each reader of the feed.
Two fifths of that was the parsing of times, which now has a short way for the usual form.

## The limit

| Option | Verdict |
|---|---|
| A higher fixed limit | Right for one size of cluster and one cost of a chain |
| None, and let overload skip | A skip leaves every rule unchecked |
| 300 a second are assured. Up to 12,000 are made while the monitor is under 2.5 s late, has under 3,000 keys waiting, and its findings are being stored | Chosen first. Those bounds were many seconds of work on a slow machine |
| **The same rates, but as many chains may be under way as were stored in the last 2 s. Slices wait for that room, and after 3 s the clause gives way** | Chosen |

A chain is admitted once, before its first question. Before, it was charged when it was finished, so a whole slice's violations began to fetch and most were then refused.
A late pass has no limit, since it runs only in spare time and few of its keys may wait.

A clause that must give way is not searched either: a trigger that would ask a question gets the gap at once. Otherwise the searches alone could force a skip.

## The reader was the slowest stage

`lab/check flood` on six cores stored 90,293 of 146,221 reports, and its watcher saw 3,708 of them in time, the last after 47 s. We had blamed JSON. But each page of 1 MB,
about 120 reports, first waited for an entry of the ledger, and that entry queued behind the flood's own.

| Option | Verdict |
|---|---|
| Larger pages | They would need the rate times the ledger's delay, some 20 MB |
| No wait for a page that does not reach the end | It could give a version of a report that another monitor has replaced, against the promise for reads |
| **Followers read the stream, which waits for the ledger only at its start and when it is idle** | Chosen. The watcher is now 0.1 to 0.5 s behind the acknowledgement |

The stream and `changes` also pass the stored JSON on unparsed.

## What a report costs

In 12 s of that first run, about 50,000 reports of 8.4 KB took these core-seconds on all five monitors. The sum is about 0.85 ms a report, so 5,000 a second need over four cores.

| Stage | Core-seconds | Done |
|---|---|---|
| Applying entries | 13.3 | Keys are written in order. Finding their places in RocksDB was a fifth of applying and is a tenth, but sorting them takes most of that gain back |
| Searches, chains and answers | 10 | Nothing |
| RocksDB's flushes and compactions | 9.2 | Nothing. Files of their own for large values would avoid most, but the check of a copied database does not cover those |
| Packing | 9.0 | A report of plain values is not read back, which was 2.9. Times are written without the general formatter, which was 0.6 |
| The compiler | 7.5 | Nothing. On a crowded host it took 25 to 28, and cold monitors then stored under 1,000 a second for their first 15 s |

Later runs shared their host with other work and were up to twice as slow, so the gains were not measured end to end.

## Refused violations are reported later

With the new limit nothing was late, but cold monitors reported only 40,000 to 69,000. A late pass would make every report again. So a refused trigger stays in its row, under its gap,
and is judged afresh when the monitor is well in time. Kept for 60 s, 146,203 of 146,221 became reports, and for 90 s all did. Its records are searched in memory for 120 s.
The oldest are not served first, so a flood that lasts loses some of every age. A hot key keeps none, since it thins out the events that they need.

## Still open

The audit's `flood` adds the 20 rules, TLS and a sudden start. On six crowded cores nothing was skipped, but searches of other rules waited over 6.5 s, and the leader flagged every rule.
Our guess, not tested: a monitor that is in time again sends a flood's questions to slice owners that are not. Answering other clauses' questions first would then help.

## Short chains

A key that held its partition up went without its answers, and its report was stored with the chain so far. No report can be completed later, so that violation now gets a gap.
