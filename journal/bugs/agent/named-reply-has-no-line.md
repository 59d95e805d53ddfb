# named-reply-has-no-line: a named send had no line if its message's function sent something

**Found by** a tester.

**How it showed.** With a `thenReply` whose function also told an actor, 10 of 10 reports had no `source`. Nor had the sends of `watchWith` and of a typed receive timeout.

**Cause.** The line lies in one field for each thread, and an inner call or callback cleared it. An ask's function did the same. The other two calls were not marked.

**Fix.** An inner call or callback puts the outer line back, one level deep. An actor keeps the line of its timeout, and of each watch whose message a rule names.

**Tests.** `SourceLinesIT`, and `lab/finds/run named-reply-has-no-line`.

**Cost.** A load and a store around each marked call and each callback.
