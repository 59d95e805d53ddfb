# `verify` let one early gap excuse every later delay

**Found by** [`bench/real`](../../decisions/real-load.md), which printed a longest delay of 0 ms for a run that ended with no gap.

**Cause.** A violation counts as told when a client first saw its report, or any version of a gap over its trigger. The version in which a gap is still open has no end, so it covered every later trigger, even after the gap had closed.
In any run with such a gap, `late` and the delays of that gap's rules, nodes and keys said nothing from then on. `missed`, `reportedInTime` and the shares of unchecked triggers were right. Release 0.7.0 has this too, so doubt `late` in its runs that had gaps.

The gaps in that run came from the player. Its nodes are idle until the tape's JVMs start, so for about 5 s no node has the classes that the rules name.

**Fix.** An open version ends where a client first saw that gap closed. To end it at the gap's own `to` would be stricter, but until then the client was right to rely on it.

**Test.** `VerifierTest.aGapThatWasSeenClosedBeforeATriggerExcusesNoLateReport`, seen failing. The finds that run `verify` were not all run again, and one that now fails by `late` has found a true delay.
