"""Pair.java, whose flows are all correct, and two rules that reach from one of its JVMs to the other."""

import pathlib
import subprocess

from rig import HERE, PORT, App, say, until

RULES = """rule paid {
  when Dock sends Release(id: s)
  must be preceded by Payment sends Ack(id: s) within 20s
}
rule confirmed {
  when Dock sends Release(id: s)
  must be followed by Payment sends Confirm(id: s) within 3s
}
"""
DOCK = PORT + 90


class Jvm(App):
    def __init__(self, rig, name, *words):
        if not (rig.work / "classes/Pair.class").exists():
            subprocess.run(
                ["javac", "-cp", rig.libraries, "-d", rig.work / "classes", HERE / "Pair.java"],
                check=True,
            )
        self.name, self.output = name, rig.work / f"{name}-{words[1]}.out"
        monitors = rig.addresses(separator="+")
        agent = f"{rig.home}/causeline-agent.jar=monitors={monitors},name={name},spool={rig.work}/spool-{name}"
        with open(self.output, "wb") as output:
            self.process = subprocess.Popen(
                ["java", "-Xmx128m", "-XX:TieredStopAtLevel=1", f"-javaagent:{agent}"]
                + ["-cp", f"{rig.work / 'classes'}:{rig.libraries}", "Pair", *map(str, words)],
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        rig.apps.append(self)
        until(lambda: "UP\n" in self.output.read_text(), 60)
        say(name, "runs")

    def confirmed(self):
        lines = self.output.read_text().splitlines()
        return {int(line.split()[1]) for line in lines if line.startswith("CONFIRMED ")}

    def agents_process(self):
        """The other process of this JVM's session."""
        for stat in pathlib.Path("/proc").glob("[0-9]*/stat"):
            try:
                session = int(stat.read_text().rpartition(")")[2].split()[3])
            except OSError:
                continue
            if session == self.process.pid and int(stat.parent.name) != session:
                return int(stat.parent.name)
        return None


def false_reports(rig, dock):
    """Every release had its ack. It was confirmed in time if the dock saw that."""
    confirmed = dock.confirmed()
    return [
        report
        for report in rig.listed("reports")
        if report["rule"] == "paid" or report["bindings"]["s"] in confirmed
    ]
