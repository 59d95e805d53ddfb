# The witness missed containers whose agents had not joined

**Found by** a tester of the operator's tools, on 0.8.0. In each case the container's violations had no report and no gap.

| Find | Cause | Fix | Test |
|---|---|---|---|
| deleted-namespace-blinds-the-witness | The witness's rights go with a namespace. It stopped at the first watch that was refused, and closed the others | Each watch fails by itself. A start fails only if machines, or all namespaces, cannot be watched | The find |
| restore-forgets-an-unjoined-container | It forgot a container once the monitors had a node for it, and a restore took that node away | It follows a container until that or its node has ended | `KubernetesStartsTest` |
| retention-hides-an-unjoined-container | The ledger took any deleted node of that time for the container's own | A deleted node leaves its container's name, and only that speaks for a container that still runs | `StandInsTest` |

**Cost.** About 100 bytes for each container whose node is deleted, for good. A run that has ended is still dropped if any deleted node may have been its own.
