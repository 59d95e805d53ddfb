# Kubernetes as a witness

A lost machine has no successor, so only an operator could end its nodes. `causeline witness` does so on [Kubernetes' evidence](../../docs/deployment.md#kubernetes-as-a-witness).

- It is a process of its own, so monitors need no rights in Kubernetes. Fabric8 7.9.0 adds 17 MB to `lib/`.
- It ends a node by its id, since a restarted container has the same name. The agent states its pod's uid, its container, its machine's boot id and its start on that machine's clock (`Origin`).
  A termination counts only if it is later than that start.
- It waits for a successor first, because a node that has ended can ship nothing more.

`lab/finds/run fleet-witness` passed against Kubernetes 1.34.3 and etcd 3.4.16, with the shipped manifest's rights. An account with no rights was refused.
There was no kubelet: the script writes the statuses, and freezes real Pekko applications so that all are silent.

**Left.** There is no manifest for `causeline spool`.
