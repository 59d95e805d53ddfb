# gate-passes-a-test-that-waited: the gate passed a broken rule whose test had ended another actor system

**Found by** a tester.

**How it showed.** A test ended a second actor system, and waited 6 s for a window of 2 s. The gate printed `NOT JUDGED` and `PASSED`.

**Cause.** Ending any system counted as the test's end, and any end under the test's name counted, even that of an earlier run. And `NOT JUDGED` passed, though the help says that every rule must hold.

**Fix.** Only the real end counts, of the run that had begun by the trigger, and of every test behind it. `NOT JUDGED` fails the gate unless `--allow-not-judged` is given.
The same function took a `must cause 2 of` with one of its events for a violation. That is now `NOT JUDGED` too.

**Cost.** A teardown that outlasts the window is now a violation, where it was `NOT JUDGED`. We weighed taking the end of a JVM's last system for the test's, but a test whose server runs in another JVM does just that and waits on.

**Tests.** `GateTestsIT`, and `lab/finds/run gate-passes-a-test-that-waited gate-names-no-test`.
