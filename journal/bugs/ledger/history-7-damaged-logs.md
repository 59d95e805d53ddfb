# Damaged logs passed for sound ones

Found as history-7 by the examination that checked a record of clients' requests.

**How it showed.** On the only three disks with the latest reports, 16 bytes were overwritten in RocksDB's write-ahead log and 16 in the Raft log. The cluster came
back by itself, without 153 of 267 acknowledged reports and a rule file, and without a word.

**Cause.** Both readers stop quietly at the first bad record, so the disk looked like one that was a little behind.

**Not chosen.** RocksDB's stricter recovery modes refuse a bad record in the middle of the log. But that log is not synced, so a power loss can leave holes anywhere in
it, on all five disks at once, with nothing lost. Looking for good records behind a bad one has the same fault, and sees nothing in a log that was cut short or deleted.

**Fix.** The question is whether anything is missing, not whether a record is bad. Before an entry is applied, its position is written to the file `applied`
(`AppliedMark`). The entry was synced to the Raft log before, so the store and the logs must reach that position at the next start, whatever the power did. A disk that
does not is damaged, and stays so until it has caught up. A recovery also waits if any voter's mark is beyond the best copy.

The mark must [outlast a power loss](kept-1-power-loss-hides-damage.md) itself. A folder from 0.2.0 has no mark until its first start.

**Tests.** `LogDamageTest` overwrites, zeroes and cuts both logs, and also does what a power loss does, which must stop nothing.
