"""Runs a service of this folder under one monitor, and judges its verdicts."""

import pathlib
import sys

sys.path.insert(0, "lab/finds/bridge")
from crossings import Crossings, conclude

HERE = pathlib.Path(__file__).resolve().parent


class Scene(Crossings):
    def with_client(self, version):
        return self.class_path(HERE / "pom.xml")


def play(source, rules="../bridge/causes.rules", role=()):
    with Scene() as lab:
        lab.build(HERE / source)
        lab.monitor(HERE / rules)
        conclude(lab.judge(lab.service("yard", *role).await_line("done")))
