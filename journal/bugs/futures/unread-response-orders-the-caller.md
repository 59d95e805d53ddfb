# A response that nobody read ordered its caller (unread-response-orders-the-caller)

**Found by** a tester.

**How it showed.** If the response was back before `HttpClient.sendAsync` returned, the step came after it: 53 of 60 races were missed with a stall of 60 ms, and 4 of 4,000 got a false report by chance.

**Cause.** The JDK ends that call with a `whenComplete` of its own. Any callback outside `java.`, `scala.` and the framework counted as the application's, and one that runs at once orders its caller.

**Fix.** A callback of the JDK or a listed I/O library orders its caller only if it has sent a message of the application's or has run one of its callbacks.
Who counts as the application elsewhere is unchanged, since such a callback may still be given a reply.

**A wrong guess** (adapter-of-a-done-future-loses-it). At first the same held for an unknown library's callback that had no object of the application's. A tester showed Spring's adapter, which keeps the result
and hands it out a moment later: 10 false reports in 10 flows. Nothing tells that from a metric, and an unknown past would cost each such actor its reports. So those order their caller, as they always did.

**Tests.** `librarysCallback` in `LibrariesIT.strangersStayStrangers`, seen failing; `lab/finds/run unread-response-orders-the-caller adapter-of-a-done-future-loses-it`.

**Cost.** One look-up by class for each callback that runs inside a step.
