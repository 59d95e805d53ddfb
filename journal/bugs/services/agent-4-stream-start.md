# What a stream sent while it started was reported (agent-4)

Found by the examination of the agent. `Source.future(ask).runForeach(release)` was reported under `must be caused by` whenever the reply was there before the stream had started.

**Cause.** Causes are unknown through a stream's interpreter, but the engine applied that only to its steps. The interpreter runs its first elements in its set-up. There the spawn
passed for the only cause, and the chain for complete.

**Fix.** An interpreter's start hides causes as its steps do.

**Test.** `WaitTest.whatAStreamPollsWhileItStartsMayCauseItsSends`.

**Cost.** A send from a stream's set-up that the spawning step did cause was held before, and is now unchecked, as it always was if the element came a moment later. No format changed.
