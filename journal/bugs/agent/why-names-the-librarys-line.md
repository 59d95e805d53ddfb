# `why` named a line of cats-effect's run loop (why-names-the-librarys-line)

**Found by** a tester.

**How it showed.** "The fork is where Shipment sent Ack, at IOFiber.scala:278", in 10 reports of 10.

**Cause.** For a send in a helper, a report prefers the line of the helper's caller. Any class that was not on one of three lists counted as such a caller.

**Fix.** There is one list (`Libraries`), and a caller must lie in a root package of the application's, or in the helper's. So an unlisted library that calls back is not named either.

**Tests.** `lab/finds/run why-names-the-librarys-line`, seen failing.

**Cost.** A caller in a root package that has no actor is not named. The send's own line is.
