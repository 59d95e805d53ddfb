# page-63: Coverage's order, a revert's entry, and a set with no history

**Found by** a tester, in Chromium.

**How it showed.** Coverage was not ordered by the time that it shows. A revert was recorded as a plain apply. `#/rules/default` offered a `revert` with no version.

**Cause.** Incidents were ordered by their latest part. The ledger was given only the old text. An empty history was not foreseen.

**Fix.** Incidents are ordered by the time in their row, open ones first. The entry is "rules revert", with the version. The screen says that the set has never had rules.

**Tests.** In `web/test/keeping.js`: "Coverage is in the order of the times that it shows" and "a set with no history offers no revert, and a change's date is one line in UTC"; and `AuditTest`.
