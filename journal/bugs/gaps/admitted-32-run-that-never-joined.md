# A JVM that never reached the monitors left no gap

The test of the documents' admitted limits showed admitted-32. A JVM with a wrong port for its monitor broke a rule 11 times, with no report and no gap, although the next JVM had the same `spool` folder.

The spool's file was made only at the welcome, so such a run left nothing.

The agent's process now writes a locked note with its name and start, and removes it at the welcome. It writes another if the monitors disown it. Whoever finds a note unlocked joins under that name, declares everything since that start lost, and exits.
That stand-in is an ordinary `LiveNode` with no application, so the monitors needed no change.

`RecoveryTest.aRunThatNeverJoinedIsDeclaredLostByTheNext` shows it. The script now has 0 of 11 without a gap.

The loss runs until the note was found, since nothing says when a killed JVM ended. It is declared even if that JVM had no event. With no `spool` folder and no link, nothing can tell of such a run.
