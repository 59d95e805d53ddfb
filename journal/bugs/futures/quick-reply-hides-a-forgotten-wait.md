# A quick reply to `context.ask` hid a forgotten wait (quick-reply-hides-a-forgotten-wait)

**Found by** a tester. 0.8.0 has it too.

**How it showed.** A typed actor asks, and releases in the same step. If the reply was back before `pipeToSelf` set its callback, the release was held: 6% of plain `context.ask` flows, and all with some work in between. Whoever completed a piped promise also came after the actor that had piped it.

**Cause.** The framework's callback holds the application's function, so it counted as a callback of the application's that runs at once, which the rest of the step follows. But it only sends that function on, to run in a later step.

**Fix.** A callback of the framework's that has sent a message to be adapted does not order its caller.

**Tests.** `pipedToSelfInStep` in `OrderIT`, and the find.
