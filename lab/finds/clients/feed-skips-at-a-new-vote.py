#!/usr/bin/env python3
"""Two of six monitors take turns to be removed and added again, so that each time the other gets the
free vote. Readers follow the feed on those two while reports come, and each should get them all.
CONTROL=1 removes only the one with no vote."""

import json
import os
import sys
import threading
import time
from http.client import HTTPException

sys.dont_write_bytecode = True
from harness.api import OPENER
from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun, until

TURNS = int(os.environ.get("TURNS", 12))
done = threading.Event()


def address(index):
    return f"127.0.0.1:{PORT + 4 * index}"


def stream(url, ids):
    position = 0
    while True:
        try:
            with OPENER.open(f"{url}/api/v1/stream?after={position}", timeout=10) as lines:
                for line in lines:
                    if line.startswith(b"id: "):
                        coming = line[4:]
                    elif line.startswith(b"data: ") and line.endswith(b"\n"):
                        ids.add(json.loads(line[6:])["id"])
                        position = int(coming)
        except (OSError, HTTPException):
            time.sleep(0.2)


def ship(shop):
    order = 0
    while not done.wait(0.03):
        shop.tell(f"bad {(order := order + 1)}")


def voters(run):
    return {it["name"] for it in run.get("status")["monitors"] if it["voter"]}


with TillRun() as run:
    run.up(PAID, 6)
    shop = run.shop("shop")
    run.await_steady()
    spare = next(index for index in range(6) if address(index) not in voters(run))
    voter = max({*range(1, 6)} - {spare, run.leader()})
    readers, files = {}, {}
    for index in (spare, voter):
        for number in range(3):
            ids = readers[f"stream {number} of monitor {index}"] = set()
            threading.Thread(target=stream, args=(run.url(index), ids), daemon=True).start()
        file = files[f"reports --follow on monitor {index}"] = run.file(f"follow-{index}", "")
        command = ["./causeline", "reports", "--follow", "--json", "--cluster", address(index)]
        run.start(command, stdout=file.open("w"), stderr=run.file("errors", "").open("w"))
    threading.Thread(target=ship, args=(shop,), daemon=True).start()
    turns = []
    for turn in range(TURNS):
        time.sleep(3)
        leaving, began = spare if CONTROL else voter, time.time()
        run.cli("monitors", "remove", address(leaving))
        until("five voters", 60, lambda: len(voters(run) - {address(leaving)}) == 5)
        turns.append(time.strftime(f"%X: {spare} had no vote, and {leaving} left", time.gmtime()))
        time.sleep(2)
        run.cli("monitors", "add", address(leaving))
        run.await_steady()
        spare, voter = (spare, voter) if CONTROL else (voter, spare)
    done.set()
    shop.tell("bad last")
    last = until("the last report", 60, lambda: run.get("reports?key=last")["reports"])[0]["id"]
    time.sleep(10)
    stored = [json.loads(line) for line in run.cli("reports", "--json").stdout.splitlines()]
    for name, file in files.items():
        readers[name] = {json.loads(line)["id"] for line in file.open()}
if not all(last in ids for ids in readers.values()):
    sys.exit(print("a reader did not reach the end") or 2)
print(*turns, sep="\n")
missed = {name: [it for it in stored if it["id"] not in ids] for name, ids in readers.items()}
for name, reports in missed.items():
    times = sorted({it["acknowledgedAt"][11:22] for it in reports})
    print(f"{name} never got {len(reports)} of {len(stored)} reports", *times)
sys.exit(1 if any(missed.values()) else 0)
