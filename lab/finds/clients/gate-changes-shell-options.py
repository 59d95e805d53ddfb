#!/usr/bin/env python3
"""A CI job exports SHELLOPTS. With errexit and pipefail, its test script fails, so the gate should.
With nounset, a release's command should still run. CONTROL=1 gives the options to bash itself."""

import glob
import os
import shlex
import subprocess
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun


def release(options, *arguments):
    launcher = max(glob.glob("build/*/causeline"), key=lambda it: os.stat(it).st_ctime)
    env = {**os.environ, **({} if CONTROL else {"SHELLOPTS": options})}
    done = subprocess.run([launcher, *map(str, arguments)], env=env, capture_output=True, text=True)
    last = (done.stdout or done.stderr).strip().splitlines()[-1]
    print(f"{arguments[0]} exited {done.returncode}: {last}")
    return done.returncode


with TillRun() as run:
    test = f"{shlex.join(run.java())} Shop 'good 1'; false | cat; echo went on"
    gate = release(
        "errexit:pipefail",
        *["gate", "--rules", run.file("shop.rules", PAID), "--port", PORT, "--memory", "512m"],
        *["--", "bash", *(["-eo", "pipefail"] if CONTROL else []), "-c", test],
    )
    version = release("nounset", "--version")
sys.exit(1 if gate == 0 or version != 0 else 0)
