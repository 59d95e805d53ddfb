# A correct flow's suspect stayed, if the late pass was there first

**Found by** `SingleFaultsTest.aSuspectThatWasShownJustBeforeItsOwnerDiedIsCleared`, when another change shifted the simulation's dice. The takeover in it was not the cause, as I first thought.

**Cause.** A late pass clears a suspect when it finds the trigger held. It can do so at the event that came late, while the first pass has yet to reach the deadline, or waits for the suspect's chain.
The first pass then showed a suspect that nobody would look at again. It shows none for a node that has returned, but another node may be to blame, or the roster may still say silent.

| Option | Against it |
|---|---|
| Show no suspect for a trigger that the late pass has taken | Beside a dead node, the suspects of all long flows would wait for late checking |
| Have the late pass note every trigger that holds | An id for each, at the full rate |
| **Look the trigger up in the late pass's rows, and drop the suspect if it is done there** | One look-up for each suspect |

A late pass that is in doubt too has shown the suspect itself.

**Test.** `LateDespiteSilenceTest.aFlowThatTheLatePassHasFoundCorrectBecomesNoSuspect`.
