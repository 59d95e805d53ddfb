# tide-3: a restarted JVM's answer does not follow the ends in its predecessor

**Found by** the test that checks clients' records under faults.

**How it showed.** Twenty actors stopped, and their JVM was replaced at the same address. `Identify` then found them gone, and all 20 finders were falsely reported.

**Cause.** An agent knew only its own JVM's ends, and the codes of paths differed between JVMs.

**Fix.** A system with remoting records its ends by [whole paths](../../decisions/whole-paths.md), under its address. When it has no actor for a peer's message, or for a reference with a uid, the monitors look for that path among the ends from before it took its port.

**Test.** `lab/finds/run tide-3`: all 20 hold.
