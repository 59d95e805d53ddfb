# agent-17b: the agent's process outlived a `SIGTERM`

**Found by** the review of [agent-17's fix](agent-17-child-wait.md). A supervisor that ends a JVM's children first would wait for ever.

**Cause.** The process ignored the signal, because Ctrl-C and systemd send it to both processes, and a slow shutdown must not get a gap. We had thought that the two cases look alike.

**Fix.** They differ in the application's JVM. Three seconds after its signal, the process tells the application. That ends it, unless it has had a signal itself or is shutting down.
Looking only for a shutdown would not do: an application with a handler of its own may work for long before it exits. So a hook notes each signal that the JVM dispatches.

**Cost.** A signal to the process alone now costs what killing it does: a gap until its successor has joined. A supervisor that waits until no child at all is left finds that successor.
A JVM runs its shutdown hooks once, so a process that has been spared ignores later signals.

**Tests.** `ShipperTest.aSignalToTheProcessAloneEndsIt`, and `lab/finds/run agent-17b`.
