# disk-3: an archive's damaged copies still count as copies

**Found by** a check of full and damaged disks on real monitors.

**How it showed.** One monitor's volumes were cut to nothing while it was down. Over a minute after the cluster was steady, two others stopped. 5 of 28 violations were reported and the rest were expired, in 2 runs of 2. With its whole archive deleted instead, all 28 were. That breaks the promises that a damaged disk catches up, and that each slice has three copies.

**Cause,** read from the code. `Archive`'s constructor trusts a merged catalog without a look at its volumes, so `ArchiveRepair.count` counts their slices. A failed read does not take a slice out of the holdings either (`OldSlices.answer`).

**Fix.** A start compares each volume's length with its catalogs. Any failed read marks its slice, or its catalog, as damaged. A damaged copy does not count, is fetched again, and is forgotten once a sound one is here.
Zeroed pages have the right length, and most slices are never read, so `DamageSearch` reads everything slowly.

**Not chosen.** Taking a damaged slice out of the holdings that questions see. One hole spoils every search across its time, while its catalog still proves that it has nothing on most keys.

**Cost.** 10 MB a second of reads after each start and every 6 hours: 14 minutes for 8g. `steady` does not wait for that, so damage within a file counts as a copy until it has been read. The newest files, which a power loss spoils, are read first.

**Tests.** `ArchiveCopiesTest.damageToAnyPageIsMendedThoughNoQuestionReadsIt` zeroes, and cuts at, each page of each file. `lab/finds/run disk-3`.
