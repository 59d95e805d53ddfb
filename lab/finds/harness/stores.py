"""Starts another of the programs as FleetRun.start does Fleet."""

from collections.abc import Sequence

from .setups.fleet import FleetRun, Member


def start(
    run: FleetRun,
    name: str,
    number: int,
    seeds: Sequence[int] = (0,),
    system: str = "shop",
    options: Sequence[str] = (),
    main: str = "Stores",
) -> Member:
    (run.work / "journal").mkdir(exist_ok=True)
    command = [
        "java",
        run.causeline("agent-flag", "--name", name).strip(),
        "-Xmx200m",
        "-XX:TieredStopAtLevel=1",
        "-XX:+UseSerialGC",
        f"-Djournal={run.work / 'journal'}",
        *options,
        "-cp",
        run.class_path,
        main,
        name,
        system,
        run.address(number),
        ",".join(map(run.address, seeds)),
    ]
    program = Member(name, command, run.work / f"{name}-{len(run.programs)}.log")
    run.programs.append(program)
    program.wait_for(main.lower())
    program.wait_for("up")
    return program
