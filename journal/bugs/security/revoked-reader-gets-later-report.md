# revoked-reader-gets-later-report: a revoked reader got a report that was made after the revocation

**Found by** a tester.

**How it showed.** A `changes?waitMs=20000` that was waiting got the whole report of a violation a second after `revoke` was acknowledged.

**Cause.** Revocation was checked once, before the request waited. Only streams checked again, and they did so before they read.

**Fix.** `WebServer` checks again after every read's handler, and a stream before each write. So no route can forget it. Under `web --oidc` the same check asks for the session, since a waiting request also outlasted a sign-out.
A change is not checked again: the ledger checks its author, and its answer must say what it did.

**Cost.** One look-up in a set for each read, and under `web --oidc` a second check of a bearer token.

**Tests.** `EveryRouteTest`, `TeamGatewayTest.aRequestThatWaitsDoesNotOutlastItsSession`, and `lab/finds/run revoked-reader-gets-later-report`.
