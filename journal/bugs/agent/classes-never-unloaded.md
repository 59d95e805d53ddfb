# The agent kept every class that it had met (jvm-2)

**Found by** the test of the agent in the JVM.

**How it showed.** 500 of 500 dropped class loaders stayed alive. With 64 MB of metaspace, the JVM died after 6,500 of 30,000 jobs.

**Cause.** About 50 caches held classes strongly, and only a new copy of the framework cleared some of them. `ClassTable` also copied itself for each new class.

**Fix.** A cache holds only a [lasting class](../../decisions/classes-that-come-and-go.md). Any other holds its own entries. `ClassTable` grows by doubling.
The map of actors' roles, the forecasts of set-ups and the queue of sightings held classes too.

**Wrong guess.** With the tables mended, 193 of 200 loaders were still alive. The queue of sightings, which is emptied once a second, had them.

**Test.** `ReleasingIT.aPlugInsClassesAreRecordedAndThenUnloaded` uses a plug-in's classes as task, callback, message, field, actor and part of a set-up.

**Cost.** A message of a plug-in's class takes the general path. Since classes can now come for ever, the ring's 4,194,304 numbers for a role and class can run out under one version of the rules. A hook then fails, which is a declared loss.
