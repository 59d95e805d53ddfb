# The stop of an entity that ignores its stop message was not the request's (the rest of guest-4)

**Found by** reading, after the fix of guest-4.

**How it showed.** The entity's end counted as caused by its own last step, and not by the step that asked the region to shut down.

**Cause.** The shard's stopper ends such an entity from a timer, and a relay's timers have no past.

**Fix.** The stopper's timers keep the past of its request. It lives for that one request, so they keep nothing alive for long.

**Cost.** A few records for each shard that shuts down.

**Test.** `AnswersIT.anEntityThatIgnoresItsStopMessageIsStoppedForTheRequest`, seen failing.
