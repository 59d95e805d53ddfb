# A library's timer ordered flows that shared nothing (sleeping-fibers-hide-races)

**Found by** a tester, for `ZIO.sleep`. A review suspected Reactor, RxJava and any library's `Timer`, and the generated test showed those and Mutiny.

**How it showed.** None of ten races between two sleeping fibers was reported, and `must not be preceded by` had ten false reports.

**Cause.** A pool of one thread ordered its tasks unless the JDK or a listed I/O library had made it.

**Fix.** [Its maker decides](../../decisions/whose-code-it-is.md), and a maker that is on no list is not thereby the application.

**Tests.** `LibrariesIT.strangersStayStrangers`, seen failing; `lab/finds/run sleeping-fibers-hide-races`.

**Cost.** Behind a one-thread pool of an unknown library, a verdict that depends on the order of its tasks is a gap.
