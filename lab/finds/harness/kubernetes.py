"""An API server and its etcd on this machine, with no kubelet. Scripts write the statuses."""

import json
import os
import shutil
import ssl
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from .processes import Done, execute, launch
from .script import PORT, give_up, wait_for
from .workspace import Workspace

ADMIN_TOKEN = "for-this-run-only"


class ApiServer:
    def __init__(self, run: Workspace) -> None:
        if not all(map(shutil.which, ["etcd", "kube-apiserver", "kubectl", "helm"])):
            give_up("it needs etcd, kube-apiserver, kubectl and helm on the PATH")
        self.url = f"https://127.0.0.1:{PORT + 90}"
        self.authority = run.work / "certificates/apiserver.crt"
        self.run = run
        self.config = self.write_config()
        store, peer = f"http://127.0.0.1:{PORT + 91}", f"http://127.0.0.1:{PORT + 92}"
        key = run.work / "accounts.key"
        execute("openssl", "genrsa", "-out", key, 2048)
        tokens = run.file("tokens.csv", f"{ADMIN_TOKEN},admin,1,system:masters\n")
        etcd = f"""etcd --data-dir={run.work}/etcd --listen-client-urls={store}
            --advertise-client-urls={store} --listen-peer-urls={peer}
            --initial-advertise-peer-urls={peer} --initial-cluster=default={peer}"""
        server = f"""kube-apiserver --etcd-servers={store} --secure-port={PORT + 90}
            --bind-address=127.0.0.1 --advertise-address=127.0.0.1 --endpoint-reconciler-type=none
            --cert-dir={self.authority.parent} --token-auth-file={tokens} --authorization-mode=RBAC
            --service-account-issuer={self.url} --service-account-key-file={key}
            --service-account-signing-key-file={key} --service-cluster-ip-range=10.0.0.0/24
            --disable-admission-plugins=ServiceAccount"""
        for words in (etcd.split(), server.split()):
            run.processes.append(launch(words, run.work / f"{words[0]}.log"))
        if not wait_for(self.is_ready, 90):
            give_up("the API server did not start")

    def write_config(self) -> Path:
        """Every tool gets this file in place of the user's, so it can reach no other server."""
        cluster = {"server": self.url, "certificate-authority": str(self.authority)}
        config = {
            "clusters": [{"name": "run", "cluster": cluster}],
            "users": [{"name": "run", "user": {"token": ADMIN_TOKEN}}],
            "contexts": [{"name": "run", "context": {"cluster": "run", "user": "run"}}],
            "current-context": "run",
        }
        return self.run.file("kubeconfig", json.dumps(config))

    def start_controllers(self) -> None:
        """From now on, workloads get pods, and pods get disks and machines."""
        controllers = (
            "--controllers=statefulset,daemonset,deployment,job,replicaset,persistentvolume-binder"
        )
        options = [f"--kubeconfig={self.config}", "--secure-port=0", "--leader-elect=false"]
        for words in (["kube-controller-manager", controllers], ["kube-scheduler"]):
            self.run.processes.append(launch(words + options, self.run.work / f"{words[0]}.log"))

    def is_ready(self) -> bool:
        try:
            return bool(self.call("GET", "namespaces/default"))
        except (OSError, urllib.error.URLError):
            return False

    def call(self, method: str, path: str, body: object = None) -> Any:
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        request = urllib.request.Request(
            f"{self.url}/api/v1/{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {ADMIN_TOKEN}", "Content-Type": kind},
            method=method,
        )
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.authority))
        return json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(request)
        )

    def execute(self, *command: object, **options: Any) -> Done:
        """Runs kubectl, helm or a shell, with none of the user's settings."""
        settings = {"PATH": os.environ["PATH"], "HOME": self.run.work, "KUBECONFIG": self.config}
        return execute(*command, env=settings, **options)

    def kubectl(self, *words: object) -> str:
        return self.execute("kubectl", *words).stdout

    def start_container(
        self, namespace: str, pod: str, container: str, ends: bool = False, ahead: float = 0
    ) -> None:
        """Says what a kubelet would whose clock is so many seconds ahead."""
        now = time.strftime("%FT%TZ", time.gmtime(time.time() + ahead))
        ended = {"terminated": {"exitCode": 1, "startedAt": now, "finishedAt": now}}
        state = ended if ends else {"running": {"startedAt": now}}
        status = {"name": container, "image": "app", "state": state}
        path = f"namespaces/{namespace}/pods/{pod}/status"
        self.call("PATCH", path, {"status": {"containerStatuses": [status]}})

    def end_container(self, namespace: str, pod: str, container: str, state: str) -> None:
        """Says what a kubelet would. Its times are rounded down to the second."""
        ended = {"exitCode": 137, "finishedAt": time.strftime("%FT%TZ", time.gmtime())}
        status = {
            "name": container,
            "image": "app",
            "state": {"running": {}},
            state: {"terminated": ended},
        }
        path = f"namespaces/{namespace}/pods/{pod}/status"
        self.call("PATCH", path, {"status": {"containerStatuses": [status]}})

    def watched_pod(self, name: str) -> str:
        """Makes a pod whose container `app` has the chart's mark. Returns the agent's option."""
        mark = {"name": "CAUSELINE_WATCHED_BY", "value": "default/causeline"}
        spec = {"containers": [{"name": "app", "image": "app", "env": [mark]}]}
        pod = self.call(
            "POST", "namespaces/default/pods", {"metadata": {"name": name}, "spec": spec}
        )
        return f",container={pod['metadata']['uid']}/app"

    def start_witness(self, monitors: str, join_seconds: int) -> None:
        """With the rights that the chart gives it."""
        self.execute("helm", "install", "causeline", "deploy/helm")
        words = f"./causeline witness --kubernetes={self.url} --namespace=default --wait-seconds=1"
        options = ["--join-seconds", join_seconds, "--account", self.account("causeline-witness")]
        log = self.run.work / "witness.log"
        self.run.processes.append(launch([*words.split(), *options, "--cluster", monitors], log))
        if not wait_for(lambda: "Watching" in log.read_text(), 60):
            give_up(log.read_text())

    def account(self, name: str, namespace: str = "default") -> Path:
        """The folder that a pod of this service account would have."""
        folder = self.run.work / name
        folder.mkdir()
        (folder / "token").write_text(self.kubectl("create", "token", name, "-n", namespace))
        shutil.copy(self.authority, folder / "ca.crt")
        return folder
