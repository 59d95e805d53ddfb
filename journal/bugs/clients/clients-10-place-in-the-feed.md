# clients-10 and page-2: a reader kept its place in another cluster's feed

**Found by** the examination of the clients (clients-10) and the examination of the page (page-2).

**How it showed.** `reports --follow` printed 10 of a new cluster's 60 reports. An open Coverage tab showed a green bar and the old cluster's gaps.

**Cause.** A place was a bare position. A monitor took one past its end, and waited for the feed to get there.

**Fix.** Pages, streams and `status` name the ledger's lineage, and a request may name it back. Another lineage, or a position past the end, starts from 0, and a
stream ends if its monitor's lineage changes. The follower, the webhook's backlog and the page each drop what they hold. The page also reads its gaps again
when it holds more than `status` counts, since the feed does not tell of deletions.

The lineage is not in the event's id, where `Last-Event-ID` would carry it by itself, because programs read that id as a number.
So the position itself must differ: a new or recovered cluster begins its feed at its generation, which follows the wall clock, times 1,000. A place from an earlier cluster then lies before
all its items, and one from a later cluster past its end. That needs the monitors' wall clocks to be right to within the age of the earlier cluster.

**Cost.** Positions have 16 digits. **Test.** `FeedTest`, two tests in `web/test/truth.js`, and `lab/finds/run clients-10`. The webhook's new start has no test of its own.
