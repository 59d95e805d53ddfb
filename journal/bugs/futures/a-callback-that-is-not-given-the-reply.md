# A callback that was not given a reply added a receive of it, or took one away (admitted-18)

**Found by** the test of the limits that the manual admitted.

**How it showed.** A `thenRun` that only stopped a clock broke an at-most-once rule 20 times of 20. On an `allOf` it took the only receive from the callback that read the reply.

**Cause.** Every callback received the replies that its future had waited for.

**Fix.** A callback receives only the values that it is given. One that goes on to read the reply receives it then, and that receive causes what follows, since the reply led to the callback. Each callback of a `thenCombine` has arguments of its own, so none takes another's.

**Tests.** `UngivenReplyScenes` in `OrderIT`.

**Cost.** A reply that nobody is given or reads has no receive. An `allOf` holds the replies whose receive a rule names until it is read or dropped.
