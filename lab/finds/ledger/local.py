"""A cluster that `up` makes, for the scripts that test `up` and `down`."""

import signal
import subprocess

from harness.processes import send_signal
from harness.script import PORT, say


def command(rig, *words, limit=240):
    done = subprocess.run(
        [rig.program, *map(str, words)], capture_output=True, text=True, timeout=limit
    )
    say("$ causeline", *words, f"-> {done.returncode}:", (done.stdout + done.stderr).strip())
    return done.returncode


def up(rig, folder, count):
    """Returns the monitors' process ids."""
    command(rig, "up", "--dir", folder, "--monitors", count, "--port", PORT, "--memory", "256m")
    return process_ids(folder)


def process_ids(folder):
    return [int(file.read_text()) for file in folder.glob("monitor-*/pid")]


def kill(ids):
    for one in ids:
        send_signal(one, signal.SIGKILL)
