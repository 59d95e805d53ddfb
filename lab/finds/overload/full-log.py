"""full-log: a burst outlasts the monitors' logs, which must drop their oldest time under a gap, and go on checking.

With `room`, the archives have room for the burst, so nothing may be dropped. Nor may it with
`room uneven`, where only two of the five have it, or with `room tight`, on nearly full disks, which needs root.

It needs 5 cores and about four minutes. Five monitors share two of them. CONTROL=1 leaves the burst out.
"""

import contextlib
import sys
import time

sys.dont_write_bytecode = True
sys.path += ["lab/finds/recovery"]
from disks import small_disks
from harness.network import own_namespaces
from harness.script import CONTROL, give_up, say
from harness.setups.overload import LoadedCluster, rules

ROOM = "room" in sys.argv
# The log may take three quarters of the archive's size for a backlog.
OWN, ARCHIVE = (32, 4000) if ROOM else (20, 16)
LOG_MEGABYTES, SEGMENT_MEGABYTES = OWN + ARCHIVE * 3 // 4, 8
BURST = "" if CONTROL else " --burst 30 --burst-start 10 --burst-seconds 45"
TIGHT_DISK_MEGABYTES = 520  # Less than three times its reserve is ever free.


class Logs(LoadedCluster):
    def monitor_command(self, monitor: int) -> list[object]:
        archive = 16 if "uneven" in sys.argv and monitor < 3 else ARCHIVE
        return [*super().monitor_command(monitor), "--archive-size", f"{archive}m"]


if "tight" in sys.argv:
    own_namespaces(["--mount"])
with Logs(2, options=["--log-size", f"{OWN}m"]) as c, contextlib.ExitStack() as disks:
    if "tight" in sys.argv:
        disks.enter_context(small_disks(TIGHT_DISK_MEGABYTES, *map(c.data, c.members)))
    c.up()
    sim = c.sim(
        "--rate 8000 --actors 100000 --ramp 10 --seconds 100" + BURST, rules("reference"), heap="2g"
    )
    most: dict[str, int] = {"logBytes": 0, "skipsTotal": 0, "internalErrorsTotal": 0}

    def has_ended() -> bool:
        for monitor in c.status.get("monitors", ()):
            for name in most:
                most[name] = max(most[name], monitor["figures"].get(name, 0))
        return sim.poll() is not None

    c.follow(has_ended)
    ended = time.time()
    c.follow(lambda: c.through_at(time.time()) > ended, limit=180 if ROOM else 60)
    c.reasons()
    verdict = c.verify()
    counts = {
        it: verdict.get(it) for it in ("violations", "reported", "false", "missed", "late", "error")
    }
    say(most, counts)
    causes = {gap["cause"] for gap in c.gaps.values()}
    outlasts = most["skipsTotal"] or (ROOM and most["logBytes"] > (OWN + SEGMENT_MEGABYTES) << 20)
    if not CONTROL and not outlasts and not c.exited():
        give_up("the burst did not outlast the logs")
    problems = {
        "a monitor has exited": c.exited(),
        "a monitor had an internal error": most["internalErrorsTotal"],
        "a log outgrew its size": most["logBytes"] > (LOG_MEGABYTES + SEGMENT_MEGABYTES) << 20,
        "time was skipped": ROOM and most["skipsTotal"],
        "skipped time has no gap": most["skipsTotal"] and "skipped" not in causes,
        "a gap is still open": any(not gap.get("to") for gap in c.gaps.values()),
        "an answer is wrong or late": any(counts[it] != 0 for it in ("false", "missed", "late")),
    }
    found = [what for what, holds in problems.items() if holds]
    print("Problems:", ", ".join(found) or "none")
sys.exit(1 if found else 0)
