# The witness kept whole pods

**Found by** the test of the libraries.

**How it showed.** 6,000 pods of 10 kB kept 328 MB of its 512 MB heap, so it should run out near 9,000. That end was not run.

**Cause.** It listed all pods in one answer, and kept each as it came.

**Fix.** It lists 500 at a time, and keeps of each pod only its status and its policies for restarts.

**Test.** `BarePodsTest`, and `lab/finds/run fleet-witness` on a real API server.
