# kept-7: every change sent the whole roster to monitors without a vote

**Found by** the review of the ledger, as its lead 2. A test with 10,000 nodes shows the size of the answer. The failure itself, past 1.2 s or 64 MB, was not provoked.

**Cause.** The roster was sent whole or not at all, and it grows with each run of a node.

**Fix.** The asker names a digest for each page of 512 ids (`RosterPages`), and gets at most 16 of the pages that differ. It shows a state only once its roster is whole. Digests need no memory of what a monitor was
sent, so it can go on at any voter.

**Test.** `LargeLedgerTest`.

**Cost.** About 25 bytes in each question for each 512 nodes. Each monitor still walks the whole roster at a change, and `status` lists it, so a busy cluster should set `retention --nodes`.
