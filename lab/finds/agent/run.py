#!/usr/bin/env python3
"""Runs one case from the project's root: PORT=23000 path/to/run.py NAME [reported|decided|exact|lines|sources|refused]

A case is cases/NAME.scala or NAME.java, with NAME.rules or else paid.rules, any JVM arguments in NAME.options,
and its libraries in NAME.xml or else ../pom.xml.
It runs under the agent against one monitor. The program prints the right verdict for each trigger, and this script compares
those with the reports and gaps. A program that looks for harm is first run with no agent, where it must
find none. The ports are PORT to PORT+9. CONTROL=1 leaves the trigger out, and SHOW=1 prints the reports.
METHODS is the agent's option `methods`.
A gap may stand in for a verdict. The last argument demands more:

    reported  no gap stands in for a report
    decided   no gap stands in for a verdict
    exact     no gap at all, one report within 10 s for each violation, and no other report
    lines     each report's fork is at a line of the case
    sources   so is each report's trigger
    refused   `rules check --classpath` refuses the rules too

The exit code is 1 while the bug is there, 0 once it is gone, and 2 if the case could not be run.
"""

import collections
import os
import pathlib
import re
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import execute
from harness.script import give_up, instant
from harness.up import UpCluster, causeline

HERE = pathlib.Path(__file__).resolve().parent
LONGEST_WINDOW = 3
PROMISED_SECONDS = 10
QUICK_JAVA = "java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"


def build(source: pathlib.Path, work: pathlib.Path) -> list[str]:
    """Returns the JVM's arguments that run the case."""
    own = source.with_suffix(".xml")
    shutil.copy(own if own.exists() else HERE / "pom.xml", work / "pom.xml")
    execute(
        "mvn",
        "-B",
        "-q",
        "-f",
        work / "pom.xml",
        "dependency:copy-dependencies",
        f"-DoutputDirectory={work}/lib",
    )
    (work / "classes").mkdir()
    libraries = ("-cp", f"{work}/lib/*")
    if source.suffix == ".java":
        compiler, main_class = ["javac", *libraries, "-encoding", "UTF-8"], "app.Main"
    else:
        scalac = ["scala.tools.nsc.Main"]
        if any(work.glob("lib/scala3-compiler*")):
            scalac = ["dotty.tools.dotc.Main", "-source:3.0-migration"]
        compiler, main_class = [*QUICK_JAVA, *libraries, *scalac, "-usejavacp"], "Main"
    execute(*compiler, "-nowarn", "-d", work / "classes", source.with_stem("Support"), source)
    return ["-cp", f"{work}/classes:{work}/lib/*", main_class]


def play(label, program, *options):
    """Returns the verdicts that the program expects, and the harm that it met."""
    command = ["java", "-Xmx256m", "-XX:+ExitOnOutOfMemoryError", *options, *program]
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
    meant = [int(line.split("\t")[1]) for line in lines if line.startswith("exit\t")]
    if done.returncode not in (meant or [0]) and not harm:
        give_up(f"{label}: exit code {done.returncode}\n" + "\n".join(lines[-20:]))
    return [line.split("\t")[1:] for line in lines if line.startswith("expect\t")], harm


def wait_until_checked(cluster):
    moment = time.time() + LONGEST_WINDOW
    while time.time() < moment + 30:
        through = cluster.read("status")[0].get("checkedThrough")
        if through and instant(through) > moment:
            return
        time.sleep(0.5)
    give_up("checkedThrough did not reach the end of the run")


def covers(gap, rule, key):
    """Ignores time, so a gap that names no keys excuses every miss of its rules."""
    if gap.get("beforeJoining"):
        return False
    keys = gap.get("keys")
    return rule in (gap.get("rules") or [rule]) and (
        not keys or any(named.get("k", key) == key for named in keys)
    )


def compare(expected, reports, gaps, demand):
    reported = {(report["rule"], report["bindings"].get("k")) for report in reports}
    outcomes = collections.defaultdict(collections.Counter)
    for rule, key, verdict in expected:
        if (rule, key) in reported:
            outcome = "false reports" if verdict == "held" else "right"
        elif demand == "reported" and verdict == "violated":
            outcome = "silent misses"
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
    for reason in sorted({gap["reason"][:200] for gap in gaps if total["under a gap"]}):
        print(f"gap: {reason}")
    print(
        f"{total['false reports']} false reports and {total['silent misses']} silent misses in {len(expected)} verdicts"
    )
    undecided = total["under a gap"] if demand == "decided" else 0
    return total["false reports"] + total["silent misses"] + undecided


def blemishes(expected: list[list[str]], reports: list[dict], gaps: list[dict]) -> list[str]:
    """What `exact` forbids, beyond a wrong verdict."""
    found = collections.Counter((it["rule"], str(it["bindings"].get("k"))) for it in reports)
    found.subtract((rule, key) for rule, key, verdict in expected if verdict == "violated")
    delays = [instant(it["acknowledgedAt"]) - instant(it["settledAt"]) for it in reports]
    return [
        *(f"too many reports of {rule} for {key}" for rule, key in +found),
        *(f"a report took {delay:.0f} s" for delay in delays if delay > PROMISED_SECONDS),
        *sorted({f"gap: {gap['reason'][:200]}" for gap in gaps}),
    ]


def strange_forks(name: str, reports: list[dict]) -> list[str]:
    """What `lines` forbids."""
    texts = [it["standing"]["text"] for r in reports for it in r["events"] if "standing" in it]
    if not texts:
        give_up("no report has a fork")
    return [text for text in texts if re.findall(r"([\w-]+)\.scala:\d+", text)[:1] != [name]]


def is_refused(rules: pathlib.Path, class_path: str) -> bool:
    causeline("rules", "check", rules)
    check = causeline("rules", "check", rules, "--classpath", class_path, check=False)
    print(check.text)
    return check.returncode != 0


def run(name, demand, cluster):
    source = HERE / f"cases/{name}.scala"
    source = source if source.exists() else source.with_suffix(".java")
    program = build(source, cluster.work)
    if demand == "refused" and not is_refused(source.with_suffix(".rules"), program[1]):
        print("--classpath accepts the rules")
        return 1
    if source.with_suffix(".options").exists():
        program.insert(0, f"@{source.with_suffix('.options')}")
    looks_for_harm = "extends Harm" in source.read_text()
    if looks_for_harm and play("no agent", program)[1]:
        give_up("the program fails with no agent, so the case shows nothing")
    rules = HERE / f"cases/{name}.rules"
    rules = rules if rules.exists() else HERE / "cases/paid.rules"
    cluster.start_monitors("512m", "--monitors", 1, "--rules", rules)
    flag = cluster.causeline("agent-flag").strip()
    flag += f",methods={os.environ['METHODS']}" if "METHODS" in os.environ else ""
    expected, harm = play("with the agent", program, flag)
    if looks_for_harm:
        print(*harm, f"{len(harm)} kinds of harm with the agent, and none without it", sep="\n")
        return len(harm)
    if not expected:
        give_up("the program named no trigger")
    wait_until_checked(cluster)
    if os.environ.get("SHOW"):
        print(cluster.causeline("reports"), cluster.causeline("gaps"))
    reports, gaps = cluster.read("reports"), cluster.read("gaps")
    wrong = compare(expected, reports, gaps, demand)
    others = harm + blemishes(expected, reports, gaps) if demand == "exact" else []
    if demand == "lines":
        others = strange_forks(name, reports)
    if demand == "sources":
        triggers = [
            it for report in reports for it in report["events"] if it["id"] == report["trigger"]
        ]
        others = [it for it in triggers if not it.get("source", "").startswith(source.name + ":")]
    for other in others[-5:]:
        print(other)
    return wrong + len(others)


def main():
    demand = " ".join(sys.argv[2:])
    known = len(sys.argv) > 1 and demand in (
        "",
        "reported",
        "decided",
        "exact",
        "lines",
        "sources",
        "refused",
    )
    if not known:
        print(__doc__)
        return 2
    with UpCluster() as cluster:
        return 1 if run(sys.argv[1], demand, cluster) else 0


if __name__ == "__main__":
    sys.exit(main())
