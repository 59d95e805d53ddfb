# admin-2: full archives made no missing copies

**Found by** the test of the operator's tools.

**How it showed.** Three of eight monitors were removed in turn, each from a steady cluster. 6 of 34 violations then expired.

**Cause.** An archive that was over 90% full fetched nothing, and said that it had its share. Full is an archive's usual state.

**Fix.** A fetch pushes out older slices, and a monitor has its share only once [a count](../../decisions/archives-count-their-copies.md) finds nothing left to fetch.
The old count also took a copy that lacks a node's piece for one that has it. They are now counted apart.

**Cost.** After a removal, full archives reach back less far, as fewer disks must.

**Tests.** `ArchiveCopiesTest.fullArchivesMakeEachCopyOfADeadMonitorOnce`, `aCopyThatLacksANodeDoesNotCountForOneThatHasIt`, and `lab/finds/run admin-2`.
