# A backup that is unpacked over a ledger leaves a hole in it (cellar-5)

**Found by** the test of backups.

**How it showed.** One monitor's `ledger/` was backed up, and the monitor was restarted once more. Later the backup was copied over that folder. The monitor became ready with no warning, and answered 404 for 65 of 124 acknowledged reports. The other four had them all. With the same on all five and `monitors recover` (`cellar-5b`), 71 and 65 violations had neither their report nor a gap. With the folders removed first, each had a gap.

**Cause.** RocksDB opens the backup's manifest, and replays both the backup's log and the newest one, which was still in the folder. What had been flushed in between is in tables that this manifest does not name. So the store has the latest position, and a hole. The monitor sees that the folder was put back, but catches up only from that position. This was read from the code.

**Fix.** Each write to the store takes away a key that the write before it left (`WriteChain`). A store with a hole keeps a key too many. It is first opened only to read, and the logs beyond the hole are deleted, which leaves the backup. A hole that remains counts as damage.

The first fix called every hole damage. That was safe, but a restore onto all five (cellar-5b) then found nothing to recover.

**Considered and dropped.** Never keeping a folder that was put back would not help where all five are. RocksDB's own sequence numbers come from the log that it replays, so they look whole.

**Cost.** Two more small keys in each write to RocksDB's log.

**Test.** `WriteChainTest`, and `lab/finds/run cellar-5`.
