# `unless` ignored a writer with no agent

**Found by** a tester of 0.8.0.

**How it showed.** An account took Pay on a monitored JVM, Close on one with no agent, and Release on the first again. `must not be preceded by Pay unless Close between` gave 20 false reports of 20, and the form with `must` counted all as held.

**Cause.** `RelationCounter` had its own list of reasons to doubt, which lacked the writer that a recovery has shown.

**Fix.** [One list of reasons](../../decisions/blindspots.md) serves every form of rule. The same fix covers the end of a history and windows of steps, which a review had suspected and which were wrong too.

**Test.** `BlindspotsTest`, and the find of this name.

**Cost.** More unchecked triggers beside such a JVM, and none in a healthy run.
