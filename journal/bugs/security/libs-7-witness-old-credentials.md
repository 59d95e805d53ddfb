# The witness kept the credentials of its start (libs-7)

**Found by** the test of the deployment's tools. After the documented change of authority it ran on, and never ended a node again.

**Cause.** It made its client once, and only printed each refusal.

**Fix.** A client that fails is dropped, so the next look reads the folder again. The same goes for Kubernetes' `ca.crt`. Exiting would forget the ends of pods that are deleted by then.

**Cost.** A new client for each look while the monitors are down.

**Test.** `WitnessCommandTest`.
