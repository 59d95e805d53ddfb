# core-6: a suspect that was shown just before a takeover was never cleared

**Found by** reading the [first fix](core-5-what-late-checking-says.md) for core-6, of the tester of the core.

**How it showed.** A node is silent, and a correct flow becomes a suspect. Its partition's owner dies before its next checkpoint, and the node returns.
The new owner has all the records, finds that the trigger held, and does not know that there is a suspect to clear.

**Fix.** While it restores the partition, the new owner reads the last 30 s of suspects from the ledger, and notes their triggers as shown. It reads only if a node is silent or has lately changed its status.

**Designs that lost, on paper.** Clearing every trigger that a replay holds would write 150,000 ids for one takeover at the full rate. A checkpoint at each suspect only narrows the window,
since the backups copy it later.

**Cost.** Such a takeover waits up to 0.5 s for the reading, beside its wait for the checkpoint. A reading that takes longer is used when it comes, and misses what the replay has passed by then.
It takes the newest 8,000 suspects. A suspect that is missed stays under its gap, and is never a report.
That limit is open as core-6b, and known only from the code: one run with 15,000 suspects and two monitors killed left none. Past it we could only clear every trigger of the replay, in the midst of a flood.

**Test.** `SingleFaultsTest.aSuspectThatWasShownJustBeforeItsOwnerDiedIsCleared`, seen failing.
