"""Builds of Causeline: that of this checkout, and those of earlier releases."""

import os
from pathlib import Path

from .processes import execute
from .script import ROOT

RELEASES = {
    "0.1.0": "b2c270c",
    "0.2.0": "f7636bf9",
    "0.3.0": "336f6892",
    "0.4.0": "99f3e5c2",
    "0.5.0": "00d70a08",
    "0.6.0": "84ec952b",
    "0.7.0": "b2315e4f",
    "0.8.0": "92d3b95e8",
}
WORKLOAD_RULES = Path("lab/workload/src/main/resources/io/causeline/workload")


def build(checkout: Path = ROOT) -> Path:
    """Builds a checkout if it has changed, and returns the build's folder."""
    execute(checkout / "causeline", "--version")
    return max(checkout.glob("build/[0-9]*"), key=os.path.getmtime)


def build_release(name: str, work: Path) -> Path:
    """OLD_030 may name a checkout of 0.3.0, and so on. Otherwise one is made in `work`."""
    checkout = Path(os.environ.get("OLD_" + name.replace(".", "")) or work / name)
    if not checkout.exists():
        execute("git", "clone", "-q", ROOT, checkout)
        execute("git", "-C", checkout, "checkout", "-q", RELEASES[name])
    return build(checkout)
