# A finder ended a node whose ring it could not see

The test of the operator's tools found admin-9: beside `causeline spool` on a disk, 2,183 of 113,200 sends were never judged. The test of outside services found libs-4, where a neighbour of another user did the same.

A finder took "I see no ring" for "there is none". It shipped the spool and ended the node, and the successor then deleted the ring as disowned.

The two files now name each other, and [one method decides on the end](../../decisions/ending-dead-nodes.md). Both scripts now lose nothing.

Reading the code showed more of the kind, and these are fixed too:

| Mistake | Now |
|---|---|
| A finder with the ring and not the spool ended the node | It ships nothing, unless the ring has all that the monitors lack |
| Another release's ring was deleted at once | Its saved batches are shipped, and it waits for its own release |
| A finder with no hash key deleted the ring | It waits for one with the key |
| One failed write deleted the whole spool | The file stays, and the write is tried again |
| A spool was cut before it was written anew | It is cut afterwards |
| A hole between the spool's batches and the ring's, or over 16,384 batches, dropped the earlier ones | They are sent in runs |
| With a spool folder that could not be written, nobody ended a dead process's node | The next process does |

`DeadNodeSearchTest` goes through 60 combinations of finder, what it lacks, monitors up or down, and a moved ring. It fails if the finder may always end the node. `SpoolFolderTest` fails if a failed write deletes the file.
The order of cutting and writing, the 16,384 batches and the last row have no test.
