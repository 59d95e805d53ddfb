# set-admin-names-any-author: a set's admin could name anybody as a change's author

**Found by** a tester.

**How it showed.** With the header `Causeline-For: bob`, Ada's change was recorded as `"by": "bob", "via": "ada"`.

**Cause.** Every caller was believed.

**Fix.** Only an admin's credential may send it, as `web --oidc` does. Others get 403.

**Tests.** `EveryRouteTest`, and `lab/finds/run set-admin-names-any-author`.
