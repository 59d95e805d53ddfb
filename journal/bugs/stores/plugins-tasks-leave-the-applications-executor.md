# A plugin's task left the order of the application's executor (plugins-tasks-leave-the-applications-executor)

**Found by** a tester of [the fix for a journal's thread](journals-thread-orders-all-recoveries.md), which had caused it. A plugin gave a task to the application's own executor with one thread, and the next task there did not follow it: ten false reports in ten flows.

**Cause and fix.** All that a store had set up was exempt from that order. Now it is only on the thread that the store's actor runs on.

**Test.** The find.
