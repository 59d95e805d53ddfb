# web-ignores-the-basis: `web --oidc` dropped its caller's basis

**Found by** a tester.

**How it showed.** The same request, sent again, switched the fleet off after an acknowledged `on fleet`.

**Cause.** The gateway took a fresh basis for each request.

**Fix.** It passes its caller's on unchanged, also when it moves to another monitor. The page's own buttons send one too.

**Tests.** `EveryRouteTest`, and `lab/finds/run web-ignores-the-basis`.
