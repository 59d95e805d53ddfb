"""Shrinks answers to what the checks need, so that an hour's record stays small."""

import hashlib
import json
from typing import Any

from .client import Json


def fingerprint(value: Any) -> str:
    return hashlib.blake2b(json.dumps(value, sort_keys=True).encode(), digest_size=6).hexdigest()


def of_report(report: Json) -> Json:
    """Keeps every field, with a fingerprint in place of each event and link."""
    events = {event["id"]: event for event in report.get("events", [])}
    links = report.get("links", [])
    trigger = events.get(report["trigger"], {})
    return report | {
        "events": [fingerprint(event) for event in events.values()],
        "links": [fingerprint(link) for link in links],
        "looseLinks": sum(link["from"] not in events or link["to"] not in events for link in links),
        "triggerTime": trigger.get("time"),
        "triggerNode": trigger.get("node"),
    }


def of_gap(gap: Json) -> Json:
    return gap | {"suspects": [suspect["id"] for suspect in gap.get("suspects", [])]}


def of_status(status: Json) -> Json:
    """Keeps the figures of the monitor that answered, and only the names of the others."""
    monitors = status.get("monitors", [])
    own = [each for each in monitors if each["name"] == status.get("monitor")]
    kept = ("now", "checkedThrough", "problem", "warning", "reports", "gaps", "openGaps", "error")
    return {name: status[name] for name in kept if name in status} | {
        "leader": [each["name"] for each in monitors if each.get("leader")],
        "state": own[0].get("state") if own else None,
        "figures": own[0].get("figures") if own else None,
        "triggers": sum(rule["counts"]["triggers"] for rule in status.get("rules", [])),
    }
