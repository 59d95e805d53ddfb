#!/usr/bin/env python3
"""Five monitors on three cores: starve.py cold|cut-off NEW_FOLDER [FIRST_PORT]."""
import os
import sys
from importlib import import_module
from pathlib import Path

CUT_AT, MENDED_AT = 45, 54
root = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(root / "lab/audit"))

name, folder = sys.argv[1], Path(sys.argv[2])
folder.mkdir()
cut = folder / "cut"
os.environ["CUT_FILE"] = str(cut)
port = int(sys.argv[3]) if len(sys.argv) > 3 else 7400
cluster = import_module("audit.cluster").Cluster(root / "causeline", folder, port)
cluster.launcher = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:3]))]
trial = import_module("audit.trial").Trial(cluster)
try:
    if name == "cold":
        trial.load(80)
    else:
        trial.load(70, "--ramp", "20")
        trial.at(CUT_AT)
        cut.touch()
        trial.at(MENDED_AT)
        cut.unlink()
    trial.judge()
    print(trial.outcome.text(broken_only=True))
finally:
    trial.recorder.stopping.set()
    cluster.close()
