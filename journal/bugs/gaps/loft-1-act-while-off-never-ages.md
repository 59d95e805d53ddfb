# loft-1: an act from a time when nothing was recorded never aged

**Found by** the test of dialect-9's fix.

**How it showed.** If a breaker changed state, or a top-level actor was spawned, while its node recorded nothing, all later steps that used that breaker or found that name taken stayed unchecked.

**Cause.** `Act` kept an unknown stamp with no date, so it never left a window.

**Fix.** [Unknown pasts have dates](../../decisions/dated-pasts.md).

**Tests.** `DatedPastTest`, and `lab/finds/run loft-1 loft-1b`.
