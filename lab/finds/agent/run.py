#!/usr/bin/env python3
"""Runs one case from the project's root: PORT=23000 path/to/run.py NAME [decided]

A case is cases/NAME.scala, with cases/NAME.rules or else cases/paid.rules. It runs under the agent
against one monitor. The program prints the right verdict for each trigger, and this script compares
those with the reports and gaps. A program that looks for harm is first run with no agent, where it must
find none. The ports are PORT to PORT+9. CONTROL=1 leaves the trigger out, and SHOW=1 prints the reports.
A gap may stand in for a verdict, unless `decided` is given.

The exit code is 1 while the bug is there, 0 once it is gone, and 2 if the case could not be run.
"""

import collections
import datetime
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time

HERE = pathlib.Path(__file__).resolve().parent
LONGEST_WINDOW = 3


def give_up(reason):
    print(reason)
    sys.exit(2)


def must(*command):
    done = subprocess.run(
        [str(word) for word in command], capture_output=True, text=True, check=False
    )
    if done.returncode:
        give_up(f"{command[0]} failed:\n{done.stdout}{done.stderr}")
    return done.stdout


def build(name, work):
    shutil.copy(HERE / "pom.xml", work)
    must(
        "mvn",
        "-B",
        "-q",
        "-f",
        work / "pom.xml",
        "dependency:copy-dependencies",
        f"-DoutputDirectory={work}/lib",
    )
    (work / "classes").mkdir()
    sources = [HERE / "cases/Support.scala", HERE / f"cases/{name}.scala"]
    must(
        "java",
        "-cp",
        f"{work}/lib/*",
        "scala.tools.nsc.Main",
        "-usejavacp",
        "-nowarn",
        "-d",
        work / "classes",
        *sources,
    )
    return f"{work}/classes:{work}/lib/*"


def play(label, class_path, *options):
    """Returns the verdicts that the program expects, and the harm that it met."""
    command = [
        "java",
        "-Xmx256m",
        "-XX:+ExitOnOutOfMemoryError",
        *options,
        "-cp",
        class_path,
        "Main",
    ]
    done = subprocess.run(
        command,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=240,
        check=False,
    )
    lines = done.stdout.splitlines()
    harm = [line.split("\t")[1] for line in lines if line.startswith("harm\t")]
    harm += [line for line in lines if "OutOfMemoryError" in line]
    for line in lines:
        if line.startswith(("note\t", "causeline:")):
            print(f"{label}: {line.removeprefix('note').strip()[:250]}")
    if done.returncode and not harm:
        give_up(f"{label}: exit code {done.returncode}\n" + "\n".join(lines[-20:]))
    return [line.split("\t")[1:] for line in lines if line.startswith("expect\t")], harm


def listed(what, cluster):
    return [json.loads(line) for line in must("./causeline", what, *cluster, "--json").splitlines()]


def wait_until_checked(cluster):
    moment = time.time() + LONGEST_WINDOW
    while time.time() < moment + 30:
        through = listed("status", cluster)[0].get("checkedThrough")
        if (
            through
            and datetime.datetime.fromisoformat(through.replace("Z", "+00:00")).timestamp() > moment
        ):
            return
        time.sleep(0.5)
    give_up("checkedThrough did not reach the end of the run")


def covers(gap, rule, key):
    """Ignores time, so a gap that names no keys excuses every miss of its rules."""
    keys = gap.get("keys")
    return rule in (gap.get("rules") or [rule]) and (
        not keys or any(named.get("k", key) == key for named in keys)
    )


def compare(expected, reports, gaps, decided):
    reported = {(report["rule"], report["bindings"].get("k")) for report in reports}
    outcomes = collections.defaultdict(collections.Counter)
    for rule, key, verdict in expected:
        if (rule, key) in reported:
            outcome = "false reports" if verdict == "held" else "right"
        elif any(covers(gap, rule, key) for gap in gaps):
            outcome = "under a gap"
        else:
            outcome = "right" if verdict == "held" else "silent misses"
        outcomes[key.split("/")[0], rule][outcome] += 1
    total = collections.Counter()
    for (flow, rule), counts in outcomes.items():
        print(
            f"{flow}, rule {rule}: "
            + ", ".join(f"{number} {outcome}" for outcome, number in counts.items())
        )
        total += counts
    print(
        f"{total['false reports']} false reports and {total['silent misses']} silent misses in {len(expected)} verdicts"
    )
    return total["false reports"] + total["silent misses"] + decided * total["under a gap"]


def run(name, decided, port, work):
    class_path = build(name, work)
    looks_for_harm = "extends Harm" in (HERE / f"cases/{name}.scala").read_text()
    if looks_for_harm and play("no agent", class_path)[1]:
        give_up("the program fails with no agent, so the case shows nothing")
    rules = HERE / f"cases/{name}.rules"
    cluster = ("--dir", work / "cluster")
    try:
        must(
            "./causeline",
            "up",
            *cluster,
            "--monitors",
            1,
            "--port",
            port,
            "--memory",
            "512m",
            "--rules",
            rules if rules.exists() else HERE / "cases/paid.rules",
        )
        expected, harm = play(
            "with the agent", class_path, must("./causeline", "agent-flag", *cluster).strip()
        )
        if looks_for_harm:
            print(*harm, f"{len(harm)} kinds of harm with the agent, and none without it", sep="\n")
            return len(harm)
        if not expected:
            give_up("the program named no trigger")
        wait_until_checked(cluster)
        if os.environ.get("SHOW"):
            print(must("./causeline", "reports", *cluster), must("./causeline", "gaps", *cluster))
        return compare(expected, listed("reports", cluster), listed("gaps", cluster), decided)
    finally:
        subprocess.run(["./causeline", "down", *cluster], capture_output=True, check=False)


def main():
    decided = sys.argv[2:] == ["decided"]
    if len(sys.argv) != 2 + decided or not os.environ.get("PORT", "").isdigit():
        give_up(__doc__)
    with tempfile.TemporaryDirectory(prefix="agent-case-") as work:
        return 1 if run(sys.argv[1], decided, int(os.environ["PORT"]), pathlib.Path(work)) else 0


if __name__ == "__main__":
    sys.exit(main())
