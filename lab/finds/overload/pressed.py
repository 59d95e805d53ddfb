"""What the scripts of this folder share: five monitors, a yard, and a trivial rule that it breaks."""

import collections
import json
import re
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.api import http  # noqa: E402
from harness.java import javac  # noqa: E402
from harness.script import CONTROL, give_up, instant, say, wait_for  # noqa: E402, F401
from harness.setups.programs import ProgramRun, libraries  # noqa: E402

HERE = Path(__file__).resolve().parent
TRIVIAL = """
rule no-overdraft {
  never Desk receives Overdraft(k: k)
}
"""


class Run(ProgramRun):
    def __init__(self, rules, heap="512m", main="Yard", monitors=5):
        super().__init__(rules + TRIVIAL, str(HERE / f"{main}.java"))
        self.heap, self.main, self.size, self.told = heap, main, monitors, 0

    def set_up(self):
        self.class_path = javac(libraries(), self.work / "classes", "-nowarn", *self.sources)
        rules = self.file("case.rules", self.rules)
        self.start_monitors(self.heap, "--monitors", self.size, "--rules", rules)
        self.app = self.start("yard", self.main, options=["-Xmx1g"])
        self.app.wait_for("ready")
        time.sleep(3)
        self.do("begin")
        if not wait_for(lambda: self.status().get("reports", 0) >= 10, 40):
            give_up("the trivial rule got no reports")

    def do(self, command, quietly=False):
        self.told += 1
        self.app.tell(command)
        self.app.wait_for("done", self.told, 200)
        if not quietly:
            say("done:", command)

    def start_again(self):
        say(
            "starting the dead monitors again:",
            self.cli("up", check=False).text.splitlines()[0][:150],
        )

    def story(self, *options):
        """Runs `causeline trace`, and returns whether it ended within 75 s."""
        try:
            done = self.cli("trace", *options, check=False, timeout=75)
        except subprocess.TimeoutExpired:
            say("trace did not end within 75 s")
            return False
        say(f"trace exited {done.returncode}:", done.text.splitlines()[-1][:200])
        return True

    def get(self, monitor, path, timeout=5):
        return http(f"http://127.0.0.1:{self.api_port(monitor)}/api/v1/{path}", timeout=timeout)

    def status(self):
        for monitor in range(self.size):
            code, text = self.get(monitor, "status", 2)
            if code == 200:
                return json.loads(text)
        return {}

    def logs(self):
        return [log.read_text(errors="replace") for log in sorted(self.dir.glob("**/monitor*.log"))]

    def deaths(self):
        """How often a monitor has run out of memory."""
        return sum(len(re.findall("Terminating due to|cannot go on", log)) for log in self.logs())

    def watch(self, seconds, every=5):
        end = time.time() + seconds
        while time.time() < end:
            time.sleep(min(every, max(0, end - time.time())))
            status = self.status()
            through = status.get("checkedThrough")
            say(
                f"{time.time() - instant(through):.1f} s behind," if through else "no status,",
                f"{status.get('reports')} reports, {status.get('gaps')} gaps, {self.deaths()} out of memory:",
                ", ".join(it["state"] for it in status.get("monitors", ())),
            )

    def pages(self, path, field):
        """All items of a list, or None if no monitor answers."""
        for monitor in range(self.size):
            items, more = [], ""
            while (answer := self.get(monitor, path + more, 20))[0] == 200:
                page = json.loads(answer[1])
                items += page[field]
                if not page.get("more", page.get("next")):
                    return items
                more = f"&{'after' if 'more' in page else 'page'}={page['next']}"
        return None

    def reports(self, rule):
        return self.pages(f"reports?rule={rule}&chains=false&limit=500", "reports")

    def gaps(self):
        gaps = [
            it["gap"]
            for it in self.pages("gaps?chains=false&keys=false&limit=500", "changes") or ()
        ]
        kinds = collections.Counter(
            (",".join(it.get("rules", ["all"])[:3]), it["reason"][:120]) for it in gaps
        )
        for (rules, reason), number in kinds.most_common(6):
            print(f"{number} gaps of {rules}: {reason}")
        if not self.deaths() and any("ring was full" in it["reason"] for it in gaps):
            give_up("the agent dropped the records")
        return gaps

    def trivial(self, last=None):
        """Ends the overdrafts. Of all or the last, returns how many there were, how many lack a report, and how many got it late."""
        self.do("end")
        time.sleep(11)
        sent = {
            key: int(millis) / 1000 for key, millis in map(str.split, self.app.lines("overdraft"))
        }
        sent = dict(list(sent.items())[-last:]) if last else sent
        took = [
            instant(it["acknowledgedAt"]) - sent[it["bindings"]["k"]]
            for it in self.reports("no-overdraft") or ()
            if it["bindings"]["k"] in sent
        ]
        return len(sent), len(sent) - len(took), sum(seconds > 10 for seconds in took)
