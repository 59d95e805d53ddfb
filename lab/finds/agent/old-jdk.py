#!/usr/bin/env python3
"""
A program must run as usual with the agent attached, on each JDK that is too old to be recorded.
OLD_JDKS has their homes, with colons between them. The jar is tried under another name too.
"""

import sys

sys.dont_write_bytecode = True
import os
import shutil
import subprocess

from harness.setups.upkeep import Rig

if not os.environ.get("OLD_JDKS"):
    sys.exit(print("it needs OLD_JDKS, such as the homes of JDK 8 and 11") or 2)
harmed: list[bool] = []
with Rig() as rig:
    source = rig.work / "Hello.java"
    source.write_text(
        'class Hello { public static void main(String[] a) { System.out.print("hello"); } }'
    )
    subprocess.run(["javac", "--release", "8", source], check=True)
    agent = rig.home / "causeline-agent.jar"
    for jdk in os.environ["OLD_JDKS"].split(":"):
        for jar in agent, shutil.copy(agent, rig.work / "renamed.jar"):
            flag = f"-javaagent:{jar}=monitors={rig.address(0)}"
            words = [f"{jdk}/bin/java", flag, "Hello"]
            done = subprocess.run(words, cwd=rig.work, capture_output=True, text=True)
            said = done.stderr.splitlines()
            print(jdk, os.path.basename(jar), "exits", done.returncode, said[:1])
            harmed.append((done.returncode, done.stdout, len(said)) != (0, "hello", 1))
print(f"{sum(harmed)} of {len(harmed)} runs differ by more than one line on standard error")
sys.exit(int(any(harmed)))
