"""Runs a small Scala program of cases/ under the agent, against one monitor, and judges the verdicts.

A case has the form of those in lab/finds/agent/cases, and uses their Support.scala: it prints the right
verdict for each trigger. SHOW=1 prints the reports and gaps.
"""

import collections
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path += ["lab/finds/agent"]
from harness.java import maven_libraries
from harness.processes import execute
from harness.reports import excuses
from harness.script import CONTROL, give_up
from harness.up import UpCluster, causeline
from run import covers, play, wait_until_checked

HERE = Path(__file__).resolve().parent
GAP, ASSUMED, REFUSAL = "under a gap", "false reports that name an assumption", "refusal"
GAP_IF_HELD = "a gap for a correct flow"
FALSE, SILENT = "false reports with no assumption", "silent misses"


class CaseRun(UpCluster):
    def build(self, name, *more):
        """Compiles a case, and returns the JVM's arguments that run it."""
        self.libraries = maven_libraries(HERE / "pom.xml")
        self.classes = self.work / "classes"
        self.classes.mkdir()
        sources = [HERE / f"cases/{it}.scala" for it in (name, *more)]
        execute(
            *(
                "java",
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                self.libraries,
            ),
            *("scala.tools.nsc.Main", "-usejavacp", "-nowarn", "-d", self.classes),
            *("lab/finds/agent/cases/Support.scala", *sources),
        )
        self.class_path = f"{self.classes}:{self.libraries}"
        return ["-XX:TieredStopAtLevel=1", "-cp", self.class_path, "Main"]

    def start(self, name, *options):
        self.start_monitors("512m", "--monitors", 1, "--rules", rules_of(name), *options)

    def play(self, program):
        """Returns the verdicts that the program expects, and the harm that it met."""
        result = play("program", program, self.causeline("agent-flag").strip())
        wait_until_checked(self)
        if os.environ.get("SHOW"):
            print(self.causeline("reports"), self.causeline("gaps"), self.causeline("status"))
        return result

    def judge(self, expected, accept=()):
        """Prints the outcomes, and returns the exit code. `accept` lists honest outcomes beside the truth."""
        if not expected:
            give_up("the program named no trigger")
        gaps, reports = self.read("gaps"), collections.defaultdict(list)
        for report in self.read("reports"):
            reports[report["rule"], report["bindings"].get("k")].append(report)
        outcomes = collections.defaultdict(collections.Counter)
        for rule, key, verdict in expected:
            found = reports[rule, key]
            if found and verdict == "held":
                outcome = ASSUMED if all(map(excuses, found)) else FALSE
            elif not found and any(covers(gap, rule, key) for gap in gaps):
                outcome = GAP_IF_HELD if verdict == "held" and GAP_IF_HELD in accept else GAP
            else:
                outcome = "right" if found or verdict == "held" else SILENT
            outcomes[key.replace("_", "/").split("/")[0], rule][outcome] += 1
        total = sum(outcomes.values(), collections.Counter())
        for (flow, rule), counts in outcomes.items():
            print(f"{flow}, rule {rule}:", ", ".join(f"{n} {what}" for what, n in counts.items()))
        for reason in sorted({gap["reason"][:200] for gap in gaps}):
            print("gap:", reason)
        wrong = FALSE, ASSUMED, SILENT, GAP
        print(f"Of {len(expected)} verdicts:", ", ".join(f"{total[it]} {it}" for it in wrong))
        return 1 if any(total[it] for it in wrong if it not in accept) else 0


def rules_of(name):
    return HERE / f"cases/{name}.rules"


def main(name, accept=()):
    """With REFUSAL in `accept`, a gap is honest if `rules check --classpath` also refuses the rules."""
    with CaseRun() as run:
        program = run.build(name)
        if REFUSAL in accept:
            check = causeline(
                "rules", "check", rules_of(name), "--classpath", run.class_path, check=False
            )
            print(
                "rules check --classpath:", check.text if check.returncode else "accepts the rules"
            )
            accept = (*accept, GAP) if check.returncode else accept
        run.start(name)
        code = run.judge(run.play(program)[0], accept)
    sys.exit(code)
