# A monitor could not start on a nearly full disk

Found as operator-9 by the examination of the operator's tools.

**How it showed.** With 8 MB free, each monitor exited with "No space left on device", beside its own spare file of 32 MB. So none was left for `reports delete`.

**Cause.** The native libraries are unpacked before the first look at the disk.

**Fix.** The data folder deletes the spare file before it writes anything, if under 36 MB are free.

**Test.** `DiskTest.theSpareFileMakesRoomForWhatAStartUnpacks`, with a pretended disk. The find's script uses real ones. **Cost.** None.
