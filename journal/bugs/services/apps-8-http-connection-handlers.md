# apps-8: requests to a handler of one connection were put in order

**Found by** the examination of the clients and connectors.

**How it showed.** With `connectionSource()` and `handleWithSyncHandler` or `handleWithAsyncHandler`, 20 of 20 races between two requests were missed, with no gap.

**Cause.** The hook's comment said that every way to serve a function passes `bindAndHandleAsync`. These two make their own `map` and `mapAsync`, so the handler ran as the connection's interpreter.

**Fix.** The same hook is on both.

**Test.** `lab/finds/run apps-8`, which CI repeats. It exits 1 without the fix.

**Cost.** Such a request costs what one under `bind` does.
