# A response that nobody read ordered its caller (unread-response-orders-the-caller)

**Found by** a tester.

**How it showed.** If the response was back before `HttpClient.sendAsync` returned, the step came after it: 53 of 60 races were missed with a stall of 60 ms, and 4 of 4,000 got a false report by chance.

**Cause.** The JDK ends that call with a `whenComplete` of its own. Any callback outside `java.`, `scala.` and the framework counted as the application's, and one that runs at once orders its caller.

**Fix.** A callback of the JDK or an I/O library, or of an unknown library that holds no object of the application's, orders its caller only if it has sent a message of the application's or has run one of its callbacks.
Who counts as the application elsewhere is unchanged, since such a callback may still be given a reply.

**Tests.** `unlisted-callback` in `LibrariesIT.strangersStayStrangers`, seen failing; `lab/finds/run unread-response-orders-the-caller`.

**Cost.** One look-up by class for each callback that runs inside a step.
