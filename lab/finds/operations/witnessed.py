"""One monitor, a Kubernetes API server and the witness. The script says what a kubelet would.

It needs etcd, kube-apiserver, kube-controller-manager, kubectl and helm on the PATH.
"""

import json
import time

from harness.java import agent_flag
from harness.kubernetes import ApiServer
from harness.processes import launch
from harness.script import PORT, give_up, say, wait_for
from harness.setups.upkeep import PAID, App, Rig

JOIN_SECONDS = 5


class WitnessedRig(Rig):
    def begin(self, *namespaces: str) -> None:
        self.members, self.namespaces = [0], namespaces
        self.start()
        self.kubernetes = ApiServer(self)
        for name in namespaces:
            self.kubernetes.kubectl("create", "namespace", name)
        values = {
            "applications": [
                {"name": it, "namespace": it, "variable": "_JAVA_OPTIONS"} for it in namespaces
            ]
        }
        chart = ["causeline", "deploy/helm", "-f", self.file("values.json", json.dumps(values))]
        self.kubernetes.execute("helm", "install", *chart)
        self.account = self.kubernetes.account("causeline-witness")
        self.require_ready()
        if self.apply(PAID).returncode:
            give_up("the rules were refused")

    def start_witness(self) -> None:
        """With the rights and the namespaces that the chart gives it."""
        self.witness_log = self.work / f"witness-{len(self.processes)}.log"
        words = [self.program, "witness", f"--kubernetes={self.kubernetes.url}"]
        words += [f"--namespace={','.join(self.namespaces)}", f"--join-seconds={JOIN_SECONDS}"]
        words += ["--account", self.account, "--cluster", self.addresses()]
        self.witness = launch(words, self.witness_log)
        self.processes.append(self.witness)
        if not wait_for(lambda: "Watching" in self.witness_log.read_text(), 60):
            give_up(self.witness_log.read_text())

    def start_unheard(self, namespace: str, name: str) -> App:
        """A patched container whose agent reaches no monitor. Every fourth flow breaks the rule."""
        mark = {"name": "CAUSELINE_WATCHED_BY", "value": "default/causeline"}
        spec = {"containers": [{"name": "app", "image": "app", "env": [mark]}]}
        pod = self.kubernetes.call(
            "POST", f"namespaces/{namespace}/pods", {"metadata": {"name": name}, "spec": spec}
        )
        self.kubernetes.start_container(namespace, name, "app")
        agent = agent_flag(self.home, f"127.0.0.1:{PORT + 80}", name)
        agent += f",container={pod['metadata']['uid']}/app"
        words = ["java", "-Xmx128m", "-XX:TieredStopAtLevel=1", agent, "-cp", self.class_path]
        app = App(name, [*words, "Shop", 100000], self.work / f"{name}.out")
        self.programs.append(app)
        if not wait_for(app.flows, 60):
            give_up(f"{name} did not start")
        return app

    def missed_from_now(self, app: App, seconds: float = 10) -> int:
        """Of the next violations, those with neither a report nor a gap 30 s later."""
        began = time.time()
        time.sleep(seconds + 30)
        counts = self.check(app, after=began, before=began + seconds)
        if not counts["violations"]:
            give_up("no violation lies before checkedThrough")
        status = self.status()
        say("nodes:", [(it["name"], it["state"]) for it in status["nodes"]])
        say("open gaps:", status["openGaps"])
        say("the witness last said:", self.witness_log.read_text().splitlines()[-1][:300])
        print(f"{counts['silent']} of {counts['violations']} violations have no report and no gap")
        return counts["silent"]
