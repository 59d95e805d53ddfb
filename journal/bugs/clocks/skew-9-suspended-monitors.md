# Cluster time stands still while the monitors' machine is suspended (skew-9)

**Found by** a run of the known issue oracle-1-adrift on real processes.

**How it showed.** Three monitors were suspended for 30 s. Cluster time stayed 30 s behind, no gap told of the outage, and a later violation in a JVM that had run on got no report.

**Cause.** Linux's monotonic clock does not count a suspend.

**Fix.** A monitor's clock is now an `ElapsedTime`. When the wall clock leaps, it reads `/proc/uptime`, which counts a suspend and no step. It adds what both have gained. A suspend is then like a pause of the processes.
To poll the uptime would leave the first moments after the suspend with the old time.

**Tests.** `ElapsedTimeTest`, and `lab/finds/run skew-9`, seen failing.

**Cost.** Each reading of the time also reads the wall clock. An application that is suspended with its monitors, as on a laptop, now has a gap for that time.

**What remains (oracle-1-adrift).** A step that sets the wall clocks right [cannot be told](../../decisions/what-clocks-cannot-tell.md) from one that sets them wrong.
