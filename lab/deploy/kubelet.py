"""Stands in for a kubelet: it makes a container's command fit to run as a process of this machine."""

import base64
import re
from collections.abc import Mapping
from typing import NamedTuple

from harness.api import Json
from harness.kubernetes import ApiServer
from harness.script import give_up


class Command(NamedTuple):
    words: list[str]
    environment: dict[str, str]


def field(pod: Json, container: Json, source: Json) -> str:
    if "fieldRef" in source:
        return str(pod["metadata"][source["fieldRef"]["fieldPath"].removeprefix("metadata.")])
    kind, resource = source["resourceFieldRef"]["resource"].split(".")
    return str(int(container["resources"][kind][resource].removesuffix("Gi")) << 30)


def files(server: ApiServer, namespace: str, source: Json) -> dict[str, bytes]:
    if "secret" in source:
        name = source["secret"].get("secretName") or source["secret"]["name"]
        data = server.call("GET", f"namespaces/{namespace}/secrets/{name}")["data"]
        return {file: base64.b64decode(content) for file, content in data.items()}
    if "configMap" in source:
        found = server.call(
            "GET", f"namespaces/{namespace}/configmaps/{source['configMap']['name']}"
        )
        return {file: text.encode() for file, text in found["data"].items()}
    return {}


def mount(server: ApiServer, pod: Json, name: str) -> str:
    """A folder for the volume, with its secret's files."""
    (volume,) = [it for it in pod["spec"]["volumes"] if it["name"] == name]
    folder = server.run.work / pod["metadata"]["name"] / name
    if "hostPath" in volume:
        folder = server.run.work / ("machine" + volume["hostPath"]["path"])
    folder.mkdir(parents=True, exist_ok=True)
    if not any(folder.iterdir()):
        for source in volume.get("projected", {"sources": [volume]})["sources"]:
            for file, content in files(server, pod["metadata"]["namespace"], source).items():
                (folder / file).write_bytes(content)
    return str(folder)


def command(server: ApiServer, pod: Json, container: Json, places: Mapping[str, str]) -> Command:
    """`places` has this machine's address or path for each of the cluster's and the image's."""
    variables: dict[str, str] = {}
    local = dict(places)
    for volume in container["volumeMounts"]:
        local[volume["mountPath"]] = mount(server, pod, volume["name"])

    def expanded(text: str) -> str:
        return re.sub(r"\$\((\w+)\)", lambda name: variables[name[1]], text)

    def moved(text: str) -> str:
        known = "|".join(r"(?<!\w)" + re.escape(it) for it in sorted(local, key=len, reverse=True))
        if re.search(r":740\d|\.svc", re.sub(known, "", text)):
            give_up(f"the cluster has no such address: {text}")
        return re.sub(known, lambda place: local[place[0]], text)

    for source in container.get("envFrom", []):
        maps = f"namespaces/{pod['metadata']['namespace']}/configmaps"
        variables |= server.call("GET", f"{maps}/{source['configMapRef']['name']}")["data"]
    for it in container.get("env", []):
        variables[it["name"]] = (
            expanded(it["value"]) if "value" in it else field(pod, container, it["valueFrom"])
        )
    words = container.get("command", ["/opt/causeline/causeline"]) + container.get("args", [])
    return Command(
        [moved(expanded(word)) for word in words],
        {name: moved(value) for name, value in variables.items()},
    )
