# A JVM with no spool folder that never reaches a monitor is missed (noted-6)

**Found by** reading the manual's limits. `lab/finds/run noted-6` shows it.

**Why no monitor can fix it.** Take a container with its own `/dev/shm` and no volume, whose packets to the monitors are dropped. It starts, breaks a rule and is removed. In a second run it never starts.
Afterwards every monitor has had the same bytes, and every file that an agent can reach is the same. The first run needs a gap. The second is healthy, and must have none.
To make the application wait for a monitor would break the promise that it is undisturbed.

## Somebody else knows

Kubernetes knows what ran. The witness now tells the ledger of each marked container that has ended with no node, or has had none for a minute, and a node stands in for it (`StandIns`).
To the engine that is a node which registered and was never heard, a case that it had already. So no verdict's code changed.

| Question | Answer, and what lost |
|---|---|
| Who decides that no agent has joined? | The ledger, in the entry that adds the node. Two witnesses and a joining agent cannot race. For that, an ended node keeps its `origin` |
| What if the agent joins after all? | The stand-in ends as gone. Giving its id to the agent would let late checking clear the time, which is wrong if an earlier JVM of that container died unheard |
| From when? | From the pod's placing, by the API server's clock, or for a restart from its start or the witness's first sight of it, whichever is earlier. The kubelet's start time alone has the fast clock of skew-6-fast |
| And a container that keeps crashing before it joins? | Each run is a short gap, and its node is gone at once. At first it was silent until the next restart, and reached back to the last end. That would have made suspects of all missing events for as long as one pod was in a crash loop |
| How long to wait? | 60 s. An agent joins only when its JVM makes an actor system, and a shell that waits for a database looks like a JVM that is cut off. With 10 s, each slow deploy would have a gap. So this gap is not within the 10 seconds |
| Which containers? | Those with the variable `CAUSELINE_WATCHED_BY`. Looking for `-javaagent` would also find those of another cluster in the same namespace |

## A spool by default (noted-5)

`agent-flag --cluster` printed no `spool`, so outside Kubernetes nothing outlived a JVM. It now prints `spool=auto`, a private folder in `/var/tmp`. That outlives a reboot and a container's restart, but not its removal.
The chart's `hostSpool` covers a deleted pod. It cannot be the default, since the `baseline` level of pod security forbids a host's folder.

The agent itself still has no default. A flag that is written by hand says where records may go, and a folder that is chosen by the monitors' addresses alone would hand one test cluster's leftovers to the next.

**What is left.** With a flag that names no folder and with no witness, the two runs above still cannot be told apart. `docs/promises.md` states that.

**Tests.** `KubernetesStartsTest`, `StandInsTest`, `DefaultSpoolTest`, `lab/deploy/chart.py`, and the finds `container-never-joins` and `skew-6-fast-witness`.
`noted-5` and `noted-6` wrote their own flag with no folder. They now take what `agent-flag` prints, which had none either.
