#!/usr/bin/env python3
"""On JDK 21.0.2, joining a virtual thread orders nothing: false reports and silent misses.

Promise: the application's JDK may be "17 or later" (README.md). For a thread, "virtual or not", Thread.join is a
read of its result (recording.md, Threads and waits).
Situation: a step starts a virtual thread that sends the Ack, joins it, and sends the Release.
Control: CONTROL=1 starts a platform thread.
It needs EARLY_JDK_21, the home of JDK 21.0.2. JDK 21.0.10 does not show it.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import BOTH_WAYS, Run, use_jdk

use_jdk("EARLY_JDK_21", "JDK 21.0.2")
with Run("VirtualJoin", BOTH_WAYS) as run:
    code = run.verdicts()
sys.exit(code)
