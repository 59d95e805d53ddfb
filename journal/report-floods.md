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
| **300 a second are assured. Up to 12,000 are made while the monitor is under 2.5 s late, has under 3,000 keys waiting, and its findings are being stored** | Chosen |

A chain is admitted once, before its first question. Before, it was charged when it was finished, so a whole slice's violations began to fetch and most were then refused.
A late pass has no limit, since it runs only in spare time and few of its keys may wait.

The limit covers chains, and not the search that finds the violation. A flood whose every search is costly can still overload a monitor.
