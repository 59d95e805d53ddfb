"""One monitor and Unordered.scala, whose releases all break the rule."""

import sys

from framework_builds import Scene

PAID = "rule paid { when any sends Release(k: k) must be preceded by Payment sends Ack(k: k) within %s }"


class Unordered(Scene):
    def begin(self, rules):
        self.build_for("pekko", "../actors/Unordered.scala")
        self.monitor(self.file("case.rules", rules))

    def conclude(self, releases):
        self.settle(8)
        keys = sorted(it["bindings"]["k"] for it in self.read_all("reports"))
        print(f"{len(keys)} of {releases} violations are reported: {keys}")
        sys.exit(0 if len(keys) == releases else 1)
