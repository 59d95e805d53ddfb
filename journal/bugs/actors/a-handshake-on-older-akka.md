# A handshake on Akka 2.6.8 gave a gap

**Found by** an examination's lead, which `RollingIT` confirmed on that release.

**How it showed.** The node declared the loss "a hook failed with java.lang.IndexOutOfBoundsException" as peers shook hands.

**Cause.** Artery copies a handshake for each inbound lane. That release's copy is big-endian, and frames are little-endian, so `StampEntry.read` took a wrong length for the metadata.

**Fix.** It reads such a frame through a little-endian view.

**Tests.** `StampEntryTest`, seen failing. `RollingIT` failed with the jars of Akka 2.6.8 and now passes. The rest of the matrix was not run on that release, so it stays untested.
