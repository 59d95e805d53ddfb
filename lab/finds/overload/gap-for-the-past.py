"""K4: a gap is first stated for a time that checkedThrough had long passed.

Five monitors on 2 cores are healthy for 38 s. Then they get a burst and only 1 core, and new nodes join meanwhile.
It needs 4 cores and three minutes. CONTROL=1 leaves the new nodes out.
"""

import re
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.append("lab/audit/audit")
from harness.script import CONTROL, give_up, instant, say
from harness.setups.overload import LoadedCluster, rules
from windows import REFERENCE_WINDOWS

# The reference rules whose windows are under 6 s.
SHORT = "".join(
    rule.group(0)
    for rule in re.finditer(r"^rule (\S+) {.*?^}\n", rules("reference"), re.S | re.M)
    if REFERENCE_WINDOWS.get(rule.group(1), 80) < 6
)

with LoadedCluster(2) as cluster:
    cluster.up()
    sim = cluster.sim(
        "--rate 5000 --ramp 10 --seconds 62 --burst 60 --burst-start 25 --burst-seconds 35 --bug-rate 0.02",
        SHORT,
    )
    began = cluster.began
    cluster.follow(lambda: time.time() > began + 38)
    for process in cluster.monitors.values():
        subprocess.run(
            ["taskset", "-acp", str(cluster.own[0]), str(process.pid)], stdout=subprocess.DEVNULL
        )
    cluster.follow(lambda: time.time() > began + 55)
    if not CONTROL:
        # A second simulator, with the same rules, brings the new name sim-40.
        cluster.sim("--nodes 41 --rate 100 --seconds 5 --bug-rate 0 --seed 2", SHORT, name="joiner")
        cluster.began = began
    cluster.follow(lambda: sim.poll() is not None)
    cluster.reasons()
    any(gap["cause"] == "behind" for gap in list(cluster.gaps.values())) or give_up(
        "the burst did not overload the monitors"
    )
    earliest, breaches = {}, []
    for asked, seen, gap in list(cluster.sightings):
        start = instant(gap["from"])
        window = max(REFERENCE_WINDOWS.get(rule, 80) for rule in gap["rules"])
        beyond = cluster.through_at(asked - 10) - window - start
        if start < earliest.get(gap["id"], start + 1) and beyond > 0:
            breaches.append((beyond, seen - began, start - began, gap["reason"]))
        earliest[gap["id"]] = min(start, earliest.get(gap["id"], start))
    for breach in sorted(breaches)[-3:]:
        say("%.1f s too far back: first seen at %.1f, begins at %.1f: %s" % breach)
    print(
        "Gaps that reach further behind checkedThrough, as it stood 10 s earlier, than their rules' windows: %d"
        % len(breaches)
    )
    sys.exit(1 if breaches else 0)
