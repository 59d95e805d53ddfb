# Build it from ../Dockerfile. An empty tag is the chart's version.
image: {repository: causeline, tag: "", pullSecrets: []}

# Each holds one folder of `causeline credentials`. The chart makes none of them.
secrets:
  monitor: causeline-monitor
  agent: causeline-agent # In each application's namespace.
  witness: causeline-witness
  reader: causeline-reader # For the PodMonitor, and for a page on which nobody changes anything.
  admin: causeline-admin # For a page with admins or sets.
  oidc: causeline-oidc # No such folder: it holds the page's `client-secret`.

monitors:
  # Later, follow a rise with `causeline monitors add`, and precede a fall with `monitors remove`.
  count: 5
  # Only for the first `helm install`, on its command line: it founds a cluster if no disk has one.
  # Off, monitors whose volumes come up empty wait, and do not start afresh without their reports.
  init: false
  cpu: 4
  memory: 16Gi
  storage: 100Gi
  storageClass: ""
  # Further options of `causeline monitor`, such as --archive-size=60g, and of its JVM.
  args: []
  javaOptions: ""
  # At most two of the first five in a zone, so they need three zones. Without it, a zone's loss can stop the cluster.
  spreadOverZones: true
  # Addresses with no namespace, which agents in other namespaces cannot reach. A cluster keeps its
  # addresses, so this is for the disks of one that the manifests of 0.5.0 made.
  shortNames: false
  priorityClassName: ""
  nodeSelector: {}
  tolerations: []

witness:
  enabled: true
  waitSeconds: 30
  # A patched container is a gap if its agent has not joined after this long.
  joinSeconds: 60

# The page for a team, behind OpenID Connect. Point an ingress that ends TLS at the Service RELEASE-web.
web:
  publicUrl: ""
  oidc:
    issuer: ""
    clientId: causeline
    scopes: profile email
    nameClaim: preferred_username
    groupsClaim: groups
    # The groups whose members may read, may change everything, and may change a set: {docks: [docks-team]}
    readers: []
    admins: []
    sets: {}

# A folder of each machine, such as /var/lib/causeline-spool, where records outlive a deleted pod.
# It needs the privileged level of pod security, and the agents' secret in the release's namespace too.
hostSpool: ""

# Each gets a patch that attaches the agent, and the witness watches its namespace.
applications:
  - name: app
    # It carries the agent, and the patch replaces it. So name whichever of _JAVA_OPTIONS,
    # JDK_JAVA_OPTIONS and JAVA_TOOL_OPTIONS neither the workload nor its image sets.
    variable: _JAVA_OPTIONS
    # container: its name
    # namespace: the release's
    # options: {service: payments, link-hosts: "*.svc.cluster.local"}
    # sysNice: false                Lets a root container's agent ship at idle priority.

# Both need the Prometheus Operator.
prometheus:
  podMonitor: false
  # --set-file prometheus.alerts=deploy/prometheus/alerts.yml
  alerts: ""
  # Those by which your Prometheus selects them.
  labels: {}
