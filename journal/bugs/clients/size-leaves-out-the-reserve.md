# `size` left the reserve out of its total

**Found by** a tester of the operator's tools, by reading 0.8.0.

**How it showed.** On a disk of the size that `size` gave, the archive would give way 320 MB to 1.1 GB early. For a light load it would store nothing.

**Cause.** The total was the sum of the archive, the log, the state and the reports.

**Fix.** It adds the free space below which an archive gives way. A second copy of the database [needs no room any more](../../decisions/patching-a-database.md).

**Test.** `ForecastTest.aLightLoadGetsSizesThatAMonitorTakes`. **Not counted.** The files in `indexes/`, which a burst takes for a while.
