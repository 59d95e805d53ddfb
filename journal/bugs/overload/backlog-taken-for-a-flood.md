# A backlog was taken for a flood

**How it showed.** On starved monitors, gaps said that a rule was "broken too often", at a rate far below the allowance of 300 reports a second.

**Cause.** A clause's allowance goes by the latest time of the run that any partition has reached. While some partitions worked off a backlog and the others waited, all the backlog's violations were charged to that one moment.
It was found by reading, and then shown in a test. The run that had those gaps was not kept.

**Fix.** Partitions that are over 3 s behind the foremost have a second allowance, with its own clock. So a true flood gets at most twice as many reports while they are apart.

An allowance for each partition would give a flood on one hot key a sixtieth of what it has.

**Test.** `FloodTest.aBacklogOfSomePartitionsIsNoFlood`.
