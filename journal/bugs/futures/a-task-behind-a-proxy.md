# A task that is a dynamic proxy became a root (jvm-4)

**Found by** the test of the agent inside real JVMs.

**How it showed.** 30 false reports of 30, on a thread pool, a fork-join pool and the dispatcher.

**Cause.** A proxy's name begins with `jdk.`, so it passed for one of the JDK's own tasks.

**Fix.** A class of a dynamic module is the application's. `Proxy.isProxyClass` would miss the proxies that later JDKs make for method handles.

**Tests.** The scenes `proxyOn...` in `OrderIT`.

**Cost.** None.
