# A monitor without the optimiser ran out of room for code

**Found by** CI. `TraceIT` waited for three minutes with three monitors left. The find `teams` lost its leader in the same run.

**Cause.** [Compiling sooner](../../decisions/a-steady-load.md) made more code. Those tests turn the optimiser off, as a user's `JAVA_TOOL_OPTIONS` may, and the JVM then reserves 48 MB for code in place of 240.
In three further runs of `TraceIT`, three monitors filled that within a minute, and one threw `VirtualMachineError: Out of space in CodeCache for adapters`. Those runs passed all the same, and CI's logs were gone, so this is the likely cause there and not a proved one.
It may also be what ended [a monitor under Braid](../../decisions/testers-of-0.8.0.md).

We first suspected the feed's new notices, and then the log's larger memory. Nine runs of the failing step alone all passed, since those monitors had done too little to fill the cache.

**Fix.** `monitor.options` names the size. With the optimiser on, a monitor had 90 MB of code after a minute of mixed work.

**Test.** `MonitorOptionsTest`.
