# chore-6: the witness's wait ran on through an outage

**Found by** the test of upkeep.

**How it showed.** A container was restarted just before the monitors went down. At their return the witness ended its node before the successor had shipped it. None of 20 violations was reported.

**Cause.** The wait for a successor went by the clock, though nobody can ship without monitors.

**Fix.** A look that fails, or finds the monitors not ready, begins every wait again. Only the pauses between looks count, so a call that hangs through a pause of the monitors uses none of it up.

**Cost.** A node's gap closes one wait after the last outage.

**Tests.** `WitnessTest.anOutageOfTheMonitorsBeginsThatTimeAgain`, and `lab/finds/run chore-6`.
