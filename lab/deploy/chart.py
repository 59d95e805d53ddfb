#!/usr/bin/env python3
"""
Installs the Helm chart on a real API server, whose controllers and scheduler make and place its pods.
Then it runs those pods' commands, until the witness has ended the node of a patched application.
"""

import collections
import http.server
import json
import signal
import sys
import threading
from pathlib import Path

sys.dont_write_bytecode = True
import kubelet
from checks import desk_command, expect, expect_soon
from harness.api import Json
from harness.builds import build
from harness.cluster import Cluster
from harness.kubernetes import ApiServer
from harness.processes import Done, execute, launch
from harness.program import Program

VALUES = """
image: {repository: registry.example/causeline, pullSecrets: [registry]}
monitors: {memory: 1Gi, args: [--threads=1], javaOptions: "-XX:TieredStopAtLevel=1"}
witness: {waitSeconds: 0}
applications:
  - {name: desk, container: jvm, namespace: shop, variable: JDK_JAVA_OPTIONS,
     options: {spool-mb: 8, service: desks}}
  - {name: till, namespace: shop, variable: _JAVA_OPTIONS, sysNice: true}
  - {name: tuned, namespace: shop, variable: _JAVA_OPTIONS}
  - {name: fed, namespace: shop, variable: _JAVA_OPTIONS}
"""


def helm(*words: object, check: bool = True) -> Done:
    chart = ["causeline", "deploy/helm", "-n", "watch", "-f", run.file("values.yaml", VALUES)]
    return server.execute("helm", *words, *chart, check=check)


def pods(app: str, namespace: str = "watch") -> list[Json]:
    return list(server.call("GET", f"namespaces/{namespace}/pods?labelSelector=app={app}")["items"])


def machines() -> list[str]:
    return [pod["spec"]["nodeName"] for pod in pods("causeline") if "nodeName" in pod["spec"]]


def monitors_by_zone() -> list[int]:
    return sorted(collections.Counter(name[0] for name in machines()).values())


def add_zone(zone: str) -> None:
    """Three machines, and a disk for each."""
    for name in (f"{zone}{number}" for number in range(3)):
        labels = {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": zone}
        room = {"allocatable": {"cpu": "64", "memory": "64Gi", "pods": "99"}}
        server.call("POST", "nodes", {"metadata": {"name": name, "labels": labels}, "status": room})
        server.call("PATCH", f"nodes/{name}", {"spec": {"taints": None}})
        disk = {
            "capacity": {"storage": "100Gi"},
            "accessModes": ["ReadWriteOnce"],
            "hostPath": {"path": "/unused"},
        }
        server.call("POST", "persistentvolumes", {"metadata": {"name": name}, "spec": disk})


def check_values() -> None:
    server.execute("helm", "lint", "--strict", "deploy/helm")
    release = execute(run.program, "--version").stdout.split()[-1]
    expect("the image is of this release", f"/causeline:{release}" in helm("template").stdout, True)
    for value, cause in {
        "monitors.cont=5": "cont",
        "monitors.count=41": "count",
        "applications[0].options.version=2": "version",
        "applications[4].name=new": "give the application new a variable",
        "applications[0].name=till": "two applications are named till",
        r"applications[0].options.link-hosts=a\,b": "link-hosts",
    }.items():
        refused = helm("template", "--set", value, check=False)
        expect(f"{value} is refused", (refused.returncode, cause in refused.stderr), (1, True))
    expect("it founds no cluster unasked", "causeline-init" in helm("template").stdout, False)
    short = helm("template", "--set", "monitors.shortNames=true").stdout
    expect("short names are those of 0.5.0", '"causeline-0.causeline:7400,' in short, True)
    alerts = Path("deploy/prometheus/alerts.yml")
    with_alerts = helm(
        "template", "--set=prometheus.podMonitor=true", f"--set-file=prometheus.alerts={alerts}"
    ).stdout
    changed = [line for line in alerts.read_text().splitlines() if line not in with_alerts]
    expect("the alerts pass unchanged", changed, [])


def install() -> None:
    for namespace, roles in {"watch": ["monitor", "witness"], "shop": ["agent"]}.items():
        server.kubectl("create", "namespace", namespace)
        for role in roles:
            secret = f"create secret generic causeline-{role} -n {namespace}".split()
            server.kubectl(*secret, f"--from-file={run.keys / role}")
    server.kubectl("label", "namespace", "watch", "pod-security.kubernetes.io/enforce=restricted")
    for name, image in {"desk": "jvm", "till": "till", "tuned": "tuned", "fed": "fed"}.items():
        server.kubectl(
            "-n", "shop", "create", "deployment", name, f"--image={image}", "--replicas=0"
        )
    server.kubectl(*"-n shop set resources deployment/desk --limits=cpu=1,memory=1Gi".split())
    server.kubectl(*"-n shop set env deployment/desk JAVA_TOOL_OPTIONS=-Down=1".split())
    server.kubectl(*"-n shop set env deployment/tuned _JAVA_OPTIONS=-Down=1".split())
    server.kubectl(*"-n shop create configmap plain --from-literal=A=1".split())
    server.kubectl(*"-n shop create secret generic jvm --from-literal=_JAVA_OPTIONS=-Da".split())
    sources = [{"configMapRef": {"name": "plain"}}, {"secretRef": {"name": "jvm"}}]
    fed = {"spec": {"template": {"spec": {"containers": [{"name": "fed", "envFrom": sources}]}}}}
    server.kubectl(*"-n shop patch deployment/fed -p".split(), json.dumps(fed))
    own = {
        "name": "till",
        "envFrom": sources[:1],
        "env": [{"name": "JAVA_TOOL_OPTIONS", "value": "-Down=2"}],
        "securityContext": {"capabilities": {"add": ["KILL"]}},
    }
    patch = json.dumps({"spec": {"template": {"spec": {"containers": [own]}}}})
    server.kubectl(*"-n shop patch deployment/till -p".split(), patch)
    for line in 2 * helm("install", "--set=monitors.init=true").stdout.splitlines():
        if "deployment/tuned" in line:
            refusal = server.execute("sh", "-c", line, check=False).stdout
            expect("a variable that is in use is refused", "sets _JAVA_OPTIONS" in refusal, True)
        elif "deployment/fed" in line:
            refusal = server.execute("sh", "-c", line, check=False).stdout
            expect("so is one from an envFrom", "sets _JAVA_OPTIONS" in refusal, True)
        elif line.startswith("  kubectl "):
            server.execute("sh", "-c", line)
    for name, kept in {
        "tuned": "_JAVA_OPTIONS=-Down=1",
        "till": "JAVA_TOOL_OPTIONS=-Down=2",
    }.items():
        listed = server.kubectl("-n", "shop", "set", "env", f"deployment/{name}", "--list")
        expect(f"{name} keeps its options", kept in listed.splitlines(), True)
    server.kubectl(*"-n shop scale deployment desk till --replicas=1".split())


def check_places() -> None:
    add_zone("a")
    add_zone("b")
    server.start_controllers()
    expect_soon(
        "a monitor waits for a third zone",
        lambda: "topology spread" in json.dumps(pods("causeline")),
        True,
    )
    expect_soon("two zones take four monitors", monitors_by_zone, [2, 2])
    add_zone("c")
    expect_soon("a third takes the fifth", monitors_by_zone, [1, 2, 2])


def check_rights() -> None:
    user = "--as=system:serviceaccount:watch:causeline-witness"
    for wish in ("list pods -n default", "delete pods -n shop", "get secrets -n watch"):
        answer = server.execute("kubectl", "auth", "can-i", user, *wish.split(), check=False)
        expect(f"the witness may not {wish}", answer.stdout.strip(), "no")


def start(pod: Json, places: dict[str, str]) -> None:
    words, environment = kubelet.command(server, pod, pod["spec"]["containers"][0], places)
    run.processes.append(launch(words, run.work / f"{pod['metadata']['name']}.log", environment))


def start_monitors() -> dict[str, str]:
    places = {"/opt/causeline": str(build()), "0.0.0.0": "127.0.0.1"}
    monitors = pods("causeline")
    service = server.call("GET", f"namespaces/watch/services/{monitors[0]['spec']['subdomain']}")
    found = [
        service["spec"].get(it) for it in ("clusterIP", "publishNotReadyAddresses", "selector")
    ]
    expect("a monitor has a name before it is ready", found, ["None", True, {"app": "causeline"}])
    for number, pod in enumerate(monitors):
        places["{hostname}.{subdomain}.watch.svc:7400".format(**pod["spec"])] = run.address(number)
    places["localhost:7403"] = f"localhost:{run.api_port(0)}"
    first = monitors[0]["spec"]["containers"][0]
    options = kubelet.command(server, monitors[0], first, places).environment["CAUSELINE_OPTS"]
    expect("it knows its memory limit", options.split()[0], f"-XX:MaxRAM={1 << 30}")
    probe = kubelet.command(
        server, monitors[0], first | first["readinessProbe"]["exec"] | {"args": []}, places
    ).words
    expect("it is ready only once steady", probe[-1].endswith("/api/v1/steady"), True)
    for pod in monitors[:4]:
        start(pod, places)
    # This is curl's code for an answer that is an error.
    expect_soon(
        "four monitors are not ready", lambda: server.execute(*probe, check=False).returncode, 22
    )
    start(monitors[4], places)
    expect_soon(
        "five empty ones wait",
        lambda: "monitors init" in str(run.call(0, "status")[1].get("problem")),
        True,
    )
    start(pods("causeline-init")[0], places)
    expect_soon("five become ready", lambda: server.execute(*probe, check=False).returncode, 0)
    return places


def nodes() -> dict[str, str]:
    return {node["name"]: node["state"] for node in run.call(0, "status")[1].get("nodes", [])}


def check_agent_and_witness(places: dict[str, str]) -> None:
    account = server.account("causeline-witness", "watch")
    places["https://kubernetes.default.svc"] = server.url
    places["/var/run/secrets/kubernetes.io/serviceaccount"] = str(account)
    start(pods("causeline-witness")[0], places)
    (pod,), (till,) = pods("desk", "shop"), pods("till", "shop")
    expect("a patched pod stays Guaranteed", pod["status"]["qosClass"], "Guaranteed")
    user = pod["spec"]["initContainers"][0]["securityContext"].get("runAsUser")
    expect("the agent's container does not take a pod's root user", user, 10001)
    rights = [it["securityContext"]["capabilities"] for it in till["spec"]["containers"]]
    expect("sysNice adds that right", rights, [{"add": ["KILL", "SYS_NICE"]}])
    optional = [it["secret"].get("optional") for it in pod["spec"]["volumes"] if "secret" in it]
    expect("an application starts without the secret", optional, [True])
    execute(*kubelet.command(server, pod, pod["spec"]["initContainers"][0], places).words)
    (container,) = pod["spec"]["containers"]
    environment = kubelet.command(server, pod, container, places).environment
    expect("it keeps its own options", environment["JAVA_TOOL_OPTIONS"], "-Down=1")

    text = 'applies to service "desks" rule none { never Clerk sends Shipped }'
    rules = {"name": "rules", "text": text}
    expect_soon("a rule is installed", lambda: run.call(0, "rules", rules)[0], 200)
    settings = map("=".join, environment.items())
    desk = Program("desk", ["env", *settings, *desk_command(run)], run.work / "desk.log")
    run.programs.append(desk)
    desk.wait_for("ready")
    name = pod["metadata"]["name"]
    expect_soon("its agent joins from another namespace", nodes, {name: "live"})
    expect("it has its service", run.call(0, "status")[1]["nodes"][0].get("service"), "desks")

    def is_reported() -> bool:
        desk.tell("ship 1")
        return bool(run.call(0, "status")[1].get("reports"))

    expect_soon("its violation is reported", is_reported, True)
    desk.signal(signal.SIGKILL)
    expect_soon("killed, it is silent", nodes, {name: "silent"})
    server.end_container("shop", name, container["name"], "state")
    expect_soon("the witness ends it on Kubernetes' word", nodes, {name: "gone"})
    unheard = till["metadata"]["name"]
    server.start_container("shop", unheard, "till", ends=True)
    expect_soon(
        "a patched container that ended unheard is a node", lambda: unheard in nodes(), True
    )


def check_web(places: dict[str, str]) -> None:
    """The provider only publishes its settings. The page's own tests sign in with a real one."""
    port = run.port(8)
    issuer = f"http://127.0.0.1:{port + 1}"
    ends = {
        it: issuer + "/" + it for it in ("authorization_endpoint", "token_endpoint", "jwks_uri")
    }
    settings = json.dumps({"issuer": issuer, "subject_types_supported": ["public"]} | ends).encode()

    class Provider(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.wfile.write(
                b"HTTP/1.0 200 OK\r\nContent-Type: application/json\r\n\r\n" + settings
            )

    provider = http.server.HTTPServer(("127.0.0.1", port + 1), Provider)
    threading.Thread(target=provider.serve_forever, daemon=True).start()
    secret = "-n watch create secret generic".split()
    server.kubectl(*secret, "causeline-admin", f"--from-file={run.keys / 'admin'}")
    server.kubectl(*secret, "causeline-oidc", "--from-literal=client-secret=s")
    values = f"web.publicUrl=https://causeline.example,web.oidc.issuer={issuer}"
    helm("upgrade", "--set", values + ",web.oidc.sets.docks={docks-team}")
    expect_soon("the page has a pod", lambda: len(pods("causeline-web")), 1)
    (pod,) = pods("causeline-web")
    pod["spec"]["containers"][0]["args"].append(f"--port={port}")
    start(pod, places)

    def answer(path: str) -> str:
        shown = ["-w", "%{http_code} %{redirect_url}", "-o", "/dev/null"]
        return execute("curl", "-s", *shown, f"127.0.0.1:{port}{path}", check=False).stdout

    probe = pod["spec"]["containers"][0]["readinessProbe"]["httpGet"]["path"]
    expect_soon("it becomes ready", lambda: answer(probe), "200 ")
    expect("it shows nothing to a stranger", answer("/api/v1/reports"), "401 ")
    expect("it sends them to sign in", answer("/auth/login").startswith(f"302 {issuer}"), True)


def check_host_spool(places: dict[str, str]) -> None:
    """A JVM that reaches no monitor is killed, and its pod is deleted."""
    server.kubectl("label", "namespace", "watch", "pod-security.kubernetes.io/enforce-")
    secret = "create secret generic causeline-agent -n watch".split()
    server.kubectl(*secret, f"--from-file={run.keys / 'agent'}")
    for line in helm("upgrade", "--set", "hostSpool=/var/lib/spool").stdout.splitlines():
        if "deployment/desk" in line:
            server.execute("sh", "-c", line)

    def patched() -> list[Json]:
        return [pod for pod in pods("desk", "shop") if "/var/lib/spool" in json.dumps(pod)]

    expect_soon("the patch mounts the machine's folder", lambda: len(patched()), 1)
    expect_soon("each machine has a finder", lambda: len(pods("causeline-spool")), 9)
    (pod,) = patched()
    execute(*kubelet.command(server, pod, pod["spec"]["initContainers"][0], places).words)
    nowhere = {it: "127.0.0.1:" + str(run.port(9)) for it in places if it.endswith(":7400")}
    environment = kubelet.command(server, pod, pod["spec"]["containers"][0], places | nowhere)[1]
    words = ["env", *map("=".join, environment.items()), *desk_command(run)]
    run.programs.append(Program("cut-off", words, run.work / "cut-off.log"))
    run.programs[-1].wait_for("ready")
    run.programs[-1].signal(signal.SIGKILL)
    start(pods("causeline-spool")[0], places)
    name = pod["metadata"]["name"]
    expect_soon("the machine's finder tells of its run", lambda: name in nodes(), True)


def check_upgrade_and_removal() -> None:
    helm("upgrade", "--set", "monitors.count=9,witness.enabled=false,monitors.init=true")
    strategy = "-n watch get statefulset causeline -o jsonpath={.spec.updateStrategy.type}"
    expect("an upgrade stops no monitor", server.kubectl(*strategy.split()).strip(), "OnDelete")
    expect_soon("nine monitors have a machine each", lambda: len(set(machines())), 9)
    left = server.kubectl("get", "clusterroles,roles,deployments", "-A", "-o", "name")
    expect("an upgrade founds nothing", server.kubectl("get", "jobs", "-A", "-o", "name"), "")
    expect("a witness that is off has no rights", "causeline" in left, False)
    server.execute("helm", "uninstall", "causeline", "-n", "watch")
    disks = server.call("GET", "namespaces/watch/persistentvolumeclaims")["items"]
    owners = [disk["metadata"].get("ownerReferences") for disk in disks]
    expect("the disks outlast the release", owners, [None] * 9)


with Cluster(5, "") as run:
    server = ApiServer(run)
    run.use_tls()
    check_values()
    install()
    check_places()
    check_rights()
    addresses = start_monitors()
    check_agent_and_witness(addresses)
    check_web(addresses)
    check_host_spool(addresses)
    check_upgrade_and_removal()
