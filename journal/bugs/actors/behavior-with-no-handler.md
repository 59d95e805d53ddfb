# An actor with no handler gave all rules a gap (behavior-with-no-handler)

**Found by** following a tester's lead: one program always had a gap for an actor whose kind could not be told. The tester suspected `Behaviors.empty` after a set-up or an unstash, and `context.delegate`.

**That guess was wrong.** Of 33 shapes of behavior, all with those three had no gap. Four had one: a Java builder with no case, `PartialFunction.empty` for messages or for signals, and a `Map` as the handler. The tester's program was not kept.

**Cause.** A behavior that shows no class of the application's had no kind, unless it was one of the framework's idle ones.

**Fix.** The first three run no code, and now count as idle. A `Map` can lead to any behavior, so it keeps [its gap](../../../docs/recording.md#kinds-that-are-hard-to-tell).

**Test.** The find.
