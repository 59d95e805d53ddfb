# apps-4: a `fallbackTo` that never fell back doubled the reply

**Found by** the examination of the clients and connectors. It is agent-12 in another combinator.

**How it showed.** `(payment ? Capture).fallbackTo(other).pipeTo(self)` recorded two receives of one `Ack`: 10 false reports of 10 under an at-most-once rule.

**Cause.** On success, `fallbackTo` is a `transformWith` whose function returns the future that it follows. The agent took that for transport only if the function was the framework's.

**Fix.** Scala's own functions count too, unless they hold one of the application's.

**Test.** `lab/finds/run apps-4`, which CI repeats. It exits 1 without the fix.

**Cost.** None that was measured.
