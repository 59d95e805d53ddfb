#!/usr/bin/env python3
"""
Promise (docs/kubernetes.md): `options` sets the agent's `version`, by which groups say which deploy
brought a bug. The chart must pass on 2.10 and 20270110 as they are, or refuse them.

CONTROL=1 puts them in quotes. It needs helm on the PATH, and no cluster.
"""

import os
import re
import shutil
import subprocess
import sys

if not shutil.which("helm"):
    print("The run shows nothing: it needs helm")
    sys.exit(2)
changed = 0
for version in "2.10", "20270110":
    written = f'"{version}"' if os.environ.get("CONTROL") == "1" else version
    values = (
        f"applications: [{{name: a, variable: _JAVA_OPTIONS, options: {{version: {written}}}}}]"
    )
    words = ["helm", "template", "causeline", "deploy/helm", "-f", "-"]
    done = subprocess.run(words, input=values, text=True, capture_output=True)
    got = re.findall(r',version=([^,"]+)', done.stdout)
    print(f"version: {written} gives", *(got or ["a refusal"]))
    changed += got not in ([], [version])
sys.exit(1 if changed else 0)
