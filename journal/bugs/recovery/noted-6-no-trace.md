# A JVM with no spool folder that never reaches a monitor is missed (noted-6, open)

**Found by** reading the manual's limits. `lab/finds/run noted-6` shows it.

**Why no fix is possible.** Take a container with its own `/dev/shm` and no volume, whose packets to the monitors are dropped. It starts, breaks a rule and is removed. In a second run it never starts.
Afterwards every monitor has had the same bytes, and every file that an agent can reach is the same. The first run needs a gap. The second is healthy, and must have none.
To make the application wait for a monitor would break the promise that it is undisturbed.
