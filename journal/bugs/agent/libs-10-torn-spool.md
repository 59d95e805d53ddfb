# A torn spool gave reports about orders that never existed

The test of outside services and libraries found libs-10. After a power loss a spool kept its length, but its last pages read as zeros. A correct application got 131 and 7 false reports in two runs.

The reader took any frame of the right length for whole, and zeros are valid digits of an id.

Each frame now has a mark and a CRC, which also covers the node's token and is never 0. The reader passes over damaged bytes to the next whole frame. The ring's heading, readings, tables and saved batches have checksums too.
A spool of 0.6.0 has none, so it is read up to its first page of zeros. The label is now synced in the background, since nobody can end a node whose file is empty.

The ring's slots have no checksum, which would cost every message. They are read only if the file lies in memory or the machine has not rebooted, and not if one lies on a page of zeros.
So no power loss reaches them. A process that writes over a dead ring's slots or flags in memory is not always noticed.

`DeadNodeSearchTest` damages each page of a spool and of a ring in turn, and fails with the checksum made constant. The script now gives 0 false reports and 900 orders held; its control gives 1,200.
The CRC is computed in the agent's process, and its cost was not measured.

Wrong turns:

- The first version read the spool and then the ring, so a hole in the spool stayed although the ring had that batch. The two are now merged by number.
- The test for pages of zeros first took a blank slot's unwritten overflow for damage. `KilledSegmentTest` showed that.
