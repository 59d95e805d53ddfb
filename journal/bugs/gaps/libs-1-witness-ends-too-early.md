# The witness ended a node before its successor could ship the records

The test of outside services and libraries found two cases, in each of which 0 of 20 violations were reported.

| Find | Cause | Now |
|---|---|---|
| libs-1 | After a machine's end the witness skipped every wait. But a pod and its `emptyDir` outlive a reboot | It waits alike after every end. A container that still shows its old run counts as a pending restart |
| libs-2 | Only the state `waiting` counted as a pending restart. A kubelet may show `terminated` for its whole back-off | The restart policy decides, while the pod is neither finished nor being deleted |

Seven cases of `WitnessTest` fail on the old code. Two of them had demanded the end at once, and now demand it after exactly the wait, which the manual had always promised. Both scripts report 20 of 20.

The cost is that a lost machine's nodes end 30 s later, or up to 5.5 minutes later while their pods are not deleted. No kubelet was run.
