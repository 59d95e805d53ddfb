#!/usr/bin/env python3
"""The chart's patch wipes out the application's own JVM options and capabilities.

The monitor must not change how the system behaves (the brief).

A Deployment sets its heap and trust store in JAVA_TOOL_OPTIONS, and adds NET_BIND_SERVICE. The chart's patch, with
`sysNice` and otherwise its defaults, is applied to it by `kubectl patch --local`. A JVM is then started with the
patched container's variables. It must have the application's options and the agent, and the capability must be
kept. CONTROL=1 has the options in JDK_JAVA_OPTIONS, and no `sysNice`.
An argument names another variable for the options. With `unknown` after it, the operator does not know that, and chooses the same.
It needs `helm` and `kubectl` on the PATH or in build/kubernetes/bin, and no cluster.
"""

import json
import os
import re
import shutil
import sys

sys.dont_write_bytecode = True
from harness.processes import execute
from harness.script import CONTROL, PORT, ROOT, give_up
from harness.workspace import Workspace

os.environ["PATH"] += f":{ROOT}/build/kubernetes/bin"
if not (shutil.which("helm") and shutil.which("kubectl")):
    give_up("helm or kubectl is missing")
OWN = {
    "name": "JDK_JAVA_OPTIONS" if CONTROL else (sys.argv[1:] or ["JAVA_TOOL_OPTIONS"])[0],
    "value": "-Xmx300m -Djavax.net.ssl.trustStore=/etc/trust.p12",
}
CONTAINER = {
    "name": "app",
    "image": "app",
    "env": [OWN],
    "securityContext": {"capabilities": {"add": ["NET_BIND_SERVICE"]}},
}
DEPLOYMENT = {
    "apiVersion": "apps/v1",
    "kind": "Deployment",
    "metadata": {"name": "app"},
    "spec": {"template": {"spec": {"containers": [CONTAINER]}}},
}
# Neither tool needs a server. This keeps them from any that the user has set.
NOWHERE = {
    "apiVersion": "v1",
    "kind": "Config",
    "clusters": [{"name": "none", "cluster": {"server": f"http://127.0.0.1:{PORT}"}}],
    "contexts": [{"name": "none", "context": {"cluster": "none"}}],
    "current-context": "none",
}

with Workspace() as run:
    os.environ["KUBECONFIG"] = str(run.file("kubeconfig", json.dumps(NOWHERE)))

    def rendered(**more):
        application = {"name": "app", "sysNice": not CONTROL, **more}
        values = {"image": {"repository": "causeline"}, "applications": [application]}
        words = "helm template causeline deploy/helm -s templates/agent.yaml -f".split()
        return execute(*words, run.file("values.json", json.dumps(values)), check=False)

    chart = rendered()
    if chart.returncode:  # It asks for a choice, which needs knowledge of the image.
        avoided = None if sys.argv[2:] == ["unknown"] else OWN["name"]
        offered = re.findall(r"\w+_OPTIONS", chart.stderr) or give_up(chart.stderr)
        chart = rendered(variable=next(it for it in offered if it != avoided))

    def patched(file, *patch):
        return json.loads(
            execute("kubectl", "patch", "--local", "-o", "json", "-f", file, *patch).stdout
        )

    (patch,) = patched(run.file("agent.yaml", chart.stdout), "-p", "{}")["data"].values()
    result = patched(
        run.file("app.json", json.dumps(DEPLOYMENT)), "--patch-file", run.file("patch.yaml", patch)
    )
    (container,) = result["spec"]["template"]["spec"]["containers"]
    variables = {}
    for it in container["env"]:
        variables[it["name"]] = re.sub(
            r"\$\((\w+)\)", lambda m: variables.get(m[1], m[0]), it.get("value", "pod")
        )
    if "-javaagent:" not in json.dumps(container):
        give_up("the patch attaches no agent")
    # The agent's jar and its monitors are not here, so its own argument is left out.
    variables = {name: re.sub(r"-javaagent:\S+", "", value) for name, value in variables.items()}
    settings = execute(
        "java", "-XshowSettings:all", "-version", env={"PATH": os.environ["PATH"], **variables}
    ).text
    kept = {
        "the heap's size": "300.00M" in settings,
        "the trust store": "trustStore = /etc/trust.p12" in settings,
        "NET_BIND_SERVICE": "NET_BIND_SERVICE"
        in container["securityContext"]["capabilities"]["add"],
    }
lost = [name for name in kept if not kept[name]]
print(f"{len(lost)} of 3 settings of the application were lost:", ", ".join(lost))
sys.exit(1 if lost else 0)
