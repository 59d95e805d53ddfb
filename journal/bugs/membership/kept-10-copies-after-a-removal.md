# kept-10: after `monitors remove`, records kept only two copies

**Found by** reading the [fix of history-9](history-9-steady-too-soon.md). Shown in the simulation.

**How it showed.** After a removal nothing was fetched, and the cluster counted as steady.

**Cause.** The archive's repair and the refill of recent records counted copies again only when a further monitor was heard.

**Fix.** Both also start again when a monitor that they have heard is no longer a member.

**Test.** `SingleFaultsTest.theCopiesOfARemovedMonitorAreMadeAgain`. **Cost.** After a removal the cluster is steady only once the copies are made.
