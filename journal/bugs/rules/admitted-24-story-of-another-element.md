# The story of a paid item says `violated` (admitted-24)

**Found by** the audit of what the journal admits.

**How it showed.** A message had a paid and an unpaid item. 5 of 5 paid items read as `violated`.

**Cause.** A verdict belonged to the event, and named no element. Of several reports under one value, only the last was shown.

**Fix.** Each report has its own line, with its bindings. We did not make it `held` for the paid item: the manual of 0.6.0 says that an event is `held` only if all its elements are.

**Cost.** None was measured.

**Test.** `StoryTest.aViolationNamesItsElement`; `lab/finds/run admitted-24`.
