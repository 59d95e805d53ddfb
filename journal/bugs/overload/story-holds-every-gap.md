# api-5: one small story ran three monitors out of heap

**Found by** the test of the clients.

**How it showed.** Another rule had been unchecked for two minutes, under gaps that listed a million keys. One `trace --key` of a dozen events then ended three of
five monitors with 256 MB, since the command moves on to the next.

**Cause.** `GapTimes` put every gap of the story's time into one list, with all its keys.

**Fix.** Each gap is passed on as it is read, and the ledger's pages are bounded in bytes. That also serves `Missing`, which read the same list for archived time.
`GapKeys` looks a trigger up among a gap's keys, where each was compared with each.

**Cost.** Two stories of one monitor take turns for as long as one uses the gaps, and not only while it reads them.

**Tests.** `GapTimesTest`, and `lab/finds/run api-5`.
