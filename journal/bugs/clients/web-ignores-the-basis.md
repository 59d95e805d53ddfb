# web-ignores-the-basis: `web --oidc` dropped its caller's basis

**Found by** a tester.

**How it showed.** The same request, sent again, switched the fleet off after an acknowledged `on fleet`.

**Cause.** The gateway took a fresh basis for each request.

**Fix.** It passes its caller's on unchanged, also when it moves to another monitor. The page's own buttons send one too.

At first a caller with no basis still got a fresh one, since 0.8.0 had allowed that. But such a request, held up in a proxy, undoes other people's later changes, as in [history-1d](../ledger/history-1d-change-with-no-basis.md). It now gets 428, as from a monitor, and the changelog has the step.

**Tests.** `TeamGatewayTest`, `EveryRouteTest`, and `lab/finds/run web-ignores-the-basis`.
