#!/usr/bin/env python3
"""An actor that takes a Kafka record from the application's own queue is reported, with no assumption.

For such a reader "a report says `no outside order`" (services.md, When a read happens).

A shipment sends the Ack and then writes to Kafka. A thread polls and queues the records. An actor, a stream or a
periodic task drains the queue and releases. A gap, or a report that names an assumption, is honest. A reader that calls
the record's own `value` shows itself to the agent, so its `must not` may not hold in silence either. One that gets only
the value cannot be seen, and is not asked for that. CONTROL=1 has only a periodic task that gets the records.
"""

import socket
import sys

sys.dont_write_bytecode = True
from runner import ASSUMED, GAP, CaseRun, execute, give_up, maven_libraries
from harness.processes import launch
from harness.script import PORT, ROOT, wait_for

BROKER = """process.roles=broker,controller
node.id=1
controller.quorum.voters=1@127.0.0.1:{1}
listeners=PLAINTEXT://127.0.0.1:{0},CONTROLLER://127.0.0.1:{1}
controller.listener.names=CONTROLLER
log.dirs={2}
log.cleaner.enable=false
"""


def listens():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", PORT + 50)) == 0


with CaseRun() as run:
    java = (
        "java",
        "-Xmx512m",
        "-XX:TieredStopAtLevel=1",
        "-cp",
        maven_libraries(ROOT / "lab/services/broker/pom.xml"),
    )
    settings = run.file("kafka.properties", BROKER.format(PORT + 50, PORT + 51, run.work / "kafka"))
    execute(
        *java, "kafka.tools.StorageTool", "format", "-t", "c2VydmljZXMtZXhhbXBsZQ", "-c", settings
    )
    run.processes.append(launch([*java, "kafka.Kafka", settings], run.work / "kafka.log"))
    program = run.build("kafka-queue")
    if not wait_for(listens, 60):
        give_up("the broker did not start")
    run.start("kafka-queue")
    code = run.judge(run.play(program)[0], [ASSUMED, GAP])
sys.exit(code)
