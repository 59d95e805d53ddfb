# tell-2: the page behind `causeline web` stayed with a removed monitor

**Found by** the examination of the clients.

**How it showed.** The monitor that the gateway had chosen was removed, and ran on. The page said "4 monitors down" for good, and listed no new report.

**Cause.** The client moves on when a read is refused, but `status` is never refused: it answers with a `problem`. That status stood still, so the page made no other read.

**Fix.** A status with a problem makes the client look for a current monitor, and ask that one. If there is none, it shows any monitor's view, as before.

**The first try failed.** It changed nothing on the page. The page asks for `status?`, with an empty query, and the gateway compared the whole address with `status`.
So the page had never had the status's own handling, which also answers when there is no majority. The gateway now compares the path.

**Cost.** While a monitor has a problem, each status costs one more probe of all monitors.

**Tests.** `ApiTest.thePagesStatusLeavesAMonitorThatIsNoLongerCurrent`, seen failing, and `lab/finds/run tell-2`, in a browser.
