"""How these scripts compare, and the application that they watch."""

import sys
from collections.abc import Callable

from harness.builds import build
from harness.java import demo_libraries, javac
from harness.script import FINDS, say, wait_for
from harness.workspace import Workspace


def expect(what: str, found: object, wanted: object) -> None:
    if found != wanted:
        sys.exit(f"Wrong: {what}: {found}, and not {wanted}")
    say(what)


def expect_soon(what: str, read: Callable[[], object], wanted: object) -> None:
    expect(what, wanted if wait_for(lambda: read() == wanted, 120, 0.5) else read(), wanted)


def desk_command(run: Workspace) -> list[object]:
    """A Pekko program that takes lines of `pay K` and `ship K`."""
    source = FINDS / "harness/apps/programs/Desk.java"
    path = javac(demo_libraries(build()), run.work / "classes", "-nowarn", source)
    return [
        "java",
        "-Xmx300m",
        "-XX:TieredStopAtLevel=1",
        "-Dconfig.file=/dev/null",
        "-cp",
        path,
        "Desk",
    ]
