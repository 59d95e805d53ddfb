#!/usr/bin/env python3
"""Prints how the cluster in CAUSELINE_CLUSTER stands, every 5 s.    follow.py SECONDS"""

import json
import os
import ssl
import sys
import time
from datetime import datetime
from http.client import HTTPException, HTTPSConnection
from itertools import cycle

STEP = 5
API_PORT_OFFSET = 3
role = os.environ["CREDENTIALS"] + "/reader/"
tls = ssl.create_default_context(cafile=role + "ca.pem")
tls.load_cert_chain(role + "cert.pem", role + "key.pem")
monitors = cycle(each.split(":") for each in os.environ["CAUSELINE_CLUSTER"].split(","))
host, port = next(monitors)
checked: dict[str, int] = {}


def seconds(instant: str) -> float:
    return datetime.fromisoformat(instant).timestamp()


end = time.time() + int(sys.argv[1])
while time.time() < end:
    time.sleep(STEP - time.time() % STEP)
    try:
        link = HTTPSConnection(host, int(port) + API_PORT_OFFSET, timeout=3, context=tls)
        link.request("GET", "/api/v1/status")
        status = json.load(link.getresponse())
        now = seconds(status["now"])
        told = now - seconds(status["checkedThrough"] or status["now"])
    except (OSError, HTTPException, KeyError) as failure:
        print(round(time.time()), host, repr(failure), flush=True)
        host, port = next(monitors)
        continue
    before = sum(checked.values())
    figures = {it["name"]: it["figures"] for it in status["monitors"] if it.get("figures")}
    checked.update({name: it.get("messagesCheckedTotal", 0) for name, it in figures.items()})
    live = [it for it in status["nodes"] if it["state"] == "live" and it.get("watermark")]
    print(
        round(time.time()),
        f"kmsg={(sum(checked.values()) - before) // (1000 * STEP)}",
        f"live={len(live)} silent={sum(it['state'] == 'silent' for it in status['nodes'])}",
        f"in={max((now - seconds(it['watermark']) for it in live), default=0):.1f}",
        f"told={told:.1f} reports={status['reports']} gaps={status['gaps']}",
        f"up={sum(it['up'] for it in status['monitors'])}",
        f"lag={max((it.get('lagMs', 0) for it in figures.values()), default=0)}",
        f"asked={sum(rule['cost']['questions'] for rule in status['rules'])}",
        flush=True,
    )
