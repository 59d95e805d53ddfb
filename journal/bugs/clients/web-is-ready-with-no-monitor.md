# web-is-ready-with-no-monitor: `web` answered `HEAD ready` with 200 while every monitor was down

**Found by** a tester.

**How it showed.** It did so with no sign-in, too.

**Cause.** Javalin answers `HEAD` by itself wherever there is a `GET`. Only the monitors' own API guarded against that.

**Fix.** `WebServer` refuses `HEAD` for all three servers, `/metrics` included, and each serves it for `ready` as it does a `GET`.

**Tests.** `EveryRouteTest`, and `lab/finds/run web-is-ready-with-no-monitor`.
