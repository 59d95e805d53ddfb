#!/usr/bin/env python3
"""The docks ship every order in time, but no monitor has heard them. When a JVM then brings the class `Ship`, no old suspect may become a report.

late-name.py sibling   the dock has an agent and a spool, but cannot reach the monitor. A fresh dock joins, and later the first does
late-name.py unheard   one dock with an agent, which reaches the monitor late
late-name.py two       two such docks, of which the second reaches it 8 s after the first
late-name.py spool     the dock ends unheard, and its successor has the same spool folder
late-name.py no-agent  the dock is restarted with the agent
late-name.py declared  the same under `unmonitored calls`

CONTROL=1 starts no further dock.
"""

import shutil
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness.program import Program
from harness.script import CONTROL, PORT, say
from works import WorksRun

CASE = sys.argv[1]
FLOWS = 10
RULES = (
    ("unmonitored calls\n" if CASE == "declared" else "")
    + """
rule ships {
  when Shop receives Place(k: k)
  must be followed by Dock receives Ship(k: k) within 3s
}
"""
)


def open_way(port):
    """From now on, this port leads to the monitor."""
    server = socket.create_server(("127.0.0.1", port))

    def copy(a, b):
        try:
            while data := a.recv(65536):
                b.sendall(data)
        except OSError:
            pass
        a.close(), b.close()

    def accept():
        while True:
            a, b = server.accept()[0], socket.create_connection(("127.0.0.1", PORT))
            for ends in (a, b), (b, a):
                threading.Thread(target=copy, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


with WorksRun(RULES) as run:

    def start(name, *arguments, flag, class_path=run.class_path, options=()):
        command = [
            "java",
            *flag,
            "-Xmx200m",
            "-XX:TieredStopAtLevel=1",
            *options,
            "-cp",
            class_path,
        ]
        log = run.work / f"{name}-{len(run.programs)}.log"
        run.programs.append(Program(name, [*command, "works.Works", *arguments], log))
        run.programs[-1].wait_for("up")
        return run.programs[-1]

    def dock(number, way):
        flag = run.agent_flag(f"dock{number}") + f",spool={run.work}/spool{number}"
        flag = [] if way is None else [flag.replace(f":{PORT}", f":{way}")]
        return start(f"dock{number}", PORT + 10 + number, flag=flag)

    # The shop's jar has none of the docks' classes.
    shutil.copytree(run.work / "classes", run.work / "shop")
    for name in ("Dock", "Ship"):
        (run.work / f"shop/works/Works${name}.class").unlink()
    own = run.class_path.replace(str(run.work / "classes"), str(run.work / "shop"))
    shop = start("shop", flag=[run.agent_flag("shop")], class_path=own, options=["-Dactors=Shop"])
    count = 2 if CASE == "two" else 1
    docks = [
        dock(n, None if CASE in ("no-agent", "declared") else PORT + 20 + n) for n in range(count)
    ]
    time.sleep(5)
    for number in range(FLOWS):
        shop.tell(f"t k{number} Place@Shop call:{PORT + 10 + number % count} {{ Ship@Dock reply }}")
        time.sleep(0.2)
    for one in docks:
        one.wait_for("got Ship", FLOWS // count)
    reports, _ = run.settle(6)
    say(f"before the name has come: {len(reports)} reports")
    if CASE in ("unheard", "two"):
        for number in range(count):
            open_way(PORT + 20 + number)
            time.sleep(0 if CONTROL else 8)
    elif CASE == "sibling":
        if not CONTROL:
            dock(1, PORT)
        time.sleep(15)
        open_way(PORT + 20)
    elif not CONTROL:
        docks[0].end()
        dock(0, PORT)
    reports, gaps = run.settle(18)
    for report in reports[:1]:
        print("assumptions:", report.get("assumptions"))

print(f"Of {FLOWS} orders that were shipped in time, {len(reports)} are reported")
sys.exit(1 if reports else 0)
