# A pool of connections turned true races into suspects (housekeeping-made-suspects)

**Found by** the CI's `services-1b`, `-1c`, `-1e` and `services-late-callback`, after [the change for unknown libraries](../../decisions/whose-code-it-is.md).

**How it showed.** `lab/services/run projection` gave between 0 and 16 reports where 34 are due. The rest were suspects: "the order of two events could not be found".

**Cause.** HikariCP fills its pool by tasks on an executor with one thread. Both new doubts gave those tasks an unknown past. With either switched off the suspects stayed, and with both off there were none.
Looks, the pools' loops and the libraries' callbacks were each ruled out in the same way.

**Not understood.** We found no path from those tasks to the two events. So an unknown past may cost verdicts on its node even where it is in the past of neither. That was not traced in the engine.

**Fix.** Only a task that was made with an object of the application's or a future gets either doubt. A library's housekeeping is as it was in 0.8.0.

**Tests.** Those four finds. `LibrariesIT.strangersStayStrangers` and `okhttp-queue` keep the doubts.

**Cost.** A queued task that reaches the application only through a mutable field or a collection keeps its giver's past.
