# The witness was an admin (noted-42)

**Found by** the review of the journal. The chart gave it the admin's secret by default. An admin can make every application run any getter.

**Cause.** No smaller role could end a node.

**Fix.** The role `witness` may make four requests: for readiness, the status, a write's basis, and the end of one silent node. The chart mounts that secret.

**Cost.** Users of the chart must make one new secret. Values that name `secrets.admin` still work. Only `status` runs in the witness's pod now.

**Tests.** `MonitorTest`, and `lab/deploy/chart.py`, which makes no admin's secret.
