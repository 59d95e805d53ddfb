# bearer-token-without-expiry: a token with `exp: null`, or just expired, was accepted

**Found by** a tester, as a lead.

**How it showed.** `web --oidc` took a signed token whose expiry was null, and one that had expired 30 s before.

**Cause.** The library checks only that the claim is present, and allows a minute for clocks.

**Fix.** A program's token needs an expiry that has not passed.

**Tests.** `TeamGatewayTest.aProgramsTokenGetsNoGrace`.
