# A log line that reached an application's actor was taken for a root (jvm-9)

**Found by** the test of the agent inside real JVMs.

**How it showed.** An actor that paged for each warning gave 20 false reports of 20.

**Cause.** A log line was stamped as having no past.

**Fix.** Its past is unknown if its writer has one. An exact stamp was ruled out: it would make logging a send, so a handler that logs and then stashes would take a step.
The first form did this for all of the log's messages. The reply to `InitializeLogger` then gave `main` an unknown past, and with it every root of that thread.

**Tests.** `OrderIT.theRunsOfATaskThatARootAndAStepHaveQueuedAreNeitherOnes` has the listener.

**Cost.** A verdict that depends on what came before a log line is a gap.
