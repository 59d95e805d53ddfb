# The Helm chart and the Grafana dashboard

**Problem.** The raw manifests had to be edited by hand. Their monitors had short names, which no other namespace resolves, and their patch replaced `JAVA_TOOL_OPTIONS`.
Their test compared the YAML with what we believed that Kubernetes does. There was no dashboard.

| Question | Options | Chosen, and why |
|---|---|---|
| How the agent reaches a workload that the chart does not own | A mutating webhook; a library chart; or patches | Patches, in a ConfigMap. A webhook is one more server that can keep an application from starting, and a library serves only those who deploy with Helm |
| The witness's namespaces | A list of their own; all; or those of `applications` | The last. A forgotten namespace would leave its nodes silent with no error, and all is more right than it needs |
| Addresses | Short, or with the namespace | With it. A cluster stores its members' addresses, so `shortNames` keeps those of 0.5.0 |
| Zones | Limit all monitors to two a zone, as the manifest did; or the first five | The first five, which vote, by their pod index. Otherwise three zones hold only six |
| The test | Compare rendered text; only install; or run the pods' commands | Run them. An API server accepts a wrong argument, secret or address |

## Checked

`.ci/run deploy` took 40 s on 16 shared cores, with its packages already fetched, which took 24 s. Each of these mistakes was made on purpose, and failed it:

| Mistake | Shown as |
|---|---|
| No `minDomains` | No monitor waits for a third zone |
| Short names | An address that the cluster lacks |
| No limits on the init container | The pod is Burstable |
| `sum` for `max` in a panel | A rate that is too high |
| A misspelt metric | A panel with no data |

Once, by hand: with `shortNames`, the API server held the same disk claims, selector, arguments and addresses as from 0.5.0's manifest.

**Left.** Grafana itself has never drawn the dashboard, since conda-forge offered no build of it. There is no DaemonSet for `causeline spool`:
what matters there is who may write a host's folder, which only a kubelet can show.
