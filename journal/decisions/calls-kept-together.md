# A request and its response belong together

## The problem

A service that calls third parties lost reports to suspects: 15% for `through` and 2.7% for `caused by` with two calls at once, and up to 3.5% after a notification.
[The entry on calls](../bugs/services/services-1-calls.md) blamed paths of two guesses. The aim is under 1%.

## What was built

Each end of a call now has a clock that no other call of its node has, and its reads and writes carry that.

1. **A guessed response fixes its request.** If the search takes a server's response for the answer to a call, that server's request can only be that call's.
   A record has one visit, so this is undone if the search comes to the same records by another way. Only the backward side guesses now, since two sides that meet in the middle cannot keep this.
2. **A call does not succeed before its server responds.** A request that was still open when a call got its 2xx is not that call. A server answers for a slow handler by itself, so no other status counts.
3. **A pool's later chunks know their call.** The connection reads them, and finds the call by the response's list of headers.

Suspects among 600 races, as `through` / `caused by` / plain `preceded by`. Each is one run on four crowded cores. The first two changes were not measured apart.

| | `notifying` | `overlapping` |
|---|---|---|
| Before | 0 / 3.5% / 18% | 15% / 2.7% / 15% |
| With 1 and 2 | 0 / 0 / 0 | 0 / 1.0% / 0.3%, and again 0.3% / 1.3% / 1.3% |
| With 3 too | 0 / 0 / 0, among mixed flows | 0 / 0.3% / 0.3% |

The two that remain are the first flows of a cold JVM, whose calls were open for a second.

**A plan that was unsound.** The first idea was to treat the server's request as no entrance at all, since the call's request is in the response's past anyway.
A body's later chunk is not, and a proxy can deliver it with the headers. So the entrance keeps the exits of that one call.

**A wrong guess.** After the first run we blamed the rest on the stream that gathers a chunked body, and let an absent order decide its causes. The share did not fall. Those chunks had no call's clock.

## `through` along threads

The search passed all threads and checked the one path that it found, which left a needless gap in 1 of 2,500 random cases.
A path's state at a record is one of three, and each is at least as good as the one before: needs a crossing, free, has one.
So the backward side keeps the best, and visits a record again only for a better one. The forward side still passes all threads, so that it ends soon where it did.
If the sides meet on a path that is not allowed, the backward side goes on alone. The property test has lost its excuse for such gaps.
