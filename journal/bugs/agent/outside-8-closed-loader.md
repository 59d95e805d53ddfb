# outside-8: an application in a loader that shares only the JDK's packages was a gap

**Found by** the test of libraries and set-ups outside the usual ones.

**How it showed.** 5 of 5 violations were unchecked, and the agent printed a `ClassNotFoundException` for each class.

**Cause.** Woven code finds the agent through its own class's loader, which hid it.

**Fix.** If `ClassLoader.loadClass(String)` finds no class of one of the agent's names, it takes that from the boot loader (`ClosedLoaders`). Every other answer stays.
Rewriting only the loader that hides the agent was rejected, unbuilt: it is met inside a transformer, where no other class can be rewritten.

**Cost.** One more of the JDK's classes is rewritten at the start. That was not measured.

**Left.** A loader that overrides that very method, and hides the agent, is still a gap and says so.

**Test.** `LocalLinksIT`, whose private loader now hides the agent, seen failing; `lab/finds/run outside-8`.
