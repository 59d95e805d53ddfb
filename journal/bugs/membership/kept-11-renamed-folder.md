# kept-11: `up` shared a folder with the monitors of a renamed cluster

**Found by** reading the [fix of upkeep-12](K20-up-and-down.md).

**Cause.** A monitor knows its folder by its path. After a rename it goes on writing under the old one, while its locks have moved, so `up` there saw nothing in its way.

**Fix.** `up` refuses a folder while monitors that were started in it run from elsewhere, and says how to stop them. `up` on the renamed folder restarts them.

**Test.** `UpDownIT.upKeepsTheMonitorsOfARenamedFolderOutOfItsOldPlace`. **Cost.** None.
