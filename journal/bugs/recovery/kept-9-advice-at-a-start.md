# kept-9: a monitor that had just started advised `monitors recover`

**Found by** reading the fixes of release 0.3.0. Shown by a test on real ledgers.

**Cause.** A new process is slow to connect, and a voter that had not answered yet counted as down. Only a monitor that had once had a leader was patient.

**Fix.** While a voter is silent in the first 5 s of asking, the monitor says that it is starting.

**Test.** `RecoveryTest.aMonitorThatHasJustStartedAdvisesNoRecovery`. **Cost.** In a real outage the advice comes 5 s later. The command works at once.
