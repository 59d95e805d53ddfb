# tell-7b: `gate` passed although a JVM with no agent broke a rule

**Found by** a reading of the journal.

**How it showed.** A script ran a second JVM under `env -u JAVA_TOOL_OPTIONS`. It broke the rule, and the gate passed. So it did for a JVM in a sandbox with neither the network nor the gate's folder.

**Cause.** The gate took a JVM that had left no trace for one that had never run.

**Fix.** It looks at the command's processes every 50 ms. A JVM that lacks the gate's options and has a jar of Pekko or Akka open fails the gate.
An agent that cannot sign the roll starts a thread whose name `/proc` shows, and so is counted like one that signed.

**Two wrong guesses had kept it open.** A compiler has those jars open too, but it inherits the options, and its agent shows that it has no actor system. And a short JVM could be missed, but none starts an actor system in 50 ms.

**Cost.** A build that clears the environment of a compiler with Pekko on its class path now fails the gate, and is told to pass the variable on. The looks' processor time was not measured.

**What no gate can see.** A process that another daemon starts bears none of the command's marks, and another user's files cannot be listed. A gate that is paused for a JVM's whole life misses it too.

**Tests.** `GateIT.failsOnAJvmWithNoAgentAndOnOneThatReachesNeitherMonitorNorFolder`, and `lab/finds/run tell-7b`.
