# libs-11: a new witness does not know the end of a pod that is deleted

**Found by** the test of the libraries, as a lead.

**How it showed.** A container was killed, its pod deleted, and the witness replaced within its wait. The node was still silent 45 s later. Its gap stays open until `nodes gone`.

**Cause.** `KubernetesEnds` is only in memory, and a deleted pod cannot be listed again.

**It is open.** None of these was built.

| Option | Fault |
|---|---|
| End the node at once if its pod is deleted, or when the witness stops | A neighbour or `causeline spool` may still ship its last records, and those would be lost |
| A finalizer on each pod | The witness would need the right to change pods, and a dead witness would hold up deletions |
| Keep the end in the ledger | It is the right fix, but needs a new command and a new right for the witness |

`lab/finds/run libs-11` shows it. Another lead was no bug: five monitors that return in turn at new addresses stay a cluster, and a running agent finds them (`libs-12`).
