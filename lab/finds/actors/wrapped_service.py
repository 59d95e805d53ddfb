"""Runs a service of this folder under one monitor, and judges its verdicts."""

import pathlib
import sys

sys.path += ["lab/finds/services"]
from crossings import Crossings, conclude

HERE = pathlib.Path(__file__).resolve().parent


class Scene(Crossings):
    def with_client(self, version):
        return self.class_path(HERE / "wrapped_service.xml")


def play(source, rules="../services/causes.rules", role=()):
    with Scene() as lab:
        lab.build(HERE / source)
        lab.monitor(HERE / rules)
        conclude(lab.judge(lab.service("yard", *role).await_line("done")))
