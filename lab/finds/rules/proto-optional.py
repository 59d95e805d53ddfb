#!/usr/bin/env python3
"""connectors-10: an `optional` field of proto3 that is not set is read as "" or 0.

CONTROL=1 reads the same field written as a oneof, which is what `optional` stands for.
"""

import sys

sys.dont_write_bytecode = True
from harness.java import javac
from harness.processes import execute
from harness.script import CONTROL, FINDS, give_up
from harness.setups.freight import FreightRun

FIELD = "pilot" if CONTROL else "driver"
RULES = f"""
rule needs-one {{ never any sends Load(shipment: s, {FIELD}: null) }}
rule has-none {{ never any sends Load(shipment: s, {FIELD}: d) where d != null }}
rule ran {{ never any sends Load(shipment: s) }}
"""
SOURCES = FINDS / "rules/proto"

with FreightRun(RULES) as run:
    for artifact in "protoc:3.25.8:exe:linux-x86_64", "protobuf-java:3.25.8":
        options = f"-Dartifact=com.google.protobuf:{artifact}", "-DoutputDirectory=."
        execute("mvn", "-B", "-q", "dependency:copy", *options, cwd=run.work)
    protoc, classes = run.work / "protoc-3.25.8-linux-x86_64.exe", run.work / "pb"
    protoc.chmod(0o755)
    classes.mkdir()
    execute(protoc, "-I", SOURCES, "--java_out", classes, "load.proto")
    libraries = f"{run.work}/protobuf-java-3.25.8.jar:{run.class_path}"
    run.class_path = javac(libraries, classes, *classes.glob("pb/*.java"), SOURCES / "Loads.java")
    run.play("Loads")
    if run.reports_of("ran") != 10:
        give_up("the loads were not sent")
    missed = 0 if run.gap_count() else 10 - run.reports_of("needs-one")
    false_reports = run.reports_of("has-none")

print(f"{missed} of 10 violations missed with no gap, {false_reports} false reports")
sys.exit(1 if missed + false_reports else 0)
