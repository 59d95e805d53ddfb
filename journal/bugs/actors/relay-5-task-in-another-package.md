# relay-5: the application's own task was in doubt if its root package had no actor

**Found by** the test of the fixes to routers, tasks and envelopes, one of which brought it.

**How it showed.** With Play's layout, 10 of 10 verdicts on causes were unchecked.

**Cause.** Only the root packages of actors counted as the application's.

**Fix.** So does a task whose class, or the class around it, has a member that names a class of the application's or of the framework's. The same jar was rejected as a sign, since a fat jar holds the libraries too.

**Cost.** A loop of a library that is written for the framework counts as its giver's again. An application's class that names neither stays in doubt.

**Test.** `taskInAnotherPackage` in `OrderIT`, seen failing; `lab/finds/run relay-5`.
