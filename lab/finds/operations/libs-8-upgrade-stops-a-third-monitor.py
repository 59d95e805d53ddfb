#!/usr/bin/env python3
"""
Promises: a restart takes "one monitor at a time, each once status has no warning" (docs/deployment.md),
and the chart's budget allows one monitor to be away. With three down the cluster stops, and comes
back only once all five are up (docs/recovery.md).

The chart is installed on a real API server, with Kubernetes' own controllers. The script says which
pods are ready, as kubelets would. Monitors 0 and 1 are down, as when a zone is lost. Then
`helm upgrade` changes the image. No third monitor may be stopped. A refused upgrade passes.

CONTROL=1 has monitors 3 and 4 down instead, with which a rollout begins.
It needs etcd, kube-apiserver, kube-controller-manager, kube-scheduler, kubectl and helm on the PATH.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.kubernetes import ApiServer
from harness.script import CONTROL, give_up, wait_for
from harness.workspace import Workspace

PODS = "namespaces/default/pods"
DOWN = {"causeline-3", "causeline-4"} if CONTROL else {"causeline-0", "causeline-1"}


def monitors() -> dict[str, str]:
    """The uid of each monitor's pod."""
    pods = server.call("GET", f"{PODS}?labelSelector=app=causeline")["items"]
    return {pod["metadata"]["name"]: pod["metadata"]["uid"] for pod in pods}


def set_ready(pod: str, ready: bool, since_seconds: int = 0) -> None:
    since = time.strftime("%FT%TZ", time.gmtime(time.time() - since_seconds))
    condition = {"type": "Ready", "status": str(ready), "lastTransitionTime": since}
    status = {"phase": "Running", "conditions": [condition]}
    server.call("PATCH", f"{PODS}/{pod}/status", {"status": status})


def stopped() -> list[str]:
    now = monitors()
    return sorted(pod for pod in before.keys() - DOWN if now.get(pod) != before[pod])


with Workspace() as run:
    server = ApiServer(run)
    server.start_controllers()
    release = ["causeline", "deploy/helm", f"--kube-apiserver={server.url}"]
    server.execute("helm", "install", *release)
    # No monitor is ready before all five run, so a chart that waits for each would never start.
    if not wait_for(lambda: len(monitors()) == 5, 90):
        give_up("five pods were not made")
    before = monitors()
    for pod in before:
        set_ready(pod, True, 3600)
    for pod in DOWN:
        set_ready(pod, False)
    time.sleep(2)
    server.execute("helm", "upgrade", *release, "--set=image.tag=next", check=False)
    further = wait_for(stopped, 20) or []

print(f"with 2 of 5 monitors down, the upgrade stopped {len(further)} more: {further}")
sys.exit(1 if further else 0)
