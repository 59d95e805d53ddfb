#!/usr/bin/env python3
"""In a Spring Boot jar, the application's `Done` also matches Pekko's.

"If the application has a message of that name, the name does not also mean Pekko's" (language.md, Patterns).

The application is packed as Spring Boot packs one, and started by its launcher. Its messages are a module of
their own, so they lie in a jar inside the jar. Every verdict must be right: the classes can be read, as
`agent-check` reads them. CONTROL=1 puts the messages among the other classes. The argument `war` makes it a WAR.
"""

import sys
import zipfile
from pathlib import Path

sys.dont_write_bytecode = True
from runner import CONTROL, CaseRun

KIND, TOP = ("War", "WEB-INF") if sys.argv[1:] == ["war"] else ("Jar", "BOOT-INF")
MANIFEST = f"""Manifest-Version: 1.0
Main-Class: org.springframework.boot.loader.launch.{KIND}Launcher
Start-Class: Main
"""
NEEDED = "pekko-actor_", "scala-library", "config-"


def pack(run):
    libraries = [Path(it) for it in run.libraries.split(":")]
    with zipfile.ZipFile(run.work / "app.jar", "w") as jar:
        jar.writestr("META-INF/MANIFEST.MF", MANIFEST)
        for folder in (f"{TOP}/", f"{TOP}/classes/", f"{TOP}/lib/"):
            jar.writestr(folder, "")
        with zipfile.ZipFile(next(it for it in libraries if "boot-loader" in it.name)) as loader:
            for name in set(loader.namelist()) - {"META-INF/MANIFEST.MF"}:
                jar.writestr(name, loader.read(name))
        with zipfile.ZipFile(run.work / "protocol.jar", "w") as protocol:
            for file in run.classes.rglob("*.class"):
                name = str(file.relative_to(run.classes))
                if "protocol/" in name and not CONTROL:
                    protocol.write(file, name)
                else:
                    jar.write(file, f"{TOP}/classes/{name}")
        for library in [
            run.work / "protocol.jar",
            *(it for it in libraries if it.name.startswith(NEEDED)),
        ]:
            jar.write(library, f"{TOP}/lib/{library.name}")
    return ["-jar", str(run.work / "app.jar")]


with CaseRun() as run:
    run.build("nested-jar")
    run.start("nested-jar")
    code = run.judge(run.play(pack(run))[0])
sys.exit(code)
