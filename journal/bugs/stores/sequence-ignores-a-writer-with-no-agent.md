# The events before a `then` ignored a writer with no agent

**Found by** a tester of 0.8.0.

**How it showed.** `when Release must not be preceded by Pay` had 20 triggers unchecked. `never Pay then Release`, which says the same, had no trigger and no gap.

**Cause.** `Trials` had its own list of reasons to doubt, which lacked that writer.

**Fix.** [One list of reasons](../../decisions/blindspots.md) serves every form of rule.

**Test.** `BlindspotsTest`, and the find of this name.
