# libs-11: a new witness does not know the end of a pod that is deleted

**Found by** the test of the libraries, as a lead.

**How it showed.** A container was killed, its pod deleted, and the witness replaced within its wait. The node was still silent 45 s later. Its gap stays open until `nodes gone`.

**Cause.** `KubernetesEnds` is only in memory, and a deleted pod cannot be listed again.

**Fix.** At each look a witness tells the monitors of every end that it has seen, by `nodes/end-seen`, even before the node is silent. The ledger keeps that in the node's `origin`, where the next witness reads it and begins its own wait.
A machine's end is taken back if that boot turns out to run.

| Not chosen | Fault |
|---|---|
| End the node at once if its pod is deleted, or when the witness stops | A neighbour or `causeline spool` may still ship its last records, and those would be lost |
| A finalizer on each pod | The witness would need the right to change pods, and a dead witness would hold up deletions |

**Cost.** One more write for each killed container, a new command in ledger format 9, and one more path for a witness's credential. An end is still forgotten if no witness lives through the 2 s to its next look with the monitors up.

**Tests.** Three cases of the command's `WitnessTest`, one of `LedgerTest`, and `lab/finds/run libs-11`.

Another lead was no bug: five monitors that return in turn at new addresses stay a cluster, and a running agent finds them (`libs-12`).
