# Losses that have no fix

Most of these were fixed later, each by asking for a word that the table takes as not given. [The index](../README.md#ids) leads to their entries.

Each has a find that is expected to fail. For five of them, two runs need different answers, and nothing that Causeline can see tells them apart.

| Id | One run | The other |
|---|---|---|
| all-rolled-back | The monitors stop, their folders are copied, they run on, and the copies are put back. They should refuse to serve | They stop, and their folders are moved to new disks. They must serve with no operator, as after any outage |
| all-empty | The volumes are not mounted, and nothing names them. The monitors should wait | It is their first start, or their disks were wiped to start anew. They must found a cluster |
| upkeep-1-cut-off | Three monitors are cut off, and the operator recovers without them. They should confirm nothing | The other two have crashed. The three must go on |
| noted-2 | A receiver answers 400 to one report for a time, and then takes it. It should be offered again | It does so for ever. The report must be given up, or it keeps an alert firing and each new leader repeats all since ([post-1](../bugs/alerts/post-1-webhook-keeps-a-refused-item.md)) |
| upkeep-7-replaced | A new key replaces the file, and the operator deletes its folder. That key should be issued | The folder is deleted with the old key in it. The old key must be issued |

In noted-5 the JVM reaches no monitor, has been given no folder that outlives it, and loses its memory. Its last records then exist nowhere. The gap is all that can be had.

## Options that lost

| Option | Why |
|---|---|
| A mark outside the data folder, as in the user's home | A machine's snapshot rolls it back too, and a container has no such place. It would also stop monitors that were wiped on purpose |
| Noting the folder's inode | A volume's snapshot keeps it, and a documented move to another disk changes it. It would pass the script and miss the real case |
| A command or flag that founds a cluster | Each first start that follows the manual of 0.6.0 would hang. A flag left in a unit's file protects nothing |
| Letting an agent's hello stop the monitors | In both scripts no agent is left. One wrong agent could stop a sound cluster |
| A default `spool` folder under `/tmp` | A container's `/tmp` goes with it. It would pass the script, which loses only `/dev/shm` |
| Offering a refused report for longer | Whatever the time, a receiver can be mended just after it. The report stays in the ledger, and the log has its id |
