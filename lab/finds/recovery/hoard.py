"""Fills ledgers and archives with `operations/Hoard.java`, and looks at what they keep."""

import contextlib
import time
from collections.abc import Callable

from harness.script import give_up, wait_for
from harness.setups.upkeep import App, Rig

RULES = """show a, b, c, d
rule archived { when Carrier sends Spill must not be preceded by Carrier sends Mop within 1h }
""" + "".join(
    f"rule spill-{it} {{ never Carrier sends Spill }}\n" for it in range(8)
)


def megabytes(rig: Rig, pattern: str) -> list[int]:
    """For each monitor."""
    totals = [0 for _ in rig.members]
    for monitor in rig.members:
        for file in rig.data(monitor).glob(pattern):
            with contextlib.suppress(FileNotFoundError):
                totals[monitor] += file.stat().st_size
    return [it >> 20 for it in totals]


def feed(app: App, line: str, pause: float, is_enough: Callable[[], object]) -> None:
    def once() -> object:
        for _ in range(10):
            app.tell(line)
            time.sleep(pause)
        return is_enough()

    if not wait_for(once, 400, 0):
        give_up("the disks did not fill")


def has_story(rig: Rig, key: int) -> bool:
    job = ""
    while (answer := rig.call(0, f"trace?key={key}&since=1h{job}", timeout=30))[0] == 200:
        if not answer[1].get("progress"):
            return "Release" in str(answer[1]["events"])
        job = f"&job={answer[1]['progress']['job']}"
    give_up(f"a story was refused: {answer}")
