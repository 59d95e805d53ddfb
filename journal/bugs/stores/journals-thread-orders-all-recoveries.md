# A journal plugin's thread ordered all persistent actors (journals-thread-orders-all-recoveries)

**Found by** a tester. 0.8.0 has it too.

**How it showed.** With a plugin outside the framework's packages that runs its futures on its own dispatcher, ten of ten races between unrelated persistent actors were missed.

**Cause.** The default dispatcher of plugins is pinned. So the plugin's futures were tasks of an executor with one thread, and each followed all earlier requests. The contract says that the journal orders nothing.

**Fix.** A continuation that works for a store's request neither follows such an executor's tasks nor is followed by them, on the thread of the store's own actor. [At first that held on any executor](plugins-tasks-leave-the-applications-executor.md).

**Tests.** The hop `journal` in `LibrariesIT.strangersStayStrangers`, and the find.
