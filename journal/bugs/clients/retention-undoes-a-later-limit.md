# retention-undoes-a-later-limit: a slow `retention` put back a limit that deletes reports

**Found by** a tester.

**How it showed.** `retention --gaps 30d` read all four limits, and wrote them back after another had lifted one.

**Cause.** The basis was fetched after the read.

**Fix.** Every command that changes something takes its basis before its first read, so `rules apply` cannot print the difference to a text that is gone, either.

**Tests.** `EveryRouteTest.aCommandsChangeDoesNotUndoOneThatCameAfterItsRead`, and `lab/finds/run retention-undoes-a-later-limit`.
