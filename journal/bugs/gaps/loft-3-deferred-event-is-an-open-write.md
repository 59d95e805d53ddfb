# loft-3: deferred event is an open write

**Found by** the test of tide-4's fix. **Open**, with no fix finished.

**How it showed.** A clean exit has a gap if a classic actor has just stopped with a pending `deferAsync` of an event whose `persists` a rule names.

**Cause, from the code.** `LateWrites.leave` takes a deferred handler for a write. The fix that brought this stays, since it removed false reports.

**Test.** `lab/finds/run loft-3`, expected to fail.
