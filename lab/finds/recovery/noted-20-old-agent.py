#!/usr/bin/env python3
"""An agent of 0.6.0 must not pass for complete, since it has every bug that was fixed since.

It runs the case of admitted-4, whose sends that agent neither records nor declares as lost.
Each verdict must be right or under a gap. CONTROL=1 uses the present agent.
"""

import re
import sys

sys.dont_write_bytecode = True
sys.path += ["lab/finds/actors"]
from runner import GAP, CaseRun, play, wait_until_checked

from harness.builds import build_release
from harness.script import CONTROL

with CaseRun() as run:
    program = run.build("own-envelope")
    old = None if CONTROL else build_release("0.6.0", run.work)
    run.start("own-envelope")
    flag = run.causeline("agent-flag").strip()
    if old:
        flag = re.sub(r"-javaagent:[^=]+", f"-javaagent:{old}/causeline-agent.jar", flag)
    expected = play("program", program, flag)[0]
    wait_until_checked(run)
    code = run.judge(expected, [GAP])
sys.exit(code)
