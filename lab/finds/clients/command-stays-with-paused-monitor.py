#!/usr/bin/env python3
"""The monitor that `causeline off fleet` has chosen pauses just before the change reaches it. A relay
in front of each HTTP port only times the signal. The operator repeats the command, runs `on fleet`,
and then the monitor resumes. CONTROL=1 kills that monitor instead of pausing it."""

import os
import signal
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT
from harness.setups.till import TillRun
from harness.up import causeline

RELAYS = PORT + 40
struck = []


def pump(source, target, index):
    try:
        while data := source.recv(65536):
            if data.startswith(b"POST") and not struck:
                struck.append(run.pid(index))
                os.kill(struck[0], signal.SIGKILL) if CONTROL else run.pause(struck[0])
                time.sleep(0.1)
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)
    except OSError:
        source.close()
        target.close()


def relay(index):
    with socket.create_server(("127.0.0.1", RELAYS + 4 * index + 3)) as server:
        while True:
            client = server.accept()[0]
            try:
                monitor = socket.create_connection(("127.0.0.1", PORT + 4 * index + 3))
            except OSError:
                client.close()
                continue
            for ends in ((client, monitor), (monitor, client)):
                threading.Thread(target=pump, args=(*ends, index), daemon=True).start()


with TillRun() as run:
    run.up()
    run.await_steady()
    for index in range(5):
        threading.Thread(target=relay, args=(index,), daemon=True).start()
    cluster = ",".join(f"127.0.0.1:{RELAYS + 4 * index}" for index in range(5))
    began = time.time()
    first = causeline("off", "fleet", "--cluster", cluster, check=False)
    print(
        f"off fleet exited {first.returncode} after {time.time() - began:.0f} s: {(first.stdout + first.stderr).strip()}"
    )
    print(run.cli("off", "fleet").stdout + run.cli("on", "fleet").stdout, end="")
    time.sleep(3)
    run.resume(struck[0])
    time.sleep(10)
    off = run.get("status")["off"]
print(
    f"the command gave up: {first.returncode != 0}; the fleet is off after a confirmed `on fleet`: {bool(off)}"
)
sys.exit(1 if first.returncode or off else 0)
