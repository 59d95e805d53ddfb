# A library's worker was taken for the actor that first used the library (admitted-16)

**Found by** the test of the limits that the manual admitted.

**How it showed.** With the LMAX Disruptor, 20 false reports of 20 in the worker's first second.

**Cause.** Any library that was not listed counted as the application.

**Fix.** A thread is surely its starter's task only if `OwnCode` knows the class that starts it: that shares its jar and its root package with an actor, or with the maker of an actor system. Any other thread is in doubt from its start, as every thread is after a second.
The jar alone would trust every library in a fat jar, and the package alone a company's own library.

**Tests.** `librarysThread` and `ownThreadIsCaused` in `OrderIT`.

**Cost.** If a module of the application that has no actor starts a thread, verdicts on who sent or caused that thread's messages are gaps. Its order is kept.

**Left.** A library's loop that is given to a pool as a task is still its giver's for a second. Nothing tells it from a library's wrapper around the application's task.
