# The chart's patch could keep a pod that runs as root from starting

**Found by** the test of the libraries.

**How it showed.** The patched pod had `runAsUser: 0`, and its init container `runAsNonRoot`. A kubelet refuses that. No real kubelet was run.

**Cause.** The container named no user, so it took the pod's before the image's.

**Fix.** It names the image's.

**Cost.** A namespace that allows only its own range of users must allow 10001 too, as the monitors' `fsGroup` already needs.

**Test.** `lab/deploy/chart.py`.
