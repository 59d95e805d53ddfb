# A suspect is cleared while its match is open (ordeal-4)

**Found by** the test of the core under faults, in a random run with slow handlers that stash.

**How it showed.** The step that would close a window ran for 10 s, and then stashed its message. The feed called the suspect `cleared`, which means that it is no violation. The next step gave a report with the same id. It takes no fault, and showed in both runs of its script. With a handler of 2 s there was only the report.

**Cause.** `OutcomeWait.end` clears the suspects once the trigger is in no doubt, which is also true of an open match. This was read from the code.

**State.** Open. `lab/finds/run ordeal-4` shows it.
