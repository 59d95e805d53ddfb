# attic-5: a hook misses the copies of its method

**Found by** the test of the operator's tools.

**How it showed.** `Patterns.askWithReplyTo` failed at once for a stopped actor, and what followed was falsely reported.

**Cause.** Pekko 1.1 was compiled with inlining. Thirteen callers have a copy of the hooked `internalAsk`, among them `ActorFlow.ask`.

**Fix.** Every copy calls `recipientTerminatedException`, and gives the result to `Future.failed`. Those two are hooked, and matched by the exception's identity. Hooks on the callers would not do: some return a wrapper whose callback has run already.

**The same mistake elsewhere.** We searched the bytecode of Pekko 1.0.3, 1.1.5 and 1.7.0, Akka 2.6.21 and Pekko HTTP for methods that make all the calls of a hooked method, in order. That cannot find the copy of a method with fewer than two calls.

| Copy | Result |
|---|---|
| Java's `StashBuffer.forEach`, in 1.1.5 | A stashed message did not cause what was sent for it. Now hooked |
| `Source.fromFuture` and `fromCompletionStage`, in 1.1.5 | Harmless: the hook is for a shortcut that this release lacks |
| Java's `IncomingConnection.handleWithSyncHandler` and `handleWithAsyncHandler`, in Pekko HTTP 1.3.0 | They call `handleWith`, past `HttpHooks.Serve`. Now hooked |

**Test.** `askWithReplyToRefused` and `javasForEach` in `OrderIT`, and `lab/finds/run attic-5`.
