# clients-5 and clients-8: one large gap killed a monitor, or stopped its feed

**Found by** the examination of the clients, clients-5 and clients-8.

**How it showed.** A gap with 100 suspects of 1,000 events each was one feed item of 23 to 28 MB. Eight readers of `stream` ran a 512 MB monitor out of heap.
A monitor with no vote answered 500 at that position for good, because the item passed Jackson's limit for one string.

**Cause.** A gap was read with every chain, and its size was limited only by a count. Readers of `stream` took no turn, and each held several copies of its page
for as long as its socket took.

**Fix.** It is all on the reading side, so it also serves the gaps that 0.2.0 has stored.

- `SuspectReader` unpacks one suspect at a time, and keeps 1 MB of chains for a gap. The other suspects are listed without events and links.
  `suspects/ID/chain` gives one whole, and `causeline gaps` fetches them, so its output is as it was.
- Followers make their pages in turns, four at once. The proof that the monitor is current is made before the turn, or 100 long polls would queue behind it.
- An answer that waits for a slow reader is held compressed, beyond the first few (`HeldAnswers`). A page of 1 MB for each of 100 readers is itself too much for a small heap.

**Rejected.** Smaller gaps at the writer leave stored gaps as they are. Streaming the whole gap needs a database snapshot for as long as the slowest reader takes,
and a second protocol for monitors with no vote. A budget of bytes for waiting answers lets readers that never read starve the others.

**Cost.** A program that reads chains from a gap of over 1 MB must fetch the rest. Each read of such a gap still inflates all its suspects.
A gap's keys are still read whole; the engine limits them to 5,000 in a list, or 1,000 from each monitor.

**Measured.** 0.2.0 stored a gap of 111 long suspects on six monitors of 512 MB, which were then upgraded, all on three cores. 100 readers of `stream` all reached
the end in 34 s on a voter, and in 35 s on the monitor with no vote. No monitor died, and `gaps --json` gave all 240 chains as they were, in 22 s.

**Test.** `FeedTest`, the large gap in `RecoveryTest.assertWorksWithoutAVote`, and `lab/finds/run clients-5 clients-8`.
