"""Runs a service of this folder on one build of the framework, and judges its verdicts.

A service is written for Pekko. The builds are this folder's poms, and BUILD may name another.
"""

import os
import pathlib
import sys

sys.path += ["lab/finds/services"]
from crossings import Crossings, conclude
from harness.processes import execute

HERE = pathlib.Path(__file__).resolve().parent


class Scene(Crossings):
    def build_for(self, build, source):
        self.libraries = self.class_path(HERE / f"{build}.xml")
        sources = []
        for path in HERE / "../services/Support.scala", HERE / source:
            text = path.read_text()
            if build == "akka":
                text = text.replace("org.apache.pekko", "akka").replace("pekko", "akka")
            sources.append(self.file(path.name, text))
        (self.work / "classes").mkdir()
        compiler = "dotty.tools.dotc.Main" if build.startswith("scala3") else "scala.tools.nsc.Main"
        java = "java", "-Xss8m", "-XX:TieredStopAtLevel=1", "-cp", self.libraries
        execute(*java, compiler, "-usejavacp", "-nowarn", "-d", self.work / "classes", *sources)


def play(build, source, rules="../services/causes.rules", role=(), may_have_gaps=(), link=False):
    with Scene() as lab:
        lab.build_for(os.environ.get("BUILD", build), source)
        lab.monitor(HERE / rules)
        service = lab.service("yard", *role, link=link).await_line("done")
        conclude(lab.judge(service, may_have_gaps=may_have_gaps))
