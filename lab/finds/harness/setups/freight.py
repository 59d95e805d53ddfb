"""One monitor from `up`, and the Scala programs of apps/freight."""

import os
import re
import shutil
import sys
import time
from pathlib import Path

from ..processes import execute
from ..script import FINDS
from ..up import UpCluster, causeline


class FreightRun(UpCluster):
    """BUILD names a folder in which to keep the programs' build between runs."""

    def __init__(self, rules: str) -> None:
        super().__init__()
        self.rules = self.file("a.rules", rules)

    def set_up(self) -> None:
        folder = Path(os.environ.get("BUILD") or self.work / "app")
        if not (folder / "target/freight.jar").exists():
            shutil.copytree(FINDS / "harness/apps/freight", folder, dirs_exist_ok=True)
            execute("mvn", "-B", "-q", "-f", folder / "pom.xml", "package")
        self.class_path = f"{folder}/target/freight.jar:{folder}/target/lib/*"

    def must_pass(self, verb: str, *options: object) -> None:
        """Runs `rules check` or `rules test`. If that fails, the script fails with the same code."""
        done = causeline("rules", verb, self.rules, *options, check=False)
        print(done.text)
        if done.returncode:
            sys.exit(done.returncode)

    def play(self, main: str, *arguments: object, monitors: int = 1, wait: float = 6) -> str:
        """Starts the monitors, runs a program, and gives them `wait` seconds. Returns its output."""
        count = os.environ.get("MONITORS") or monitors
        memory = os.environ.get("MEMORY") or "512m"
        self.start_monitors(memory, "--monitors", count, "--rules", self.rules)
        flag = self.causeline("agent-flag").strip()
        done = execute("java", "-Xmx512m", flag, "-cp", self.class_path, main, *arguments)
        time.sleep(wait)
        print("Rules" + self.causeline("status").partition("\nRules")[2])
        return done.text

    def reports_of(self, rule: str) -> int:
        return sum(report["rule"] == rule for report in self.read("reports"))

    def gap_count(self) -> int:
        return len(self.read("gaps"))

    def show_report(self, rule: str) -> None:
        print(self.causeline("reports", "--rule", rule, "--limit", 1))

    def in_reports(self, pattern: str) -> int:
        """How many different texts in the reports fit the pattern."""
        return len(set(re.findall(pattern, self.causeline("reports", "--json"))))

    def on_disk(self, stem: str) -> int:
        """The same for the cluster's files. A batch keeps a text's digits apart from its stem."""
        found = execute("grep", "-raohE", f"{stem}[0-9]*", self.dir, check=False)
        return len(set(found.stdout.splitlines()))
