# loft-1: act while off never ages

**Found by** the test of dialect-9's fix. **Open**, with no fix finished.

**How it showed.** If a breaker changes state, or a top-level actor is spawned, while its node records nothing, later steps that use that breaker or find that name taken stay unchecked.

**Cause, from the code.** `Act` keeps an unknown stamp with no date, so it never leaves a window. The fix that brought this stays, since it removed false reports.

**Test.** `lab/finds/run loft-1`, expected to fail.
