# Pekko's builds for Scala 3 are never recorded (late-2)

**Found by** the tester of the clients, as a lead.

**How it showed.** A JVM with Pekko 1.1.5 for Scala 3 says that `ActorCell` has no method `sendMessage`, and is a gap. 0.2.0 and 0.3.0 do the same.
The manual called such builds untested, and recorded if they pass the probe. None can.

**Cause.** Scala 3 marks the methods that a class takes from a trait as bridges. `Site` passes over bridges, so that no call is hooked twice.

**Not changed.** To hook those methods is a small change, but would let the whole build through the probe. The optional hooks, and the tests for
whose code a function is, could then differ unnoticed, and give wrong answers where there is now a gap. That needs `agent/matrix` on Scala 3,
and we could not get its builds of sharding and persistence. The manual now says that these builds are not recorded.
