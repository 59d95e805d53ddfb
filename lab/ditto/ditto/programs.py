"""Finds Java, MongoDB and Ditto's class paths."""

import glob
import os
import re
import shutil
import socket
import subprocess
from pathlib import Path

from .basics import CannotRun, HERE, HOST, output_of, say


def find_java() -> str:
    homes = [os.environ.get("JAVA_HOME", ""), *sorted(glob.glob("/usr/lib/jvm/*"))]
    usual = [shutil.which("java"), *(f"{home}/bin/java" for home in homes if home)]
    given = os.environ.get("DITTO_JAVA")
    candidates: list[str | None] = [given] if given else usual
    for java in candidates:
        if java and shutil.which(java):
            answer = subprocess.run([java, "-version"], capture_output=True, text=True).stderr
            version = re.search(r'version "(\d+)', answer)
            if version and int(version[1]) >= 25:
                return java
    raise CannotRun("Ditto needs JDK 25 or later: set DITTO_JAVA to its java")


def find_mongod() -> str | Path:
    if found := shutil.which("mongod"):
        return found
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "causeline-ditto"
    mongod = cache / "mongodb/bin/mongod"
    if not mongod.exists():
        if not shutil.which("micromamba"):
            raise CannotRun("neither mongod nor micromamba is on the PATH")
        say(f"installing MongoDB in {cache}")
        output_of(
            "micromamba",
            "create",
            "-y",
            "-q",
            "-p",
            cache / "mongodb",
            "--override-channels",
            "-c",
            "conda-forge",
            "mongodb",
            env={**os.environ, "MAMBA_ROOT_PREFIX": str(cache / "mamba")},
        )
    return mongod


def class_path(service: str, folder: Path) -> str:
    file = folder / f"{service}.classpath"
    output_of(
        "mvn",
        "-B",
        "-q",
        "-f",
        HERE / "pom.xml",
        f"-Dservice={service}",
        "dependency:build-classpath",
        f"-Dmdep.outputFile={file}",
    )
    return file.read_text().strip()


def require_free(ports: range) -> None:
    for port in ports:
        with socket.socket() as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            try:
                probe.bind((HOST, port))
            except OSError:
                raise CannotRun(f"port {port} is taken: set PORT") from None
