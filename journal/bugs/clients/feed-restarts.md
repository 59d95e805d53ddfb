# A reader of the feed is sent back to its start (feed-restarts)

**Found by** `lab/finds/random/yard/faults.py` with seed 61080005, once in four runs.

**How it shows.** A follower asked one monitor for what came after a position that it had been given a moment before. It got the feed's first page.
The five positions just before were gaps of an overload, which had closed together. Nothing is lost, but every item comes again.

**Cause, from the record and the code.** `OverloadGap.follow` runs for every entry of the log, and may store gaps. An entry with only readers' barriers leaves the ledger's time as it is,
and `Views.show` drops a state whose time has not moved. So the view's last position lags the store's until the next command. `Feed` takes a position beyond it for another cluster's.

**Fix.** `Views.ORDER` also compares `View::sequence`. The test fails without that.

**Test.** `lab/finds/run feed-restarts` runs `ViewsTest`.
