#!/usr/bin/env python3
"""What the agent still changes for an application. The argument says which change to look for.

Promise: the monitor never blocks or delays the application (the brief).
exit: the JVM exits while its monitor is paused, and takes over two seconds. It must run outside a container.
contained-exit: the same in a container. It needs root.
signal: a supervisor ends the JVM's children first, and one outlives its SIGTERM.
reply: an allOf that nobody reads keeps an ask's reply alive.
named-reply: so it does if a rule names that reply's receive.
Control: there is no agent.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from jvm_programs import PAID, Run
from harness.script import CONTROL
from harness.setups.upkeep import CONTAINER


def children(pid):
    listed = subprocess.run(
        ["ps", "-o", "pid=", "--ppid", str(pid)], stdout=subprocess.PIPE, check=False
    )
    return [int(child) for child in listed.stdout.split()]


RECEIVED = PAID.replace("sends Ack", "receives Ack")

with Run("Guest", RECEIVED if sys.argv[1] == "named-reply" else PAID) as run:
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    command = [str(it) for it in run.command(not CONTROL)]
    if sys.argv[1] == "contained-exit":
        command = [*CONTAINER, *command]
    with subprocess.Popen(command, text=True, **pipes) as app:
        found = next(line for line in app.stdout if line.startswith("kept")) == "kept true\n"
        if sys.argv[1] == "signal":
            started = children(app.pid)
            for child in started:
                status = Path(f"/proc/{child}/status").read_text().splitlines()
                print(*(line for line in status if "Rss" in line))
                os.kill(child, signal.SIGTERM)
            time.sleep(5)
            found = bool(set(started) & set(children(app.pid)))
        elif sys.argv[1].endswith("exit"):
            monitor = int(next(run.dir.glob("*/pid")).read_text().split()[0])
            os.kill(monitor, signal.SIGSTOP)
            began = time.monotonic()
            app.stdin.close()
            app.wait()
            took = time.monotonic() - began
            os.kill(monitor, signal.SIGCONT)
            print(f"the exit took {took:.1f} s")
            found = took > 2
print(sys.argv[1], "is changed" if found else "is as without the agent")
sys.exit(int(found))
