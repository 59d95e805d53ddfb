# One stashed command made every later kill hide orders

**Found by** the fix of the same for classic actors.

**How it showed.** If a typed persistent actor of a JVM had ever had a command while it awaited its journal, a missing order around that container's kill gave only a suspect.

**Cause.** Such a step is not written before the framework has stashed its message. The flag that says so was never lowered.

**Fix.** The ring's segment counts the steps that are owed at this moment, as it does for replies in hand.

**Cost.** Two atomic changes of one shared word for each such command. They were not timed.

**Test.** `OpeningTest.aLaterKillDoesNot`.
