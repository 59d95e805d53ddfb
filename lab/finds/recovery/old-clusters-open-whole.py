#!/usr/bin/env python3
"""
Each release named (all earlier ones unless given) writes a cluster, which the present code must
open whole: reports, gaps, suspects, rules, switches, deletions, retention, nodes, counts, searches,
the feed's positions, the webhooks' places and the records. Then it must check a new JVM.

OLD_010, OLD_020 and so on may name built checkouts. KILL=1 kills the old monitors.
INTERRUPT=1 also kills the new ones as they start, several times. CONTROL=1 has the present code write.
ARCHIVED=1 lets the records grow old and deletes the batch logs, so that only the archives have them.
"""

import sys

sys.dont_write_bytecode = True
import os
import random
import shutil
import signal
import time

from harness.feeds import Receiver, equal_feeds, feed, fetch
from harness.builds import RELEASES
from harness.script import CONTROL, PORT, say, wait_for
from harness.setups.upkeep import PAID, Rig

FIRST = (
    PAID
    + """rule spare {
  when Dock sends Label(id: s)
  must be preceded by Dock sends Release(id: s) within 3s
}
"""
)
# It looks back to before it was installed, so its violations are suspects.
SECOND = (
    FIRST
    + """rule long-ago {
  when Dock sends Release(id: s)
  must be preceded by Payment sends Ack(id: s) within 1h
}
"""
)


def lacks(old, new, path=""):
    """What `new` has lost or changed of `old`. It may have more fields."""
    if isinstance(old, dict) and isinstance(new, dict):
        return [one for key in old for one in lacks(old[key], new.get(key), f"{path}.{key}")]
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        return [one for pair in zip(old, new) for one in lacks(*pair, path + "[]")]
    return [] if old == new else [f"{path}: {str(old)[:150]} became {str(new)[:150]}"]


def found(rig, index, query):
    return sorted(one["id"] for one in fetch(rig, index, f"reports?limit=500&{query}")["reports"])


def picture(rig, index, name, key):
    status = fetch(rig, index, "status")
    seen = {
        "rules": fetch(rig, index, "rules"),
        "off": status["off"],
        "nodes": sorted((node["name"], node["state"]) for node in status["nodes"]),
        "violated": {rule["name"]: rule["counts"]["violated"] for rule in status["rules"]},
        "groups": sorted((group["id"], group["count"]) for group in fetch(rig, index, "groups")),
        "all": found(rig, index, ""),
        "by rule": found(rig, index, "rule=paid"),
        "by key": found(rig, index, f"key={key}"),
        "by actor": found(rig, index, "actor=Dock/dock"),
    }
    if name != "0.1.0":
        seen["retention"] = fetch(rig, index, "retention")["retention"]
        seen["deletedThrough"] = status.get("deletedThrough")
        seen["catalog"] = fetch(rig, index, "catalog")
        seen["suspects"] = fetch(rig, index, "suspects?limit=500")
    if name >= "0.3.0":
        seen["lineage"] = status["lineage"]
    return seen


def require(done):
    if done.returncode != 0:
        sys.exit(print(done.text) or 2)


def write(rig, name, late):
    """Gives the ids of the reports that it deleted, and the keys of some flows that it archived."""
    require(rig.apply(FIRST))
    kept, killed = rig.app("kept", 1000), rig.app("killed", 2000)
    wait_for(lambda: len(found(rig, 0, "")) >= 8, 60)
    require(rig.apply(SECOND))
    require(rig.run("off", "rule", "spare"))
    deleted = found(rig, 0, "")[:3]
    require(rig.run("reports", "delete", *deleted))
    if name != "0.1.0":
        require(rig.run("retention", "--reports", "90d", "--gaps", "80d", "--nodes", "7d"))
    time.sleep(2)
    late.open = False
    time.sleep(6)
    flows = [key for key, _, _ in kept.flows()[-8:]]
    killed.signal(signal.SIGKILL)
    wait_for(lambda: rig.run("nodes", "gone", "killed", quiet=True).returncode == 0, 30)
    require(rig.run("off", "node", "kept"))
    time.sleep(2)
    kept.exit()
    time.sleep(150 if os.environ.get("ARCHIVED") else 12)
    return deleted, flows


def has_records(rig, key):
    story = rig.run("trace", "--key", key, "--since", "1h", quiet=True)
    return f"sends Release(id: {key})" in story.text


def interrupt(rig, options):
    for _ in range(4):
        rig.start(options=options)
        wait_for(lambda: all(rig.get(index, "status") for index in rig.monitors), 60)
        time.sleep(random.uniform(0, 2.5))
        for index in random.sample(rig.members, len(rig.members)):
            rig.stop([index], signal.SIGKILL)
            time.sleep(random.uniform(0, 0.2))
        say("killed the new monitors")


def check(rig, name):
    present, faults = (rig.program, rig.home), []
    prompt, late = Receiver(PORT + 95), Receiver(PORT + 96)
    options = ["--webhook", prompt.url, "--webhook", late.url]
    if not CONTROL:
        rig.use_release(name)
    rig.start(options=options)
    rig.require_ready()
    deleted, flows = write(rig, name, late)
    items = feed(rig, 0)
    reports = {item["id"]: item for kind, item in items.values() if kind == "report"}
    gaps = [item for kind, item in items.values() if kind == "gap"]
    key = next(iter(reports.values()))["bindings"]["s"]
    before = picture(rig, 0, name, key)
    suspects = sum(len(gap.get("suspects", [])) for gap in gaps)
    waiting = set(reports) - set(late.ids)
    say(f"{name} wrote {len(reports)} reports, {len(gaps)} gaps and {suspects} suspects")
    if not (suspects and waiting and before["by key"] and set(reports) <= set(prompt.ids)):
        sys.exit(print("the old cluster lacks something, so the run shows nothing") or 2)
    rig.stop(how=signal.SIGKILL if os.environ.get("KILL") else signal.SIGTERM)
    posted = len(prompt.ids)
    for index in rig.members if os.environ.get("ARCHIVED") else []:
        shutil.rmtree(rig.data(index) / "log", ignore_errors=True)

    rig.program, rig.home = present
    if os.environ.get("INTERRUPT"):
        interrupt(rig, options)
    late.open = True
    rig.start(options=options)
    if not rig.await_ready():
        rig.show_problems()
        return ["the cluster does not open"]
    for index in rig.members:
        now = feed(rig, index)
        by_id = {(kind, item["id"]): (at, item) for at, (kind, item) in now.items()}
        for position, (kind, item) in items.items():
            at, same = by_id.get((kind, item["id"]), (None, None))
            if same is None:
                faults.append(f"{kind} {item['id']} is lost")
            elif at == position or kind == "report":
                faults += lacks({"at": position, kind: item}, {"at": at, kind: same})
            elif at <= max(items):
                faults.append(f"gap {item['id']} moved to a place that a reader has passed")
            else:
                faults += lacks({part: item.get(part) for part in ("rules", "suspects")}, same)
        faults += [f"{at} is behind a reader" for at in now if at <= max(items) and at not in items]
        faults += lacks(before, picture(rig, index, name, key))
    if name != "0.1.0":
        faults += [f"the records of {one} are lost" for one in flows if not has_records(rig, one)]

    app = rig.app("later", 5000)
    time.sleep(20)
    app.exit()
    time.sleep(8)
    result = rig.check(app)
    if result["silent"] or result["false"] or not result["reported"]:
        faults.append(f"a new JVM is not checked: {result}")
    stored = set(found(rig, 0, ""))
    faults += [f"the deleted report {one} is back" for one in stored & set(deleted)]
    for receiver in prompt, late:
        if not wait_for(lambda: stored <= set(receiver.ids), 40):
            faults.append(f"a webhook lacks {len(stored - set(receiver.ids))} reports")
        receiver.close()
    again = set(prompt.ids[posted:]) & set(reports)
    say(f"a webhook got {len(again)} old reports again")
    # It may get again what it took last, since delivery is at least once.
    if len(again) > len(reports) / 2:
        faults.append("a webhook lost its place")
    if not equal_feeds(rig):
        faults.append("the monitors' feeds differ")
    require(rig.run("on", "rule", "spare"))
    require(rig.run("on", "node", "kept"))
    if not wait_for(lambda: all(gap.get("to") for gap in rig.listed("gaps")), 20):
        rig.show_gaps()
        faults.append("a gap stays open")
    return sorted(set(faults))


failed = False
for name in sys.argv[1:] or RELEASES:
    with Rig() as rig:
        faults = check(rig, name)
    print(f"{name}:", "\n  ".join([f"{len(faults)} faults", *faults]) if faults else "opens whole")
    failed |= bool(faults)
sys.exit(1 if failed else 0)
