# loft-2: remote miss with a hashed kind

**Found by** the test of tide-3's fix. **Open**, with no fix finished.

**How it showed.** With any `hash actor`, a peer's look-up of a name that never existed is unchecked once a JVM has been replaced at that address.

**Cause, from the code.** All paths of one depth share a group, and two different hashes count as unknown. The fix that brought this stays, since it removed false reports.

**Test.** `lab/finds/run loft-2`, expected to fail.
