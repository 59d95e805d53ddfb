#!/usr/bin/env python3
"""An application that reads its own manifest gets the agent's.

Promise: one JVM argument attaches the agent to an unmodified application, whose behaviour does not change (agent.md).
Situation: a program runs by `java -jar`, and reads the resource /META-INF/MANIFEST.MF for its version.
Control: CONTROL=1 reads a copy of that file under another name.
"""

import sys
import zipfile

sys.dont_write_bytecode = True
from jvm_programs import Run, facts, give_up
from harness.processes import execute

MANIFEST = "Manifest-Version: 1.0\nMain-Class: app.OwnVersion\nImplementation-Version: 4.2.0\nClass-Path: {}\n"

with Run("OwnVersion") as run:
    classes, *libraries = run.class_path.split(":")
    jar = run.work / "dispatch.jar"
    with zipfile.ZipFile(jar, "w") as out:
        for name in "MANIFEST", "COPY":
            out.writestr(f"META-INF/{name}.MF", MANIFEST.format("\n  ".join(libraries)))
        for file in (run.work / "classes").rglob("*.class"):
            out.write(file, file.relative_to(classes))
    plain, watched = (
        facts(execute("java", *flags, "-jar", jar).stdout, "version")[0]
        for flags in ([], [run.agent_flag("app")])
    )
if plain[0] != "4.2.0":
    give_up(f"with no agent it reads {plain}")
source = watched[1].split("!")[0].rsplit("/", 1)[-1]
print(
    f"with no agent the program's version is {plain[0]}; with it, {watched[0]}, read from {source}"
)
sys.exit(int(watched[0] != plain[0]))
