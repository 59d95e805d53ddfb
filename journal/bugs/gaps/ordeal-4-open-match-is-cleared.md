# A suspect is cleared while its match is open (ordeal-4)

**Found by** the test of the core under faults, in a random run with slow handlers that stash.

**How it showed.** The step that would close a window ran for 10 s, and then stashed its message. The feed called the suspect `cleared`, which means that it is no violation. The next step gave a report with the same id. It takes no fault, and showed in both runs of its script. With a handler of 2 s there was only the report.

**Cause.** `OutcomeWait.end` clears the suspects once the trigger is in no doubt, which is also true of an open match. This was read from the code.

**The same mistake elsewhere.** A `must not` whose forbidden event is withdrawn while its window is open did the same. By the code, so did a violation whose report is held up, by a flood or by a chain that cannot be had. That one could also be counted as held.

**Fix.** Each judging of a trigger collects the ids that it may yet report: those of open matches, and of violations with no report. The outcome clears only its other suspects. The rest keep their notes, so they are cleared, and the trigger is counted as held, when the match does hold.

Clearing only when the whole trigger is done would be simpler. But the suspect of a withdrawn partner in a race, or of a withdrawn event of a sequence, is refuted while the trigger stays open for others.

**Cost.** Such a suspect stays for as long as its window. Checkpoints hold the same kinds of note as before.

**Tests.** `WithdrawnStepTest.itsSuspectStaysWhileTheMatchIsOpen`, whose four cases failed before, and `lab/finds/run ordeal-4`.
One case of `TentativeStepTest.aHandlerThatHangsGivesASuspectThatTheNextOwnerReportsOrClears` had demanded the bug. It now demands that the suspect stays, and that it is cleared once the awaited event comes.
The property test had demanded it too: seed 70000000263 failed with the fix, since no suspect might be left. One may now be left only if the verifier finds its match still open when the run ends. And a case fails if an outcome's suspect is cleared and then reported.
