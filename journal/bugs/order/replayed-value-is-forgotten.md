# A replayed value did not order the step that subscribed (replayed-value-is-forgotten)

**Found by** a tester. A step subscribed to a subject that had the ack, kept what it was given in a variable, and released. 20 of 20 such flows were reported. 0.8.0 has it too.

**Cause.** What a library's method reads is dropped from its caller's past if it returns nothing. But it had told the caller, through the caller's own function.

**Fix.** When a subscriber that this very turn has made calls its `Consumer`, what has been read so far stays. These flows are now gaps, as the manual says of subjects.
To keep it for every subscriber would give an unknown past to each actor that emits into a shared sink.

**Tests.** `joins-replayed-*`, and the find.
