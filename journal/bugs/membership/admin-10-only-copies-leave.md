# admin-10: the only copies of old slices left with their monitor

**Found by** the test of the operator's tools.

**How it showed.** With `--archive-copies 1`, one healthy monitor was replaced. None of 28 violations was then reported.

**Cause.** Copies were made only after a monitor had left, when nobody asked it any more.

**Fix.** `Succession` asks the leader's archive whether the monitor can be spared. That [counts the copies without it](../../decisions/archives-count-their-copies.md), has the lacking ones made, and says yes only after a count that finds none lacking.
Meanwhile the leaver sends each new slice to one more monitor. It stays while it has a last copy for which no other disk has room.

**Cost.** A removal or replacement waits for the copying, which used to follow it. So `steady` no longer means that a removal is granted at once.

**Tests.** `ArchiveCopiesTest.aMonitorLeavesOnlyOnceTheFullArchivesOfTheOthersHaveItsCopies`, `itStaysWhileNoOtherHasRoomForItsLastCopies`, `SuccessionTest.noneLeavesUntilTheArchivesCanSpareIt`, and `lab/finds/run admin-10`.
