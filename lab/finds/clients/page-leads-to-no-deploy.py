#!/usr/bin/env python3
"""A page does not lead to its report, or the report's group does not say which deploy brought the bug.

Three versions of a shop run. 2.4.0 and 2.4.1 get the same orders, and 2.4.1 forgets to pay. 2.3.9 gets none. The group
must name 2.4.1, clear 2.4.0, and say nothing of 2.3.9 but that it is not known. Prometheus's alert and a webhook must
both link to one of its reports, and that to its logs. CONTROL=1 has the bug in both busy versions, so that none may be
cleared.
"""

import json
import sys
import time
import urllib.parse

sys.dont_write_bytecode = True
from harness.api import http
from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun, prometheus, until
from hook import serve

BUG = "-Dshop.forgets-to-pay=true"
posted = []


def take(body):
    posted.extend(body["reports"])
    return 200


def alerts():
    answer = json.loads(http(f"http://127.0.0.1:{PORT + 40}/api/v1/alerts")[1])["data"]["alerts"]
    return [it for it in answer if it["labels"]["alertname"] == "CauselineViolation"]


def follow(link):
    """The id of the report that the page opens for a link."""
    root, _, screen = link.partition("#/")
    return json.loads(http(f"{root}api/v1/{screen}")[1])["id"]


with TillRun() as run:
    run.up(PAID, 3, "--webhook", serve(PORT + 90, take))
    prometheus(run)
    run.causeline("links", "set", "logs", "https://logs.example/?pod={node}&v={version}&q={key}")
    old = run.shop("old", *[BUG][:CONTROL], options=",service=shop,version=2.4.0")
    new = run.shop("new", BUG, options=",service=shop,version=2.4.1")
    run.shop("idle", options=",service=shop,version=2.3.9")
    run.await_steady()
    time.sleep(4)
    for turn in range(5):
        old.tell(f"goods a&{turn} 4")
        new.tell(f"goods b&{turn} 4")
        time.sleep(0.5)
    until("every verdict", 30, lambda: sum(map(run.counts("paid").get, ("held", "violated"))) == 40)
    (alert,) = until("the alert", 60, alerts)
    until("the webhook's call", 30, lambda: posted)
    print(run.causeline("reports", "--groups"))
    (group,) = run.get("groups")
    links = [alert["annotations"].get("link", ""), posted[0].get("link", "")]
    print("links:", *links)
    paged = [follow(link) for link in links if link]
    texts = [run.causeline("reports", it) for it in paged]
    print(*texts[:1])
    reports = [run.get(f"reports/{it}") for it in paged]

states = {it["version"]: it["state"] for it in group.get("versions", {}).get("deploys", [])}
wanted = {"2.4.1": "seen", "2.4.0": "seen" if CONTROL else "absent", "2.3.9": "unknown"}
logs = [
    f"?pod={it['events'][-1]['node']}&v={it['events'][-1].get('version')}"
    f"&q={urllib.parse.quote(it['bindings']['o'], safe='')}"
    for it in reports
]
led = sum(link in text for link, text in zip(logs, texts))
print(f"the group says {states}, and {led} of 2 links lead to a report with its logs")
sys.exit(0 if states == wanted and led == 2 else 1)
