# record-omits-values-of-a-webhook: the record did not say that a webhook gets values

**Found by** a tester, as a lead.

**How it showed.** Adding a URL again with `#values` gave the same entry as before.

**Cause.** The entry had only the id and the host.

**Fix.** It ends with ", with values".

**Tests.** `AuditTest`.
