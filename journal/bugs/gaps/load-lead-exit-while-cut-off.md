# A JVM that exited while it was cut off stayed silent

**Found by** the examination of the cluster under load, as a lead. A JVM with no `spool` folder exited during a cut, which healed 8 s later. Its gap stayed open.

**Cause.** A sender that found every monitor down gave up at once, so as not to hold up the exit. That is from the time when it ran inside the application. Its own process holds nothing up, and left with the last records and the goodbye.

**Fix.** The process goes on trying for its 15 s. It writes its spool file first, in case it is killed meanwhile. If the monitors then disown it, it ends, since they may be another cluster's.

**Tests.** `ShipperTest.anExitWithinAShortOutageIsToldAfterIt`, seen failing, and `aProcessThatOutstaysItsApplicationDoesNotJoinAnew`. The examination's random run was not repeated.

**Cost.** While every monitor is down, an exit takes the whole 450 ms that the application waits for the process, which then stays for 15 s. A longer outage still needs `spool`, or `causeline nodes gone`.
