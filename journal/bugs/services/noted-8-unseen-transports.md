# noted-8: correct flows are reported if their order passes by a transport that is not recorded

**Found by** a review of the limits that the manual and the journal state, and then shown on real processes.

**How it showed.** A program with no agent copied a topic. All 20 correct flows were reported, each with `no outside order`, and 20 violations of the opposite rule were missed.

**Cause.** That of K6b. Nothing records the copy, a WebSocket, another broker or an unlisted library.

**What is fixed.** A listed library that lacks a hooked method makes its node a gap (`UnknownLibraryIT`).

**Why the rest is not.** A program that writes the second topic without reading the first leaves the same records, and the reports are then true.
Letting each read with no known write fit every write of any topic would make suspects of the races of all who read a topic from outside. The other transports each need hooks of their own, and none were added.

It is an [assumption](../../decisions/what-cannot-be-known.md). `lab/finds/run noted-8` shows it.
