# link-with-a-token-logs-out: a link with a wrong token locked a browser out of the page

**Found by** a tester, as a lead.

**How it showed.** After `#token=x`, every request was refused until the right address was opened again. Under `web --oidc` there is no such address.

**Cause.** The page stored any token that it was given.

**Fix.** It first asks `web` whether the token is right, and drops a stored one at a 401.

**Tests.** In `web/test/keeping.js`: "a link with a wrong token logs nobody out".
