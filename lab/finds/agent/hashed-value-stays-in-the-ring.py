#!/usr/bin/env python3
"""Under `hash field`, the plain values stay in the agent's shared file, which outlives a kill.

A second after they were sent, the file must hold none of them. With CONTROL=1 nothing is hashed, and the file
must hold them, which shows that this script can find them there.

With `killed`, the JVM and the agent's process are killed before that has read the values, as with a container.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, wait_for
from harness.setups.programs import ProgramRun

RULES = """rule paid {
  when Dock sends Release(k: k)
  must be preceded by Payment sends Ack(k: k) within 2s
}
"""
IS_KILLED = "killed" in sys.argv
CARDS = [f"card-4111-{number:04}" for number in range(20)]

with ProgramRun(RULES if CONTROL else "hash field k\n" + RULES, "Quay.java") as run:
    quay = run.start("quay", "Quay")
    quay.wait_for("READY")
    time.sleep(4)
    if IS_KILLED:
        os.kill(quay.agent_pid(), signal.SIGSTOP)
    quay.tell("\n".join(f"unpaid {card}" for card in CARDS))
    if not IS_KILLED and not wait_for(lambda: len(run.read("reports")) == len(CARDS), 30):
        give_up("the violations were not reported")
    time.sleep(1)
    mapped = Path(f"/proc/{quay.process.pid}/maps").read_text().split()
    file = Path(next(it for it in mapped if it.endswith(".ring")))
    if IS_KILLED:
        quay.signal(signal.SIGKILL)
        quay.process.wait()
    ring = file.read_bytes()
    if IS_KILLED:
        file.unlink()
clear = sum(card.encode() in ring for card in CARDS)
print(f"{clear} of {len(CARDS)} values lie in the clear in the shared file")
sys.exit(0 if clear == (len(CARDS) if CONTROL else 0) else 1)
